package sim

import (
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestAnIdleLedgerMakesTheBlocksUpToItsUpgrade(t *testing.T) {
	f := newFixture(t)
	f.EmptyBlocks, f.Genesis.Versions.Rules = false, broker.OldestRules
	c := f.mustOpen()
	defer c.close()
	plan := &registry.Upgrade{Height: 6, Versions: registry.Versions{Rules: broker.NewestRules}}
	f.offer(c, f.admin, txn.Op{Kind: txn.Admin, Body: registry.Change{Upgrade: plan}.Encode()})
	for c.store.Height() < 2*plan.Height && !c.cut(time.Now()) {
		finalize(t, c)
	}
	state := c.store.Final()
	defer state.Release()
	rules := c.broker.View(state).Registry().InForce().Rules
	if rules != broker.NewestRules || state.Height() != plan.Height {
		t.Errorf("it rests at block %d, under rules %d", state.Height(), rules)
	}
}
