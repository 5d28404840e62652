package submit

import (
	"math"
	"time"
)

// A meter measures the calls in one stretch of their way: until their block, until a peer's receipt, or until the
// receipt of one service of a peer. Blocks may come at any rate, so it goes by periods, which last until calls pass.
type meter struct {
	// open counts the calls in the stretch, and ages knows how long they have been.
	open int
	ages ages
	// last is the period that ended when calls last moved, and period sums the readings since.
	last, period reading
	moved        time.Time
	// span is how long the last period had calls open. Its slowest call took so long, and before that tookBefore.
	span, took, tookBefore time.Duration
	// pace is the calls that it has lately passed in a second.
	pace float64
}

// A reading has the calls that are known to wait for their turn, and those that have passed since the last reading.
type reading struct{ waiting, passed int }

func (m *meter) enter(calls int, now time.Time) {
	m.open += calls
	m.ages.enter(calls, now)
}

// read takes a reading, once open is up to date, and reports whether that has ended a period.
func (m *meter) read(r reading, now time.Time) bool {
	m.period = reading{max(r.waiting, min(m.period.waiting, m.open)), m.period.passed + r.passed}
	m.ages.leave(m.open, now)
	if m.period.passed == 0 || now.Sub(m.moved) < leastPeriod {
		return false
	}
	m.took, m.tookBefore, m.ages.longest = m.ages.longest, m.took, 0
	m.span = min(now.Sub(m.moved), max(m.took, leastPeriod))
	rate := float64(m.period.passed) / m.span.Seconds()
	if m.moved.IsZero() {
		m.pace = rate
	}
	// A lower pace may have been all that was asked of the stretch, so it is sooner forgotten.
	kept := m.fading()
	if rate > m.pace {
		kept *= kept
	}
	m.pace = rate + (m.pace-rate)*kept
	m.last, m.period, m.moved = m.period, reading{}, now
	return true
}

// fading is the part of what came before that the last period leaves.
func (m *meter) fading() float64 { return math.Exp(-m.span.Seconds() / paceMemory.Seconds()) }

// passing is how many calls pass in a time.
func (m *meter) passing(span time.Duration) int { return callsIn(span, m.pace) }

func callsIn(span time.Duration, rate float64) int {
	return int(min(rate*span.Seconds()+0.5, math.MaxInt32))
}

// isSilent says that the stretch has for long been idle, cut off or stalled.
func (m *meter) isSilent(now time.Time) bool {
	return now.Sub(m.moved) > max(answerPatience, silentSpans*min(m.span, longestSpacing))
}
