package decide

import "time"

// lean saves a standby most of its notices. The routes of a unit share their
// relays and their blocks, so one cursor that moves shows that the carrier got
// the block and is at work. A route whose own notice keeps coming second stops
// asking for it, and takes its sibling's word. Without that word it runs its
// wait as usual. What it can then miss, a carrier that fails one route alone,
// is left to the sweep.
type lean struct {
	leaning bool
	// roused means that the last wait ran out while the route was leaning.
	roused bool
	// vouchedAt is when the relay heard of the last block that a sibling vouched for; 0 for never.
	vouchedAt time.Duration
	// seconded counts this route's own notices in a row that told nothing new.
	seconded int
	// vouch, if not zero, is owed to the siblings.
	vouch time.Duration
}

// Vouched reports the Effects.Vouch of another route of the same unit.
func (r *Route) Vouched(heardAt time.Duration) { r.lean.vouchedAt = max(r.lean.vouchedAt, heardAt) }

// vouchedFor knows a block by when the relay heard of it, since its deliveries may be held for different times.
func (l *lean) vouchedFor(heardAt, span time.Duration) bool {
	return l.vouchedAt != 0 && heardAt-l.vouchedAt <= span
}

// sawProgress notes that a higher-ranked relay moved this route's cursor.
func (r *Route) sawProgress(now time.Duration) {
	heardAt := r.headAt
	if r.cursor.Pending > r.head.Segment {
		heardAt = now
	}
	switch l := &r.lean; {
	case l.leaning || r.cursor.Pending < r.head.Segment:
	case l.vouchedFor(heardAt, Wait(r.roundTrips, 0)+r.spread):
		l.seconded++
	default:
		l.seconded, l.vouch = 0, heardAt
	}
}

func (r *Route) leanOrWatch(fx *Effects) {
	l := &r.lean
	fx.Vouch, l.vouch = l.vouch, 0
	// A busy route is always watched: its notices are a small part of its cost.
	mayLean := !r.role.carrying && !r.steppingIn && r.head.Size < leanBytes && r.cursorKnown() && !r.cursor.Blocked
	switch {
	case !mayLean:
		r.destination.wanted = r.destination.wanted || l.leaning
		l.leaning, l.seconded = false, 0
	case !l.leaning && l.seconded >= secondedToLean:
		l.leaning, fx.UnwatchDestination = true, true
	case l.leaning && r.head.Segment > r.cursor.Pending && l.vouchedFor(r.headAt, baseWait+r.spread):
		r.cursor = Cursor{Pending: r.head.Segment}
	}
}
