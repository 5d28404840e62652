package comet

import (
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/steady"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
)

// A clock counts as set if it moves by leastStep, and as steady again once it has been reported several times.
const leastStep, steadyAfter = 50 * time.Millisecond, 20 * time.Second

// clock is the ledger's time, from this machine's clock and the validators'.
type clock struct {
	// started has a monotonic reading, so peers' clocks are remembered through any step of this one.
	started time.Time
	steady  steady.Clock

	mu    sync.Mutex
	seats decide.Seats
	// skew is added to the machine's clock, by tests alone.
	skew time.Duration
	// base is what this clock read at started, by its present setting, which it has had since setAt.
	base, setAt time.Time
	// heard has, for each peer, the last few estimates of what its clock read at started.
	heard map[int][]time.Time
	// steps are those of the ledger's time.
	steps steady.Steps
}

func newClock() *clock {
	return &clock{started: time.Now(), heard: map[int][]time.Time{}}
}

func (c *clock) setSeats(seats decide.Seats) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seats = seats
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

// isSteady reports whether this clock has run evenly for so long that the peers keep no reading from before.
func (c *clock) isSteady() bool {
	base := c.own().Add(-time.Since(c.started))
	c.mu.Lock()
	defer c.mu.Unlock()
	if base.Sub(c.base).Abs() > leastStep {
		c.base, c.setAt = base, time.Now()
	}
	return time.Since(c.setAt) > steadyAfter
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
	elapsed := time.Since(c.started)
	readings := decide.BySeat(c.seats, own, func(peer int) (time.Time, bool) {
		if len(c.heard[peer]) == 0 {
			return time.Time{}, false
		}
		// The latest is the one that was least delayed.
		return slices.MaxFunc(c.heard[peer], time.Time.Compare).Add(elapsed), true
	})
	now := decide.LedgerTime(own, readings, c.seats.Validators)
	c.steps.Note(now, elapsed-steady.Slewed())
	return now
}

// gainedSince is by how much the ledger's time has been set forward since it had a reading.
func (c *clock) gainedSince(reading time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.steps.Since(reading)
}

// passedUntil returns the time from the last block to a stamp, less the clock's steps. It is nil unless the ledger is
// ahead and there were some, so that the noise of a measure slows no other block.
func (b *ballot) passedUntil(stamp time.Time) *time.Duration {
	if b.chain.height() == 0 {
		return nil
	}
	state, timeMs := b.chain.disk.store.Tip(), b.chain.last.GetTimeUnixMs()
	defer state.Release()
	lastMs := b.chain.executor.broker.View(state).ClockMs(timeMs)
	last := time.UnixMilli(lastMs)
	if gained := b.clock.gainedSince(last.Add(time.Millisecond)); lastMs < timeMs && gained > 0 {
		return new(max(0, stamp.Sub(last)-gained))
	}
	return nil
}

// doubtUntil returns what this node has not measured of the time from the last block to a stamp.
func (b *ballot) doubtUntil(stamp time.Time) (d broker.Doubt) {
	if b.chain.height() > 0 {
		b.clock.mu.Lock()
		defer b.clock.mu.Unlock()
		d.Leapt, d.Unseen = b.clock.steps.Doubt(time.UnixMilli(b.chain.last.GetTimeUnixMs()), stamp)
	}
	return d
}

func (x *execution) doubt(r *registry.Registry) broker.Doubt {
	span := x.time.Sub(time.UnixMilli(x.last.GetTimeUnixMs()))
	switch {
	case x.last == nil:
		return broker.Doubt{}
	case x.cfg.generation.BeginsAt(x.draft.Height()): // Its time may be that of whoever vouched for it.
		return broker.Doubt{Unseen: span}
	case x.riders.doubt == broker.Doubt{}:
		return broker.Doubt{}
	}
	return heededDoubt(x.riders.doubt, span, len(quorum.Validators(r.Root.Data)))
}

// heededDoubt cuts a proposer's down to the block's own span. No validator can check it. So where one may lie, it holds
// back no timer: a quorum of clocks has backed the stamp there.
func heededDoubt(said broker.Doubt, span time.Duration, validators int) broker.Doubt {
	leapt := min(said.Leapt, span)
	unseen := min(said.Unseen, span-leapt)
	if validators < 4 {
		return broker.Doubt{Leapt: leapt, Unseen: unseen}
	}
	return broker.Doubt{Unseen: leapt + unseen}
}

// local returns the moment at which the ledger's clock reads a time, with a monotonic reading.
func (c *clock) local(at time.Time) time.Time {
	left := at.Sub(c.now())
	return time.Now().Add(left)
}
