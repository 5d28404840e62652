package decide

import "time"

// doze saves a standby most of its notices. The routes of a unit share their
// relays and their blocks, so one cursor that moves shows that the carrier got
// the block and is at work. A route whose own notice keeps coming second stops
// asking for it, and takes its sibling's word. Without that word it runs its
// wait as usual. What it can then miss, a carrier that fails one route alone,
// is left to the sweep.
type doze struct {
	asleep bool
	// roused means that the last wait ran out while the route was asleep.
	roused bool
	// vouchedAt is when the relay heard of the last block that a sibling vouched for; 0 for never.
	vouchedAt time.Duration
	// seconded counts this route's own notices in a row that told nothing new.
	seconded int
	// vouch, if not zero, is owed to the siblings.
	vouch time.Duration
}

// Vouched reports the Effects.Vouch of another route of the same unit.
func (r *Route) Vouched(heardAt time.Duration) { r.doze.vouchedAt = max(r.doze.vouchedAt, heardAt) }

// vouchedFor knows a block by when the relay heard of it, since its deliveries may be held for different times.
func (d *doze) vouchedFor(heardAt, span time.Duration) bool {
	return d.vouchedAt != 0 && heardAt-d.vouchedAt <= span
}

// sawProgress notes that a higher-ranked relay moved this route's cursor.
func (r *Route) sawProgress(now time.Duration) {
	heardAt := r.headAt
	if r.cursor.Pending > r.head.Segment {
		heardAt = now
	}
	switch d := &r.doze; {
	case d.asleep || r.cursor.Pending < r.head.Segment:
	case d.vouchedFor(heardAt, Wait(r.roundTrips, 0)+r.spread):
		d.seconded++
	default:
		d.seconded, d.vouch = 0, heardAt
	}
}

func (r *Route) dozeOrWake(fx *Effects) {
	d := &r.doze
	fx.Vouch, d.vouch = d.vouch, 0
	// A busy route is always watched: its notices are a small part of its cost.
	mayDoze := !r.role.carrying && !r.steppingIn && r.head.Size < dozeBytes && r.cursorKnown() && !r.cursor.Blocked
	switch {
	case !mayDoze:
		r.destination.wanted = r.destination.wanted || d.asleep
		d.asleep, d.seconded = false, 0
	case !d.asleep && d.seconded >= secondedToDoze:
		d.asleep, fx.UnwatchDestination = true, true
	case d.asleep && r.head.Segment > r.cursor.Pending && d.vouchedFor(r.headAt, baseWait+r.spread):
		r.cursor = Cursor{Pending: r.head.Segment}
	}
}
