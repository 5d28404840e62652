package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
)

func TestR8ALowDiskRefusesNewCallsAndFinishesSavedOnes(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	saved, later := f.calls(0, "again")[0], f.calls(0, "ok")[0]
	f.codes(f.a.Do(saved), event.Saved)
	f.a.Env.Proposal.DiskLow, f.b.Env.Proposal.DiskLow = true, true
	f.codes(f.a.Do(saved, later), event.Known, event.Full)
	// The first call's callback makes a second.
	f.roundTrip()
	f.roundTrip()
	f.runs(f.b, "run1 run2")
	f.a.Env.Proposal.DiskLow = false
	f.codes(f.a.Do(later), event.Saved)
}
