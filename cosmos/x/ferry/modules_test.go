package ferry_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestM1AChainRefusesTheUploadOfAModule(t *testing.T) {
	world := ledgertest.NewWorld("peer")
	world.Genesis.Versions.Rules = registry.ModuleRules
	f := fixtureOf(t, world)
	stage := registry.Change{Module: &registry.ModuleChange{Contract: "titles", Stage: &registry.Module{Bytes: 1}}}
	batch := txn.Batch{
		Session: ledgertest.NewSession(world.Admin), Sequence: 1,
		Ops: []txn.Op{{Kind: txn.Admin, Body: stage.Encode()}},
	}
	f.want(f.block(f.submit(batch.Sign(txn.Target{Network: world.Network, Ledger: world.Ledger}, world.Admin))), nil)
	var said string
	for ran, err := range event.Results(f.record(f.status().Height).GetResults()) {
		must(t, err)
		said += ran.Results[0].Detail
	}
	if !strings.Contains(said, "cannot run WebAssembly modules") || len(f.registry().Deployments) > 0 {
		t.Errorf("the chain said %q, and has %v", said, f.registry().Deployments)
	}
}
