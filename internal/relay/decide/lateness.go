package decide

import (
	"math"
	"time"
)

const (
	// lateFactor times the latest carrier of recent blocks is what a standby lets pass.
	lateFactor = 3
	// lateHalfLife is how fast a late carrier is forgotten.
	lateHalfLife = 3 * time.Second
	// maxAllowance bounds what a busy machine, or an owner that dawdles on purpose, adds to a takeover.
	maxAllowance = 2 * time.Second
	// The nodes of a busy ledger end a block at times that differ by up to busyFactor times its execution.
	busyFactor    = 2
	maxBusySpread = 5 * time.Second
	// WaitStrains is what a standby adds to its wait: a delivery passes a source, an owner and a destination that are
	// all late.
	WaitStrains    = 4
	timeoutStrains = 8
)

// Lateness is how late a relay has recently seen other relays deliver, on any of its routes. When machines
// get busy every carrier slows down, and the waits grow before a standby's duplicates can add to the load.
// A dead carrier delivers nothing, so it teaches no patience. The zero value has seen nothing.
type Lateness struct {
	peak, at time.Duration
}

// Observe takes an Effects.Late.
func (l *Lateness) Observe(now, late time.Duration) {
	late = min(late, maxAllowance)
	if late > l.faded(now) {
		l.peak, l.at = late, now
	}
}

// Allowance returns the least wait that the recent past calls for.
func (l *Lateness) Allowance(now time.Duration) time.Duration {
	return min(lateFactor*l.faded(now), maxAllowance)
}

// leeway is what a wait allows for busy machines. The time that a block took shows an overload at once,
// even if it makes the owner so late that the standby always wins, and so observes nothing.
func (r *Route) leeway() time.Duration {
	if r.spread == 0 {
		return r.allowance
	}
	return max(r.allowance, min(busyFactor*r.head.Busy, maxBusySpread))
}

func (l *Lateness) faded(now time.Duration) time.Duration {
	return time.Duration(float64(l.peak) * math.Exp2(-float64(max(now-l.at, 0))/float64(lateHalfLife)))
}
