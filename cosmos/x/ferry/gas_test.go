package ferry_test

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// R5, R6: the retries of a few callbacks that run out of gas could use all that a block has.
func TestHeldPairsLeaveGasForOthers(t *testing.T) {
	const held = 6
	world, retries := ledgertest.NewWorld("peer"), map[uint8]int{}
	world.Contracts = maps.Clone(world.Contracts)
	world.Contracts["desk"] = contract.Contract{Callback: func(ctx contract.Context, outcome contract.Outcome) error {
		for retries[outcome.Lane]++; ; {
			ctx.Get("key")
		}
	}}
	world.Genesis.Services = append(world.Genesis.Services, registry.Service{Name: "desk", Contract: "desk"})
	f := fixtureOf(t, world)
	params := f.status().Params
	params.BlockHandlerGas = 2 * params.HandlerGas
	var ops []txn.Op
	for lane := range uint8(held) {
		op := ledgertest.Send("peer", "echo", strconv.Itoa(int(lane)), nil)
		op.Service, op.Lane = "desk", lane
		ops = append(ops, op)
	}
	f.want(f.block(f.submit(f.batch(world.Gateway, ops...))), nil)
	f.want(f.block(f.submit(f.peer.Block(f.delivery(1))[0])), nil)
	f.want(f.block(f.sign(ampleGas, &modulev1.MsgUpdateParams{Authority: f.admin.String(), Params: params})), nil)
	clear(retries)

	f.want(f.block(f.submit(f.peer.Call("echo", "free"))), nil)
	if got := f.verdicts(); !slices.Equal(got, []contract.Reason{contract.Executed}) {
		t.Errorf("a call that needs no gas gets the verdicts %v", got)
	}
	for i := range held {
		f.want(f.block(f.submit(f.peer.Call("tester", strconv.Itoa(i)))), nil)
		if len(f.verdicts()) == 0 {
			f.block() // The retries went first in that block.
		}
		if got := f.verdicts(); !slices.Equal(got, []contract.Reason{contract.Executed}) {
			t.Fatalf("call %d, which needs gas, gets the verdicts %v in its second block", i, got)
		}
	}
	if len(retries) != held {
		t.Errorf("by lane, the held pairs were retried %v times", retries)
	}
}
