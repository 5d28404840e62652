package relay

import (
	"time"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/wire/hold"
	"tidewater.example/ferry/internal/wire/route"
)

// The answer to a small delivery costs both ends as much as the delivery, and nearly always says "accepted". So a
// route that runs smoothly sends tacit deliveries, which the node answers only if it has something else to say.
const (
	// acceptedToTrust is how many answers in a row show that.
	acceptedToTrust = 2
	// trustFor is how long after an echo a node is taken to be at work. If it is not, the standby finds out first.
	trustFor = 20 * time.Second
)

// mayBeTacit is false while anything awaits an answer, which would tell of an older cursor than the relay assumes.
func (t *track) mayBeTacit(now time.Duration, parcel decide.Parcel) bool {
	smooth := t.told.accepted >= acceptedToTrust && t.told.offeredAt == 0
	small := len(parcel.Bytes) < hold.MaxBytes && parcel.After+1 == parcel.Last
	return smooth && small && t.to.takesTacit(now)
}

// assumeAccepted stands in for the answer to a tacit delivery, which the relay has verified.
func (t *track) assumeAccepted(now time.Duration, head route.Cursor) {
	t.relay.metrics.tacit.Inc()
	t.told.cursor, t.told.assumed = head.Segment, true
	t.told.note(now)
	t.core.Cursor(now, decide.Cursor{
		Pending: head.Segment, Link: head.Link, Carrier: decide.Self, Offered: head.Segment, Answer: decide.Accepted,
	})
}

func (s *stream) takesTacit(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.timetable().Interval > 0 && now-s.echoed < trustFor
}
