package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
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
