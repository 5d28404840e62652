package ferry_test

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/x/ferry"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// reimport starts the chain again from an export, whose first blocks have the fixture's time.
func (f *fixture) reimport() {
	var err error
	f.genesis, err = f.Modules.ExportGenesis(f.context(), f.Codec)
	must(f.T, err)
	f.newApp()
	f.initChain()
}

// R11, R22: the SDK's export keeps the genesis time, and CometBFT gives that to the first block.
func TestTheLedgersTimeDoesNotFallWithAnExport(t *testing.T) {
	f := newFixture(t)
	born := time.Now()
	f.now = born.Add(local.DefaultUnbonding)
	f.block()
	before, exported := f.status(), f.now.UnixMilli()

	f.now = born
	f.reimport()
	f.want(f.block(f.pay(5, "peer/echo")), nil)
	for height := before.Height + 1; height <= f.status().Height; height++ {
		if got := f.record(height).GetTimeUnixMs(); got != exported {
			t.Errorf("block %d is of time %d, after a block of time %d", height, got, exported)
		}
	}
	if !bytes.Equal(f.status().Root, before.Root) {
		root, _ := attestation.DecodeRoot(f.status().Root)
		t.Errorf("the root was replaced by one that expires %d ms after the export", root.ExpiresMs-exported)
	}
	if held := f.balance(payment.Escrow, payment.Denom); held != 5 {
		t.Errorf("the escrow holds %d coins, so the module's call was dated by the chain's time", held)
	}
}

// R14: no header of the old chain proves its last blocks, or the rotation that ends its root.
func TestTheSameValidatorsProveBlocksUnderANewChainID(t *testing.T) {
	f := newFixture(t)
	old := f.status()
	f.chainID = "test-2"
	f.reimport()
	rotation := f.status().Unkept[0].Height
	anchor, stranger := f.anchor(f.chainID, f.validators...), f.anchor(f.chainID, f.world.Admin)
	verifiers := f.world.Verifiers
	for _, data := range [][]byte{old.Root, f.status().Root} {
		root := route.TrustRoot{Kind: attestation.Kind, Data: data}
		for _, height := range []uint64{old.Height, rotation} {
			got, err := verifiers.AcrossRestarts().Attested(root, f.attest(height, anchor))
			if want := ferry.Attested(f.record(height)); got != want || err != nil {
				t.Errorf("block %d is attested as %v, want %v: %v", height, got, want, err)
			}
			if _, err := verifiers.Attested(root, f.attest(height, anchor)); err == nil {
				t.Errorf("a route would take block %d", height)
			}
			if _, err := verifiers.AcrossRestarts().Attested(root, f.attest(height, stranger)); err == nil {
				t.Errorf("a stranger attests block %d", height)
			}
		}
	}

	// The module keeps that header, since later ones may have other validators.
	keep := func(anchor []byte) []byte {
		return f.sign(ampleGas, &modulev1.MsgKeepAnchor{Sender: f.admin.String(), Height: rotation, Anchor: anchor})
	}
	f.want(f.block(keep(f.anchor("other", f.validators...)), keep(stranger), keep(anchor)),
		ferry.ErrInvalid, ferry.ErrInvalid, nil)
}

// The SDK's state sync refuses a leaf of over 64 MB, and the module keeps every record for good.
func TestALargeRecordFitsStateSync(t *testing.T) {
	const calls, logged = 17, broker.MaxWrittenBytes - 1<<10
	world := ledgertest.NewWorld("peer")
	world.Contracts = maps.Clone(world.Contracts)
	world.Contracts["desk"] = contract.Contract{
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			ctx.Log(bytes.Repeat(call.Payload, logged))
			return nil, nil
		},
	}
	world.Genesis.Services = append(world.Genesis.Services,
		registry.Service{Name: "desk", Contract: "desk", Callers: []string{"*"}})
	f := fixtureOf(t, world)
	params := f.status().Params
	params.HandlerGas, params.BlockBytes = params.BlockHandlerGas, 2*calls*logged
	txs := [][]byte{f.sign(ampleGas, &modulev1.MsgUpdateParams{Authority: f.admin.String(), Params: params})}
	for i := range calls {
		txs = append(txs, f.submit(f.peer.Call("desk", string(rune('a'+i)))))
	}
	f.block(txs...)
	next := byte('a')
	for entry, err := range event.Logs(f.record(f.status().Height).GetLogs()) {
		if must(t, err); bytes.Count(entry.Data, []byte{next}) == logged {
			next++
		}
	}
	if next != 'a'+calls {
		t.Errorf("the record has %d whole logs, want %d", next-'a', calls)
	}
	for _, entry := range f.Ferry.ExportGenesis(f.context()).Entries {
		if len(entry.Value) >= 64e6 {
			t.Errorf("the leaf %q has %d bytes", entry.Key, len(entry.Value))
		}
	}
}
