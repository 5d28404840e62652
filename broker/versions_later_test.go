package broker_test

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestR17ABatchThatNeedsLaterRulesIsNeitherAdmittedNorRun(t *testing.T) {
	f := newFixtureUnder(t, brokertest.Terms(), txn.DealTermsRules-1)
	deal := f.long(1)[0]
	deal.SetLegs([]contract.Leg{{To: appOf("a")}, {To: appOf("c")}})
	deal.Terms = []byte("price")
	raw := f.b.Sign("gateway", deal)
	f.equal(f.pool().Admit(raw).Admission, mempool.Gap)
	tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: "b"}, raw)
	f.equal(err, nil)
	f.equal(f.b.View().Admit(kv.Memory{}, tx, f.b.Env.Time), txn.ErrLaterRules)
	f.unchanged(f.b, raw, txn.ErrLaterRules)
	f.upgrade(f.b)
	f.equal(f.pool().Admit(raw).Admission, mempool.Accepted)
}
