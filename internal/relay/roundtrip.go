package relay

import (
	"cmp"
	"time"
)

const (
	firstProbe = 250 * time.Millisecond
	lastProbe  = time.Minute
	// A link rests restFactor times as long as its last echo queued. On starved machines no estimate ever holds.
	restFactor = 8
	// noise is a change of the round trip too small to matter to a standby's wait.
	noise = 5 * time.Millisecond
	// maxRoundTrip bounds what a node that answers late can add to the waits, those of its own audit among them.
	maxRoundTrip = 2 * time.Second
)

// roundTripClock estimates a link's round trip from echoes. It believes a
// shorter one at once, since queues only ever add, and a longer one by degrees.
type roundTripClock struct {
	estimate, shortest time.Duration
	// A link that carries notices but no requests is probed: soon while the
	// estimate moves, and ever more rarely while it holds.
	interval, probeAt time.Duration
}

// sample takes one measurement, and returns the new estimate.
func (c *roundTripClock) sample(now, measured time.Duration) time.Duration {
	change := (measured - c.estimate).Abs()
	if c.estimate == 0 || change > noise && change > c.estimate/2 {
		c.interval = firstProbe
	} else {
		c.interval = min(2*c.interval, lastProbe)
	}
	c.shortest = min(cmp.Or(c.shortest, measured), measured)
	c.probeAt = now + max(c.interval, min(restFactor*(measured-c.shortest), lastProbe))
	if c.estimate == 0 || measured < c.estimate {
		c.estimate = measured
	} else {
		// The cap keeps one pause of either process from lengthening every wait.
		c.estimate += min(change, c.estimate+4*noise) / 4
	}
	c.estimate = min(c.estimate, maxRoundTrip)
	return c.estimate
}

// due reports whether to send a probe now.
func (c *roundTripClock) due(now time.Duration) bool {
	if now < c.probeAt {
		return false
	}
	c.probeAt = now + max(c.interval, firstProbe)
	return true
}
