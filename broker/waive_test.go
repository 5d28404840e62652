package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// waiverOfFirst is for the first call between a leg's ledger and the source: the leg, or else the one to the source.
func waiverOfFirst(leg bool) registry.Change {
	return registry.Change{Waive: &registry.Waiver{Peer: "s", From: "app", To: "app", Index: 1, Leg: leg}}
}

func TestR6AWaiverExcusesOnlyTheHandlerOfItsOwnDirection(t *testing.T) {
	for _, long := range []bool{false, true} {
		for leg, runs := range map[bool]string{true: "prepare:x1 refund1", false: "prepare:x1 commit:x1"} {
			f := newDealing(t, brokertest.Terms(), 2)
			f.failing = true
			f.source.Do(f.deal("x", "x"))
			f.legs[0].Do(txn.Op{Kind: txn.Send, Service: "app", Key: "back", Peer: appOf("s"), Long: long})
			f.rounds(8, f.all...)

			f.admin(f.legs[0], waiverOfFirst(leg))
			f.rounds(2, f.all...)
			f.equal(f.legs[0].Admin(waiverOfFirst(leg)).Code, event.Rejected)
			f.failing = false
			f.rounds(4, f.all...)
			f.runs(f.legs[0], runs)
			f.tidy(f.all...)
		}
	}
}
