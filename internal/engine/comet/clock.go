package comet

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/steady"
)

// clock is the ledger's time, from this machine's clock and its peers'.
type clock struct {
	nodes int
	// started has a monotonic reading, so peers' clocks are remembered through any step of this one.
	started time.Time
	steady  steady.Clock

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

// own is this machine's clock without its brief jumps, which is what peers are told.
func (c *clock) own() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.steady.At(time.Now()).Add(c.skew)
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
	readings, elapsed := make([]time.Time, 0, c.nodes), time.Since(c.started)
	for _, estimates := range c.heard {
		// The latest is the one that was least delayed.
		readings = append(readings, slices.MaxFunc(estimates, time.Time.Compare).Add(elapsed))
	}
	return decide.LedgerTime(own, readings, c.nodes)
}

// local returns the moment at which the ledger's clock reads a time, with a monotonic reading.
func (c *clock) local(at time.Time) time.Time {
	left := at.Sub(c.now())
	return time.Now().Add(left)
}

// cuts tells gateways and relays when the next blocks are planned, by this machine's clock.
func (c *clock) cuts(pacer decide.Pacer) []time.Time {
	slot := c.local(pacer.SlotAfter(c.now()))
	return []time.Time{slot, slot.Add(pacer.Interval), slot.Add(2 * pacer.Interval)}
}

// Phase is the phase of a network's nth CometBFT ledger, counting from 0: none, a half of the
// interval, a quarter, three quarters, and so on. A delivery needs some tens of milliseconds from one
// ledger's cut to the next one's mempool, so two ledgers that cut at nearly the same moment would
// lose a block on every round trip, for good.
func Phase(nth int, interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * float64(bits.Reverse16(uint16(nth))) / (1 << 16))
}
