package ferry_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// results are the receipts in a segment for the peer.
func (f *fixture) results(segment uint64) (texts []string) {
	delivery, err := route.DecodeDelivery(f.delivery(segment))
	must(f.T, err)
	for body := codec.NewReader(route.Unsalted(delivery.Bodies[0])); body.Len() > 0; {
		receipt := route.ReadMessage(&body)
		must(f.T, body.Err())
		texts = append(texts, fmt.Sprintf("%v: %s", receipt.Reason, receipt.Body))
	}
	return texts
}

// withDesk has a service "desk" of a contract that was written for any ledger.
func withDesk(t *testing.T, desk contract.Contract) *fixture {
	world := ledgertest.NewWorld("peer")
	world.Contracts = maps.Clone(world.Contracts)
	world.Contracts["desk"] = desk
	world.Genesis.Services = append(world.Genesis.Services,
		registry.Service{Name: "desk", Contract: "desk", Callers: []string{"*"}})
	world.Genesis.Versions.Rules = broker.OldestRules
	return fixtureOf(t, world)
}

// The SDK's errors print where they were made, which is not the same in two validators' builds.
func TestAnSDKErrorLeavesItsFileOutOfTheState(t *testing.T) {
	f := withDesk(t, contract.Contract{})
	f.restart(f.world.Contracts, func(_ sdk.Context, call contract.Call) ([]byte, error) {
		err := sdkerrors.ErrNotFound.Wrap("invoice")
		if string(call.Payload) == "panic" {
			panic(err)
		}
		return nil, fmt.Errorf(string(call.Payload), err)
	})
	var txs [][]byte
	for _, payload := range []string{"pay: %w", "pay: %v", "panic", "pay:%+v"} {
		txs = append(txs, f.submit(f.peer.Call("tester", payload)))
	}
	f.block(txs...)
	want := []string{
		"refused: pay: invoice: not found", "refused: pay: invoice: not found", "failed: panic: invoice: not found",
		"refused: pay:\ninvoice: not found",
	}
	if got := f.results(1); !slices.Equal(got, want) {
		t.Errorf("the results are %q, want %q", got, want)
	}
}

// R17: a build that lacks a version votes against its plan, follows the others if they decide on it, and stops
// only at the block that needs it.
func TestAnUpgradeIsPlannedAlikeOnEveryBuild(t *testing.T) {
	f := withDesk(t, contract.Contract{})
	older, newer := f.world.Contracts, maps.Clone(f.world.Contracts)
	newer["desk"] = contract.Contract{Version: 2, Previous: &contract.Contract{}}
	plan := f.change(registry.Change{Upgrade: &registry.Upgrade{
		Versions: registry.Versions{Contracts: map[string]uint32{"desk": 2}},
	}})
	next := &abci.RequestFinalizeBlock{Height: f.LastBlockHeight() + 1, Time: time.Now(), Txs: [][]byte{plan}}
	var hashes [][]byte
	for i, contracts := range []map[string]contract.Contract{newer, older} {
		f.restart(contracts, f.execute)
		if voted := f.votesFor(plan); voted != (i == 0) {
			t.Errorf("build %d's vote for the plan is %v", i, voted)
		}
		response, err := f.FinalizeBlock(next)
		must(t, err)
		f.want(response, nil)
		hashes = append(hashes, response.AppHash)
	}
	if !bytes.Equal(hashes[0], hashes[1]) {
		t.Errorf("the builds give the app hashes %x", hashes)
	}
	_, err := f.Commit()
	must(t, err)
	_, err = f.FinalizeBlock(&abci.RequestFinalizeBlock{Height: next.Height + 1, Time: time.Now()})
	if !strings.Contains(fmt.Sprint(err), "needs contract desk 2") {
		t.Errorf("the older build's next block ends with %v", err)
	}
}

func TestAChainGoesOnWithoutADroppedContract(t *testing.T) {
	callbacks := 0
	f := withDesk(t, contract.Contract{Callback: func(contract.Context, contract.Outcome) error {
		callbacks++
		return nil
	}})
	send := func(key string) []byte {
		op := ledgertest.Send("peer", "echo", key, nil)
		op.Service = "desk"
		return f.submit(f.batch(f.world.Gateway, op))
	}
	f.want(f.block(send("open")), nil)
	receipt := f.peer.Block(f.delivery(1))[0]

	without := maps.Clone(f.world.Contracts)
	delete(without, "desk")
	f.restart(without, nil)
	f.want(f.block(f.submit(receipt), f.submit(f.peer.Call("tester", "first")),
		f.submit(f.peer.Call("echo", "call")), send("late")), nil, nil, nil, nil)
	const gone = "the chain no longer has the service's contract"
	// The second segment is the chain's greeting.
	if got, want := f.results(3), []string{"refused: " + gone, "executed: call"}; !slices.Equal(got, want) {
		t.Errorf("the results are %q, want %q", got, want)
	}
	last := f.record(f.status().Height)
	for batch, err := range event.Results(last.GetResults()) {
		if must(t, err); batch.Results[0].Detail != gone {
			t.Errorf("a new call is answered with %+v", batch.Results[0])
		}
	}
	if len(last.GetOutcomes()) > 0 {
		t.Error("the open call was settled without its callback")
	}

	f.restart(f.world.Contracts, f.execute)
	if f.block(); callbacks != 1 || len(f.record(f.status().Height).GetOutcomes()) == 0 {
		t.Errorf("with the contract back, its callback ran %d times, or the call is not settled", callbacks)
	}
}

func TestAContractForAnyLedgerRunsOutOfGas(t *testing.T) {
	f := withDesk(t, contract.Contract{Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
		// The bound only keeps a fault from hanging the test.
		for i := 0; string(call.Payload) == "spin" && i < 1_000_000; i++ {
			ctx.Get("key")
		}
		ctx.Set("largest", make([]byte, limit.PayloadBytes))
		return []byte("done"), nil
	}})
	f.block(f.submit(f.peer.Call("desk", "spin")), f.submit(f.peer.Call("desk", "store")))
	if got, want := f.results(1), []string{"failed: panic: out_of_gas", "executed: done"}; !slices.Equal(got, want) {
		t.Errorf("the results are %q, want %q", got, want)
	}
}
