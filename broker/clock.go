package broker

import (
	"math"
	"time"

	"tidewater.example/ferry/internal/wire/codec"
)

// Block time never falls, so a clock that was ahead and is put right leaves its ledger ahead. Such a ledger keeps
// two times (R24). Deadlines and trust roots pass between ledgers, and go by the clock. All else measures spans, and
// goes by block time, which runs a little slow until the clock has caught up. See journal/two-times.md.
const (
	// A clock that falls by less than this is waited for. A faulty proposer can make it seem to fall by a few seconds.
	leastFall = 30 * time.Second
	// Block time loses one part in so many of the clock's advance.
	slowingParts = 16
	// A block that is later than this by the clock counts as one interval. The clock may have been behind and been put
	// right, and block time, which did not fall with it, must not rise with it either.
	longestDelay = 5 * time.Second
)

// countedMs is how much of the time between two blocks counts.
func countedMs(elapsedMs int64, interval time.Duration) int64 {
	if elapsedMs > (interval + longestDelay).Milliseconds() {
		return interval.Milliseconds()
	}
	return elapsedMs
}

// lastClockMs is the clock of the last block, if that block's time was ahead of it.
func (s *state) lastClockMs() (clockMs int64, ahead bool) {
	stored := s.reader.Get(clockKey)
	if stored == nil {
		return 0, false
	}
	r := codec.NewReader(stored)
	clockMs = r.Int()
	mustDecode("clock", r.Done())
	return clockMs, true
}

// BlockTime is the Env.Time of the next block, given its Clock and Interval and the least time that it may have.
func (v *View) BlockTime(leastMs int64, clock time.Time, interval time.Duration) time.Time {
	return v.BlockTimeWithin(leastMs, clock, interval, math.MaxInt64)
}

// BlockTimeWithin is BlockTime for an engine that knows the most time that has passed since the last block. A clock
// that is put right in small steps then adds nothing to the time of a ledger that is ahead of it.
func (v *View) BlockTimeWithin(leastMs int64, clock time.Time, interval, passed time.Duration) time.Time {
	if lastMs, ahead := v.lastClockMs(); ahead {
		elapsedMs := min(countedMs(max(0, clock.UnixMilli()-lastMs), interval), passed.Milliseconds())
		leastMs += elapsedMs - elapsedMs/slowingParts
	}
	return time.UnixMilli(max(leastMs, clock.UnixMilli()))
}

// ClockMs is the time by which the last block, which had this time, judged deadlines and trust roots.
func (v *View) ClockMs(blockTimeMs int64) int64 {
	if clockMs, ahead := v.lastClockMs(); ahead {
		return clockMs
	}
	return blockTimeMs
}

// readClock sets the block's clockMs, and records it while it is behind the block's time.
func (b *Block) readClock() {
	b.clockMs = b.nowMs
	if b.env.Clock.IsZero() {
		return
	}
	lastMs, wasAhead := b.lastClockMs()
	if !wasAhead {
		lastMs = b.nowMs
	}
	readingMs := max(0, b.env.Clock.UnixMilli())
	if lastMs-readingMs <= leastFall.Milliseconds() {
		readingMs = max(readingMs, lastMs)
	}
	if readingMs < b.nowMs {
		b.clockMs = readingMs
		b.set(clockKey, codec.AppendUints(b.value[:0], uint64(b.clockMs)))
	} else if wasAhead {
		b.store.Delete(clockKey)
	}
}

// inBlockTime converts a deadline to the time that the ledger's contracts and apps are shown.
func (b *Block) inBlockTime(deadlineMs int64) int64 { return deadlineMs + b.nowMs - b.clockMs }
