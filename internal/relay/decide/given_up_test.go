package decide_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// One order seats the same validators in both histories, so the destination's new root verifies either.
func TestARelayDeliversNothingOfAHistoryThatTheSourceHasGivenUp(t *testing.T) {
	const givenUp = "given up"
	route := decide.New(0)
	route.DestinationConnected(true)
	// connect returns the first delivery once the relay reaches a source that has two segments.
	connect := func(now time.Duration, history string) decide.Parcel {
		route.SourceConnected(true)
		route.Next(now)
		route.Cursor(now, decide.Cursor{})
		route.Head(now, decide.Head{Segment: 2})
		fx := route.Next(now)
		if len(fx.Deliver) == 0 {
			route.Fetched(now, []decide.Parcel{{Last: 2, Bytes: []byte(history)}})
			fx = route.Next(now)
		}
		if len(fx.Deliver) == 0 {
			t.Fatal("the relay delivers nothing")
		}
		return fx.Deliver[0]
	}
	route.Unsent(0, connect(0, givenUp)) // The destination does not yet trust those validators.
	route.Head(0, decide.Head{Segment: 3, Delivery: []byte(givenUp)})
	route.Next(0)
	route.SourceConnected(false)

	const later = time.Hour
	route.Next(later)
	connect(later, "true")
	route.Head(later, decide.Head{Segment: 3, Delivery: []byte("true")})
	route.Cursor(later, decide.Cursor{Pending: 2, Offered: 2, Carrier: decide.Self, Answer: decide.Accepted})
	next := route.Next(later).Deliver
	if len(next) == 0 {
		t.Fatal("the relay delivers no third segment")
	}
	var wrong error
	if string(next[0].Bytes) == givenUp {
		wrong = errors.New("it delivers a segment that it has held since before the vouch")
	}
	openbug.Shows(t, "An order that is used again after a vouch lets a peer execute calls that were given up", wrong)
}
