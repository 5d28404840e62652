package judge

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
)

// checkListings wants each call once in its source's listing and once in its destination's, with its true end.
func (j *court) checkListings() {
	sent, received := map[slot]*history.Event{}, map[slot]*history.Event{}
	enter := func(into map[slot]*history.Event, events []history.Event) {
		for i := range events {
			e := &events[i]
			if j.Seen["calls listed"]++; into[slot{e.Pair, e.Index}] != nil || j.at(e.Pair, e.Index) == nil {
				j.broken("listings", "a call is listed twice, or was never saved: %+v", *e)
			}
			into[slot{e.Pair, e.Index}] = e
		}
	}
	for _, ledger := range j.Ledgers {
		enter(sent, ledger.Sent)
		enter(received, ledger.Received)
	}
	for pair, calls := range j.pairs {
		_, service := history.Split(pair.To)
		for _, c := range calls {
			if c.outcome == nil {
				continue
			}
			want := *c.outcome
			want.Position, want.Result, want.SavedHeight = 0, "", 0
			if got := sent[slot{pair, want.Index}]; got == nil || *got != want {
				j.broken("listings", "%v ended as %+v, and its source lists %+v", c, want, got)
			}
			if service != history.Missing {
				j.checkReceived(c, want.End, received[slot{pair, want.Index}])
			}
		}
	}
}

// checkReceived can time a contract's rollback, which leaves nothing in a book.
func (j *court) checkReceived(c *call, want history.End, got *history.Event) {
	height, time, known := c.decided()
	if got == nil || got.End != want || known && (got.Height != height || got.Time != time) {
		j.broken("listings", "%v ended as %+v, and its destination lists %+v", c, want, got)
		return
	}
	surely, possibly := j.overdue(c, got.Height, got.Time)
	if expired := got.Reason == ferryv1.Reason_REASON_EXPIRED; expired && !possibly || !expired && surely {
		j.broken("R3", "%v has the deadline %d, and its destination decided %+v", c, c.locked.Deadline, *got)
	}
}
