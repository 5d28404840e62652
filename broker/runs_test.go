package broker_test

import (
	"slices"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestABusyPairsCallsShareRecordsAndAreEachFound(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	records := func() (count int) {
		for key := range f.a.State {
			if key[0] == 'c' {
				count++
			}
		}
		return count
	}
	ops := f.calls(0, many("ok", 100)...)
	// The last is cancelled while its run is still open.
	cancelled := []int{2, 30, 31, 50, 99}
	first := slices.Clone(ops)
	for _, i := range cancelled[1:] {
		first = append(first, withKind(txn.Cancel, ops[i]))
	}
	f.a.Do(first...)
	f.codes(f.a.Do(withKind(txn.Cancel, ops[2])), event.Done)
	f.equal(records(), 4)

	// Receipts and outcomes come a few at a time, so that blocks begin and end inside runs.
	f.a.Env.Steps, f.b.Env.Steps = 5, 7
	for done := 0; done < len(ops); done = len(f.a.Outcomes()) {
		for i, op := range ops {
			status := f.a.Lookup("app", op.Key)
			f.equal([]any{status.Key, status.Index, status.CancelSent, status.Stage == ferryv1.Stage_STAGE_SETTLED},
				[]any{op.Key, uint64(i + 1), slices.Contains(cancelled, i), i < done})
		}
		f.roundTrip()
	}
	for i, outcome := range f.a.Outcomes() {
		f.equal(outcome.Key, ops[i].Key)
	}
	f.equal(records(), 0)
}
