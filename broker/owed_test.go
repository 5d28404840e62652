package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestR16ALedgerKnowsWhatItIsOwed(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.equal(f.a.View().Owed("b"), broker.Owed{})
	f.a.Do(f.calls(0, "x", "y")...)
	f.equal(f.a.View().Owed("b"), broker.Owed{Calls: 2, Ack: true})
	f.b.Receive(f.a)
	f.equal(f.b.View().Owed("a"), broker.Owed{Ack: true})
	f.a.Receive(f.b)
	owed := f.a.View().Owed("b")
	f.equal([]uint64{owed.Calls, owed.Receipts}, []uint64{0, 2})
}

func TestR16AGreetingAndACancelPressUntilTheyAreAnswered(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.long(1)...)
	f.equal(f.a.View().Owed("b"), broker.Owed{Ack: true, Pressing: 1})
	f.roundTrip()
	f.equal(f.a.View().Owed("b").Pressing+f.b.View().Owed("a").Pressing, uint64(0))

	f = deferring(t, brokertest.Terms())
	calls := f.long(2)
	f.a.Do(calls...)
	f.roundTrip()
	f.equal(f.a.View().Owed("b").Pressing, uint64(0))
	f.a.Do(txn.Op{Kind: txn.Cancel, Service: "app", Key: calls[0].Key})
	owed := f.a.View().Owed("b")
	f.equal([]any{owed.Calls, owed.Acked > 0, owed.Pressing > owed.Acked}, []any{uint64(0), true, true})
	f.roundTrip()
	f.equal(f.a.View().Owed("b").Pressing, uint64(0))
}
