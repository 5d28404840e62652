package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/kv"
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
