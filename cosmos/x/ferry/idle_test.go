package ferry_test

import (
	"maps"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestAnIdleLedgerTakesItsUpgrade(t *testing.T) {
	f := withDesk(t, contract.Contract{})
	contracts := maps.Clone(f.world.Contracts)
	contracts["desk"] = contract.Contract{Version: 2, Previous: &contract.Contract{}}
	f.restart(contracts, f.execute)
	params := f.status().Params
	params.EmptyBlocks = false
	f.want(f.block(f.sign(ampleGas, &modulev1.MsgUpdateParams{Authority: f.admin.String(), Params: params})), nil)
	blocksAfter := func(plan registry.Upgrade) uint64 {
		f.want(f.block(f.change(registry.Change{Upgrade: &plan})), nil)
		planned := f.status().Height
		for range 10 {
			f.block()
		}
		return f.status().Height - planned
	}

	newest := registry.Versions{Rules: broker.NewestRules}
	if blocksAfter(registry.Upgrade{Versions: newest}); f.registry().InForce().Rules != newest.Rules {
		t.Fatalf("the ledger stays under %v", f.registry().InForce())
	}
	second := registry.Versions{Contracts: map[string]uint32{"desk": 2}}
	made := blocksAfter(registry.Upgrade{Height: f.status().Height + 5, Versions: second})
	if inForce := f.registry().InForce(); made != 4 || inForce.Contracts["desk"] != 2 {
		t.Errorf("after %d blocks, the ledger is under %v", made, inForce)
	}
}
