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
	// vouchedAt is when a sibling last saw a higher-ranked relay deliver; 0 for never.
	vouchedAt time.Duration
	// seconded counts this route's own notices in a row that told nothing new.
	seconded int
	// vouch means that the siblings are owed word.
	vouch bool
}

// Vouched reports that another route of the same unit returned Effects.Vouch.
func (r *Route) Vouched(now time.Duration) { r.doze.vouchedAt = now }

func (d *doze) vouchedWithin(now, span time.Duration) bool {
	return d.vouchedAt != 0 && now-d.vouchedAt <= span
}

// sawProgress notes that a higher-ranked relay moved this route's cursor.
func (r *Route) sawProgress(now time.Duration) {
	switch d := &r.doze; {
	case d.asleep:
	case d.vouchedWithin(now, Wait(r.roundTrips, 0)+r.spread):
		d.seconded++
	default:
		d.seconded, d.vouch = 0, true
	}
}

func (r *Route) dozeOrWake(now time.Duration, fx *Effects) {
	d := &r.doze
	fx.Vouch, d.vouch = d.vouch, false
	// A busy route is always watched: its notices are a small part of its cost.
	mayDoze := !r.role.carrying && !r.steppingIn && r.head.Size < dozeBytes && r.cursorKnown() && !r.cursor.Blocked
	switch {
	case !mayDoze:
		r.destination.wanted = r.destination.wanted || d.asleep
		d.asleep, d.seconded = false, 0
	case !d.asleep && d.seconded >= secondedToDoze:
		d.asleep, fx.UnwatchDestination = true, true
	case d.asleep && r.head.Segment > r.cursor.Pending && d.vouchedWithin(now, baseWait+r.spread):
		r.cursor = Cursor{Pending: r.head.Segment}
	}
}
