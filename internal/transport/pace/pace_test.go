package pace

import (
	"testing"
	"time"
)

// The plan reaches the app over two hops, whose replies are slow to come back. Whatever the delays, a
// call that could make a cut still does after its hold.
func TestHoldEndsBeforeTheCut(t *testing.T) {
	const ms = time.Millisecond
	start := time.Unix(1000, 0)
	cuts := []time.Duration{700 * ms, 1650 * ms, 2700 * ms}
	for _, out := range []time.Duration{0, ms, 40 * ms} {
		for _, back := range []time.Duration{0, ms, 90 * ms} {
			var gateway Plan
			var left []int64
			for _, cut := range cuts {
				left = append(left, (cut - out).Microseconds())
			}
			now := start.Add(out + back)
			gateway.Learn(start, now, left)
			var app Stream
			if !app.Ask(now) || app.Ask(now.Add(time.Hour)) {
				t.Fatal("a stream must have one question out at first")
			}
			app.Learn(now.Add(out+back), gateway.Tell(now.Add(out)))

			longest := time.Duration(0)
			for at := 2 * (out + back); at < cuts[2]; at += ms {
				hold, known := app.Hold(start.Add(at))
				longest = max(longest, hold)
				for _, cut := range cuts {
					if !known || at+2*out < cut && at+hold+2*out >= cut {
						t.Fatalf("delays %v and %v: a call at %v, held for %v, misses the cut at %v", out, back,
							at, hold, cut)
					}
				}
			}
			if longest < 500*ms {
				t.Errorf("delays %v and %v: the longest hold is %v", out, back, longest)
			}
			if _, known := app.Hold(start.Add(time.Minute)); known || app.Ask(start.Add(600*ms)) ||
				!app.Ask(start.Add(time.Second)) {
				t.Errorf("delays %v and %v: the plan must lapse, and be asked for again after a cut", out, back)
			}
		}
	}
}
