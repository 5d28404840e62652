package decide_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
)

// Each block's segments are pushed at once, and each delivery is answered a round trip after it is sent.
func TestAnOwnerCarriesLargeBlocksOverALongLinkWithNoRead(t *testing.T) {
	const trip, perBlock = 200 * time.Millisecond, 100
	route, body := decide.New(0), make([]byte, 512<<10)
	route.SetRoundTrips(trip)
	route.SourceConnected(true)
	route.DestinationConnected(true)
	route.Next(0)
	route.Cursor(0, decide.Cursor{})
	route.Head(0, decide.Head{})
	var head uint64
	for block := 1; block <= 5; block++ {
		now, trips, reads := time.Duration(block)*2*time.Second, 0, 0
		var flying []decide.Parcel
		next := func() {
			for fx := route.Next(now); fx.Fetch || len(fx.Deliver) > 0; fx = route.Next(now) {
				if flying = append(flying, fx.Deliver...); fx.Fetch {
					reads++
					route.Fetched(now, []decide.Parcel{{After: fx.FetchAfter, Last: fx.FetchAfter + 1, Bytes: body}})
				}
			}
			route.Head(now, decide.Head{Segment: head}) // This answers any new watch.
		}
		for range perBlock {
			head++
			route.Head(now, decide.Head{Segment: head, Size: len(body), Delivery: body})
			next()
		}
		for ; len(flying) > 0; trips++ {
			landed := flying
			now, flying = now+trip, nil
			for _, p := range landed {
				route.Cursor(now, decide.Cursor{Pending: p.Last, Offered: p.Last, Answer: decide.Accepted})
				next()
			}
		}
		if block > 1 && (trips != 1 || reads != 0) || route.Status().Pending != head {
			t.Errorf("block %d took %d round trips and %d reads", block, trips, reads)
		}
	}
}
