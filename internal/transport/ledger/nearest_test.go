package ledger

import (
	"testing"
	"time"
)

func TestNearest(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name      string
		distances []time.Duration
		unsound   int
		want      int
	}{
		{"all about as far", []time.Duration{90 * ms, 80 * ms, 70 * ms, 85 * ms}, -1, 0},
		{"one is beside the client", []time.Duration{80 * ms, 80 * ms, ms, 80 * ms}, -1, 2},
		{"the first of two near ones", []time.Duration{80 * ms, 3 * ms, ms, 80 * ms}, -1, 1},
		{"the near one is behind", []time.Duration{80 * ms, 80 * ms, ms, 80 * ms}, 2, 0},
		{"the next nearest", []time.Duration{200 * ms, 200 * ms, ms, 30 * ms}, 2, 3},
		{"one has never answered", []time.Duration{80 * ms, unmeasured, 80 * ms, 80 * ms}, -1, 0},
		{"none has answered", []time.Duration{unmeasured, unmeasured}, -1, 0},
	} {
		if got := nearest(0, c.distances, func(index int) bool { return index != c.unsound }); got != c.want {
			t.Errorf("%s: chose node %d, want %d", c.name, got, c.want)
		}
	}
}

func TestANodeThatIsFarFromItsQuorumIsPassedOver(t *testing.T) {
	const half, far = 100 * time.Millisecond, 200 * time.Millisecond
	for name, c := range map[string]struct {
		distances, toQuorum []time.Duration
		want                int
	}{
		"at its own site":              {[]time.Duration{0, far, far, far}, []time.Duration{far, 0, 0, 0}, 0},
		"the nearest stands alone":     {[]time.Duration{half, far, far, far}, []time.Duration{far, 0, 0, 0}, 1},
		"all are spread alike":         {[]time.Duration{half, half, far, far}, []time.Duration{far, far, far, far}, 0},
		"a far one claims to be near":  {[]time.Duration{half, half, far, far}, []time.Duration{far, far, 0, far}, 0},
		"the others have not answered": {[]time.Duration{half, unmeasured, unmeasured}, []time.Duration{far, 0, 0}, 0},
		"they are of the last release": {[]time.Duration{half, far, far, far}, []time.Duration{0, 0, 0, 0}, 0},
	} {
		if got := nearest(0, withDetours(c.distances, c.toQuorum), func(int) bool { return true }); got != c.want {
			t.Errorf("%s: chose node %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyRoundTripsThatAgreeAreADistance(t *testing.T) {
	const ms = time.Millisecond
	for want, samples := range map[time.Duration][]time.Duration{
		2 * ms:     {300 * ms, 2 * ms},
		80 * ms:    {240 * ms, 82 * ms, 80 * ms, 85 * ms},
		unmeasured: {40 * ms, 300 * ms, 25 * ms, 90 * ms},
	} {
		if got := distanceOf(samples); got != want {
			t.Errorf("%v: got %v", samples, got)
		}
	}
}

func TestAFailedNodeIsFollowedByANearOne(t *testing.T) {
	const near, far = time.Millisecond, 85 * time.Millisecond
	for name, c := range map[string]struct {
		trips   []time.Duration
		unsound int
		want    [3]int
	}{
		"one site":            {[]time.Duration{near, near, 5 * near, near}, -1, [3]int{2, 3, 0}},
		"two sites":           {[]time.Duration{near, near, far, far}, -1, [3]int{0, 3, 2}},
		"the near one failed": {[]time.Duration{near, near, far, far}, 0, [3]int{2, 3, 0}},
		"not all are known":   {[]time.Duration{0, near, far, 0}, -1, [3]int{2, 3, 0}},
	} {
		if got := nearFirst(1, c.trips, func(index int) bool { return index != c.unsound }); [3]int(got) != c.want {
			t.Errorf("%s: the order is %v, want %v", name, got, c.want)
		}
	}
}
