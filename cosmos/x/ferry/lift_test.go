package ferry_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"reflect"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/registry"
)

// upgrading is the context of an upgrade's handler, which runs before a block's transactions.
func (f *fixture) upgrading() sdk.Context {
	return sdk.NewContext(f.CommitMultiStore(), cmtproto.Header{}, false, f.Logger())
}

func (f *fixture) registry() *registry.Registry {
	registered, err := registry.Decode(f.Get([]byte("R")))
	must(f.T, err)
	return registered
}

// newAged has an idle ledger whose state is what rules 3 would have left.
func newAged(t *testing.T) *fixture {
	world := ledgertest.NewWorld("peer")
	world.Genesis.Versions.Rules = broker.OldestRules
	f := fixtureOf(t, world)
	params := f.status().Params
	params.EmptyBlocks = false
	f.want(f.block(f.sign(ampleGas, &modulev1.MsgUpdateParams{Authority: f.admin.String(), Params: params})), nil)
	f.block()
	aged := f.registry()
	aged.Versions.Rules = 3
	hash := sha256.Sum256(aged.Encode())
	f.Ferry.Overwrite(f.upgrading(), map[string][]byte{"R": aged.Encode(), "H": hash[:]})
	return f
}

// R17: a validator that gets this program before the others would otherwise make a state of its own.
func TestOnlyTheChainsOwnUpgradeOrRestartLiftsItsLedger(t *testing.T) {
	f := newAged(t)
	_, err := f.FinalizeBlock(&abci.RequestFinalizeBlock{Height: f.LastBlockHeight() + 1, Time: time.Now()})
	if !errors.Is(err, broker.ErrMustLift) {
		t.Errorf("with no upgrade, a block gives %v", err)
	}

	for name, lift := range map[string]func(*fixture){
		"an upgrade": func(f *fixture) { f.Ferry.Lift(f.upgrading()) },
		"a restart": func(f *fixture) {
			f.genesis, err = f.Modules.ExportGenesis(f.upgrading(), f.Codec)
			must(t, err)
			f.newApp()
			f.initChain()
		},
	} {
		f := newAged(t)
		lift(f)
		f.block()
		if rules := f.registry().Versions.Rules; rules != broker.OldestRules {
			t.Errorf("after %s the ledger is under rules %d", name, rules)
		}
		f.want(f.block(f.pay(5, "peer/echo")), nil)
		if held := f.balance(payment.Escrow, payment.Denom); held != 5 {
			t.Errorf("after %s a payment of 5 leaves %d coins in escrow", name, held)
		}
	}
}

func TestALiftSplitsARecordThatStateSyncWouldRefuse(t *testing.T) {
	f := newAged(t)
	whole := &modulev1.Block{ChainHeight: 7, Record: bytes.Repeat([]byte("log"), 22<<20)}
	leaf, err := whole.Marshal()
	must(t, err)
	store := f.upgrading().MultiStore().GetKVStore(f.Ferry.Config().Store)
	store.Set([]byte("r/\x00\x00\x00\x00\x00\x00\x00\x01"), leaf)
	f.Ferry.Lift(f.upgrading())
	f.block()
	for _, entry := range f.Ferry.ExportGenesis(f.context()).Entries {
		if len(entry.Value) >= 64e6 {
			t.Errorf("the leaf %q has %d bytes", entry.Key, len(entry.Value))
		}
	}
	var kept modulev1.RecordResponse
	if f.ask("Record", &modulev1.RecordRequest{Height: 1}, &kept); !reflect.DeepEqual(kept.Block, whole) {
		t.Errorf("the record is of height %d, and has %d bytes", kept.Block.ChainHeight, len(kept.Block.Record))
	}
}
