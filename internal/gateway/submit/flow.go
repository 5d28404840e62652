package submit

import (
	"math"
	"time"
)

// A flow is the calls in one stretch of their way, which they leave in the order of entry. It finds out from their
// progress alone that the stretch is overloaded, whatever is short there. See journal/refusing-early.md.
//
// An outage makes calls late too. But nothing leaves during one, and afterwards the queue shrinks. So a flow is
// overloaded only if its queue grows while late calls leave it, or cannot grow and does not shrink. It is then limited
// to the calls that will leave, at their recent pace, in the usual time and a little more. That little keeps the
// stretch at work.
type flow struct {
	// open counts the calls in it.
	open int
	// moved is when some last left, and stay how long they may take under a limit.
	moved time.Time
	stay  time.Duration
	// usual is its pace while calls were prompt.
	usual throughput
	// lost is when the stretch last lost calls that then had to be sent again.
	lost time.Time
	// capped says that apps' windows and the gateway's shares bound its calls, so an overload may not make it grow.
	capped bool
	// delay is nil while calls are prompt.
	delay *delay
}

// A throughput is the calls that have left in so many seconds. Both fade over a stay.
type throughput struct{ left, seconds float64 }

func (r *throughput) add(left int, since time.Duration, kept float64) {
	r.left, r.seconds = kept*r.left+float64(left), kept*r.seconds+since.Seconds()
}

// passing is how many calls leave in a time.
func (r *throughput) passing(span time.Duration) int {
	return int(r.left * span.Seconds() / max(r.seconds, 0.001))
}

// A delay lasts from a flow's first late call until calls are prompt and none is being refused.
type delay struct {
	// shortest is the fewest calls that were open.
	shortest int
	began    time.Time
	throughput
	// offered counts each service's calls, and fades like the pace.
	offered map[*Usage]float64
	// spared counts those that passed the limit, and fades too.
	spared float64
	// limit is zero until the queue has grown too long.
	limit   int
	refused time.Time
	// interrupted says that a peer's flow has stood still. A ledger that does so may just be making long blocks.
	interrupted bool
	// suspected is since when the flow has looked overloaded, if it does.
	suspected time.Time
	// long is since when the queue has been late and too long.
	long stint
}

// A stint is a time in which a queue may be seen to shrink.
type stint struct {
	began time.Time
	// open is the queue's length at first, and left counts the calls that have left since.
	open, left int
}

// stands takes a queue's length before some calls left it. It reports whether a whole stay has passed in which
// new calls took the places of nearly all that left.
func (s *stint) stands(now time.Time, open, left int, stay time.Duration) bool {
	over := now.Sub(s.began) >= stay
	stood := over && !s.began.IsZero() && s.open-open < s.left/standingParts
	if over {
		*s = stint{began: now, open: open}
	}
	s.left += left
	return stood
}

// advance notes that calls have left, after the usual time and so much more.
func (f *flow) advance(now time.Time, left int, usual, excess time.Duration, limits Limits) {
	since := now.Sub(f.moved)
	if f.isSilent(now) {
		f.delay = nil
	}
	f.moved, f.stay = now, usual+limits.tolerated()
	late := excess > max(limits.lateAfter(), usual/3)
	drained := excess < leastBlock
	d, kept := f.delay, math.Exp(-since.Seconds()/f.stay.Seconds())
	switch {
	case d == nil && late:
		f.delay = &delay{shortest: f.open, began: now, offered: map[*Usage]float64{}}
	case d == nil && drained:
		f.usual.add(left, min(since, f.stay), kept)
	case d == nil:
	case !drained || now.Sub(d.refused) < f.stay:
		d.fade(kept)
		d.add(left, since, kept)
		d.shortest = min(d.shortest, f.open)
		long := late && f.isTooLong(now)
		if !long {
			d.long = stint{}
		}
		stands := long && f.capped && d.long.stands(now, f.open+left, left, f.stay)
		overloaded := d.confirms(long && f.hasGrown() || stands, now)
		switch {
		case d.limit > 0 && drained:
			// With the queue gone it is the limit that sets the pace, so it must open by itself.
			d.limit = max(d.passing(f.stay), d.limit+d.limit/4)
		case d.limit > 0 || overloaded:
			d.limit = max(d.passing(f.stay), leastLimit)
		}
	default:
		f.delay = nil
	}
}

// isTooLong reports whether the queue would take long to pass. A stretch that has only just slowed down may be
// faltering, and then the pace that it had before is the one that will pass it. One that loses calls is faltering,
// whatever its pace was.
func (f *flow) isTooLong(now time.Time) bool {
	span := f.stay + burstWait
	mayFalter := now.Sub(f.delay.began) < span && (f.open <= f.usual.passing(span) || now.Sub(f.lost) < span)
	return !mayFalter && f.open > max(leastLimit, f.delay.passing(span))
}

// confirms takes whether the flow looks overloaded. After standing still any flow does, with its long queue and low
// pace, so it first gets time to catch up.
func (d *delay) confirms(looksOverloaded bool, now time.Time) bool {
	if !looksOverloaded {
		d.suspected = time.Time{}
		return false
	}
	if d.suspected.IsZero() {
		d.suspected = now
	}
	return !d.interrupted || now.Sub(d.suspected) >= catchUpWait
}

func (d *delay) fade(kept float64) {
	d.spared *= kept
	for service := range d.offered {
		d.offered[service] *= kept
		if d.offered[service] < 0.5 {
			delete(d.offered, service)
		}
	}
}

func (f *flow) hasGrown() bool {
	return f.delay != nil && f.open > f.delay.shortest+f.delay.shortest/growthToLimit
}

// isSilent says that the flow is cut off or stalled, which is no overload.
func (f *flow) isSilent(now time.Time) bool { return now.Sub(f.moved) > silentStays*f.stay }

// limit returns the most calls that may be open, or zero if there is no limit.
func (f *flow) limit(now time.Time) int {
	if f.delay == nil || f.isSilent(now) {
		return 0
	}
	return f.delay.limit
}

// sparable is how many calls quiet services may have between them, beyond a limit.
func sparable(limit int) float64 { return float64(limit) * 3 / 4 }

// refuses counts a service's call, and reports whether it is one too many. At the limit a service may still
// have most of an equal part, so those that flood are the ones refused. That part may be less than one call, so a
// service that has hardly called may also have what the others have left of theirs.
func (f *flow) refuses(service *Usage, now time.Time) bool {
	d := f.delay
	if d == nil {
		return false
	}
	d.offered[service]++
	limit := f.limit(now)
	if limit == 0 || f.open < limit {
		return false
	}
	room, offered := sparable(limit), d.offered[service]
	if offered <= room/float64(len(d.offered)) || offered <= rareCalls && d.spared < room {
		d.spared++
		return false
	}
	d.refused = now
	return true
}
