package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestR17ABatchThatNeedsLaterRulesIsNeitherAdmittedNorRun(t *testing.T) {
	f := newFixtureUnder(t, brokertest.Terms(), broker.OldestRules)
	raw := f.b.Sign("gateway", txn.Op{Kind: txn.Withdraw, Service: "app", Key: "k", Body: []byte("a")})
	f.equal(f.pool().Admit(raw).Admission, mempool.Gap)
	tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: "b"}, raw)
	f.equal(err, nil)
	f.equal(f.b.View().Admit(kv.Memory{}, tx, f.b.Env.Time), txn.ErrLaterRules)
	f.unchanged(f.b, raw, txn.ErrLaterRules)
	f.upgrade(f.b)
	f.equal(f.pool().Admit(raw).Admission, mempool.Accepted)
}

// A Cosmos chain judges the transactions of its lift's block by rules 6, and an admin asks what a change needs.
func TestR17WhatCameWithRules7StillNeedsThem(t *testing.T) {
	f := &fixture{T: t}
	for _, op := range []txn.Op{attaching("k", "b/echo", bill), dealOn("S", "termed", "a/termed", "b/termed")} {
		tx := txn.Tx{Batch: &txn.Batch{Ops: []txn.Op{op}}}
		f.equal(tx.CheckRules(6), txn.ErrLaterRules)
		f.equal(tx.CheckRules(7), nil)
	}
	f.equal(moduleChange(registry.ModuleChange{Stage: &registry.Module{Bytes: 1}}).Rules(), uint32(7))
}
