package comet

import (
	"slices"
	"sync"
	"time"
)

// clockSlack is how far this node's clock may be from its peers' before it goes by theirs. It is more than
// a message takes between continents, since that delay makes a peer's clock look slow.
const clockSlack = 250 * time.Millisecond

// clock is the ledger's time: this machine's, unless too many peers disagree with it. So wrong clocks on
// under a third of the nodes change nothing, even on those nodes.
type clock struct {
	nodes int
	// started has a monotonic reading, so peers' clocks are remembered through any step of this one.
	started time.Time

	mu sync.Mutex
	// skew is added to the machine's clock, by tests alone.
	skew time.Duration
	// heard has, for each peer, the last few estimates of what its clock read at started.
	heard map[int][]time.Time
}

func newClock(nodes int) *clock {
	return &clock{nodes: nodes, started: time.Now(), heard: map[int][]time.Time{}}
}

func (c *clock) setSkew(skew time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.skew = skew
}

// own is this machine's clock, which is what peers are told.
func (c *clock) own() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Add(c.skew).Round(0)
}

// hear takes a reading of a peer's clock that arrived at a moment.
func (c *clock) hear(peer int, reading, arrived time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := c.heard[peer]
	c.heard[peer] = append(kept[max(0, len(kept)-3):], reading.Add(-arrived.Sub(c.started)))
}

func (c *clock) forget(peer int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.heard, peer)
}

// now has no monotonic reading.
func (c *clock) now() time.Time {
	own := c.own()
	c.mu.Lock()
	defer c.mu.Unlock()
	readings, elapsed := []time.Time{own}, time.Since(c.started)
	for _, estimates := range c.heard {
		// The latest is the one that was least delayed.
		readings = append(readings, slices.MaxFunc(estimates, time.Time.Compare).Add(elapsed))
	}
	faulty := (c.nodes - 1) / 3
	if faulty == 0 || len(readings) <= 2*faulty {
		return own
	}
	slices.SortFunc(readings, time.Time.Compare)
	if low := readings[faulty]; low.Sub(own) > clockSlack {
		return low
	}
	if high := readings[len(readings)-1-faulty]; own.Sub(high) > clockSlack {
		return high
	}
	return own
}

// local returns the moment at which the ledger's clock reads a time, with a monotonic reading.
func (c *clock) local(at time.Time) time.Time {
	left := at.Sub(c.now())
	return time.Now().Add(left)
}
