// Package hold is the timetable by which a ledger's nodes pass small deliveries on to each other.
//
// A delivery gains nothing by reaching the other mempools long before its block is cut. So the node that takes it
// holds it until a release, when all that it holds travel in one write and have their headers checked together.
// Relays know the timetable too, and so can tell a delivery that is held from one that nobody brought.
//
// The package has no clock. Time is a duration since any fixed origin. See journal/carriage.md.
package hold

import "time"

const (
	// MaxBytes is the size from which a delivery is not held. It costs more for its bytes than for its wake-ups.
	MaxBytes = 32 << 10
	// MaxRunBytes is where a node lets go at once of all that it holds.
	MaxRunBytes = 128 << 10
	// MaxRun is the same in transactions, and so bounds the work that one bad header wastes.
	MaxRun = 64
	// LeastInterval is the shortest in which releases save more wake-ups than they cause. A faster ledger holds
	// nothing, and so is free to cut later than its slots. See journal/pace.md.
	LeastInterval = 500 * time.Millisecond

	// The last release before a cut leaves both standbys the time to step in. The one before it does so on busy
	// machines too, where their waits are longer.
	lastLead, earlierLead = 100 * time.Millisecond, 400 * time.Millisecond
	// longest spaces the releases before those two, so it bounds what a node's word can make a relay wait. The
	// longer it is, the more of a route's deliveries travel under one header.
	longest = 3 * time.Second
	// maxLag, with lastLead, covers the longest links. A greater lag is that of starved machines, which would only be
	// the worse for taking deliveries one by one.
	maxLag = 100 * time.Millisecond
)

// Timetable is a ledger's grid of cuts: any one of them, and the time between two. The zero value holds nothing.
type Timetable struct{ Cut, Interval time.Duration }

// Release returns the latest time at which a node passes on a delivery that reaches it at arrival.
func (t Timetable) Release(arrival time.Duration) time.Duration {
	if t.Interval <= 0 {
		return arrival
	}
	switch left := t.untilCut(arrival); {
	case left >= earlierLead:
		return arrival + (left-earlierLead)%longest
	case left >= lastLead:
		return arrival + left - lastLead
	}
	return arrival
}

// Wait returns how long a node holds a delivery that reaches it at arrival, if its runs take lag to reach the others.
func (t Timetable) Wait(arrival, lag time.Duration) time.Duration {
	if t.Interval <= 0 {
		return 0
	}
	return max(min(t.Release(arrival)-arrival, t.untilCut(arrival)-lastLead-min(lag, maxLag)), 0)
}

// Spare returns how much longer each standby can wait for the deliveries of a release, and still be in time.
func (t Timetable) Spare(release time.Duration) time.Duration {
	if t.Interval <= 0 || t.untilCut(release) < earlierLead {
		return 0
	}
	return (earlierLead - lastLead) / 4
}

func (t Timetable) untilCut(now time.Duration) time.Duration {
	return ((t.Cut-now)%t.Interval + t.Interval) % t.Interval
}
