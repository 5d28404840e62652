package broker

import (
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// Stall limits go by a clock that counts only time in which the ledger could have taken a vote or run a handler. So an
// outage of the ledger changes no verdict, unless a deadline passes (R5, W6). See journal/stall-clock.md.

// stallClock is stored while any inbox has a message. Without one nothing waits, and it is block time again.
type stallClock struct {
	// lostMs is how far nowMs is behind block time, and resumedMs what it read after the last outage.
	nowMs, lostMs, resumedMs int64
	// excusedMs is the part of its time in which a worker's word may have been waiting for a block. crowded says that
	// the last block may have had no room for one.
	excusedMs int64
	crowded   bool
}

const (
	// A block may be so late, and still count in full against a worker that is not heard.
	workersDelay = 250 * time.Millisecond
	// A block is crowded once it is so full. A delivery that waits shows nothing, since votes go before it.
	crowdedFill = route.FullBlock * 3 / 4
	// One part in so many of the time after a crowded block counts, so that a ledger that is always full keeps a limit.
	crowdedParts = 8
)

// workersMs is the clock by which a worker is missed (W6).
func (c *stallClock) workersMs() int64 { return c.nowMs - c.excusedMs }

// stall returns the clock as the last block left it, until a block has advanced it. It is zero if none is stored.
func (s *state) stall() *stallClock {
	if s.stalls != nil {
		return s.stalls
	}
	r := codec.NewReader(s.reader.Get(stallKey))
	if s.stalls = (&stallClock{nowMs: r.Int(), lostMs: r.Int(), resumedMs: r.Int()}); r.Len() > 0 {
		s.stalls.excusedMs, s.stalls.crowded = r.Int(), r.Bool()
	}
	return s.stalls
}

func (b *Block) advanceStallClock() {
	c := b.stall()
	if c.nowMs == 0 {
		c.nowMs = b.nowMs
		return
	}
	elapsedMs := b.nowMs - c.lostMs - c.nowMs
	counted := countedMs(elapsedMs, b.env.Interval)
	if c.nowMs += counted; counted < elapsedMs {
		c.lostMs, c.resumedMs = b.nowMs-c.nowMs, c.nowMs
	}
	if b.settings.gatewaysTimeCalls() {
		fairMs := min(counted, (b.env.Interval + workersDelay).Milliseconds())
		if c.crowded {
			fairMs /= crowdedParts
		}
		c.excusedMs += counted - fairMs
	}
}

func (b *Block) saveStallClock() {
	switch c := b.stall(); {
	case b.agenda.backlog > 0:
		out := codec.AppendUints(b.value[:0], uint64(c.nowMs), uint64(c.lostMs), uint64(c.resumedMs))
		if b.settings.gatewaysTimeCalls() {
			out = codec.AppendBool(codec.AppendUints(out, uint64(c.excusedMs)), b.fill() >= crowdedFill)
		}
		b.set(stallKey, out)
	case b.store.Get(stallKey) != nil:
		b.store.Delete(stallKey)
	}
}

// agoMs is what the clock read so long ago by a gateway's, or after the last outage if that is later.
func (c *stallClock) agoMs(span time.Duration) int64 {
	return max(c.nowMs-span.Milliseconds(), c.resumedMs)
}

// heldSinceUnixMs moves a hold's start on by the outages since, so that its age is the one that the limit goes by.
func (s *state) heldSinceUnixMs(p *pair) int64 {
	if !p.held() {
		return 0
	}
	return p.heldSinceMs + s.stall().lostMs
}
