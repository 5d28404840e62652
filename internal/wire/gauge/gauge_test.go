package gauge

import (
	"testing"
	"time"
)

func TestAWindowFollowsRateTimesRoundTrip(t *testing.T) {
	const trip = 200 * time.Millisecond
	var g Gauge
	now := time.Duration(0)
	for _, step := range []struct{ perMs, seconds, want int }{
		{1, 2, 1000}, {100, 2, 60_000}, {1, 5, 60_000}, {10, 12, 6000}, {10_000, 1, 1_000_000},
	} {
		for range 1000 * step.seconds {
			g.Add(now, trip, step.perMs)
			now += time.Millisecond
		}
		if got := g.Window(1000, 1_000_000); got != step.want {
			t.Errorf("after %d s at %d bytes a millisecond it is %d, want %d", step.seconds, step.perMs, got, step.want)
		}
	}
}
