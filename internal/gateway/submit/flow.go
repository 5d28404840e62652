package submit

import (
	"cmp"
	"math"
	"time"
)

// A flow is the calls in one stretch of their way: until their block, until a peer's receipt, or until the receipt of
// one service of a peer. Whoever holds the stretch's queue gives readings of it, and one rule judges them all.
//
// An outage leaves a long queue too, but gives no readings, and afterwards the queue shrinks. So a flow is overloaded
// only if its queue is long and does not drain. Its open calls are then limited to as many as keep a short queue, which
// keeps the stretch at work. See journal/stated-backlogs.md.
type flow struct {
	// open counts the calls in it.
	open int
	// heard is when the last reading came, and judged when the last period ended. period sums the readings since.
	heard, judged time.Time
	period        reading
	// stay is how long a call may take under the least limit.
	stay time.Duration
	// usual is its pace while it had no queue, or kept up with a short one.
	usual throughput
	// lost is when the stretch last lost calls that then had to be sent again.
	lost time.Time
	// jam is nil while there is no queue.
	jam *jam
}

// A reading has the calls that wait for their turn, and those that have passed since the last reading.
type reading struct {
	waiting, passed int
	// utmost is the most that the stretch says it can pass, or zero.
	utmost throughput
}

// A throughput is the calls that have passed in so many seconds. Both fade over a stay.
type throughput struct{ passed, seconds float64 }

func (r *throughput) add(passed int, span time.Duration, kept float64) {
	r.passed, r.seconds = kept*r.passed+float64(passed), kept*r.seconds+span.Seconds()
}

// passing is how many calls pass in a time.
func (r *throughput) passing(span time.Duration) int {
	return int(r.passed * span.Seconds() / max(r.seconds, 0.001))
}

// A jam lasts from a flow's first queue until that is gone and no call is being refused.
type jam struct {
	began time.Time
	// before is the period that ended then.
	before time.Duration
	// keptUp is when the queue was last short, and moved when calls last passed.
	keptUp, moved time.Time
	throughput
	// first calls were open when it began, and so many have passed since.
	first, through int
	// shortest is the fewest calls that were open, and lap watches the queue go by once.
	shortest int
	lap      lap
	// spilled counts the period's calls that would have joined the queue, had their shares had room.
	spilled int
	// suspects is the calls that were open at moved, if it then looked like an overload.
	suspects int
	// limit is zero until the flow is overloaded. So many open calls are earlier, and their queue says nothing of it.
	limit, earlier int
	// refused is when it last refused a call, and refusedPrompt one that did not lag.
	refused, refusedPrompt time.Time
	callers
}

// A lap begins with so many calls open, and ends when as many have passed.
type lap struct {
	open, passed int
	stood        bool
}

// stands reports whether, in the last whole lap, new calls took the places of nearly all that passed.
func (l *lap) stands(open, passed int) bool {
	if l.passed += passed; l.passed >= l.open {
		*l = lap{open: open, stood: l.open-open < l.passed/standingParts}
	}
	return l.stood
}

// read takes a reading, once open is up to date. Blocks may come at any rate, so readings are judged by the period.
func (f *flow) read(now time.Time, r reading, limits Limits) {
	if f.isSilent(now) {
		f.jam, f.period = nil, reading{}
	}
	f.heard = now
	f.period = reading{max(r.waiting, min(f.period.waiting, f.open)), f.period.passed + r.passed, r.utmost}
	span := now.Sub(f.judged)
	if span < leastPeriod {
		return
	}
	r, f.period, f.judged = f.period, reading{}, now
	// A stretch whose blocks are far apart needs the next one's calls waiting while it runs one.
	spacing := max(limits.Interval, min(span, longestSpacing))
	f.stay = spacing + limits.Finality + max(limits.tolerated(), spacing*3/4)
	kept := math.Exp(-span.Seconds() / f.stay.Seconds())
	switch j := f.jam; {
	case j == nil && r.waiting <= f.usual.passing(shortWait):
		f.usual.add(r.passed, min(span, f.stay), kept)
	case j == nil:
		f.jam = &jam{
			began: now, keptUp: now, moved: now, before: span, first: f.open, shortest: f.open, lap: lap{open: f.open},
		}
		if f.isSurge(now, limits) {
			f.jam.suspects = f.open
		}
	default:
		j.add(r.passed, span, kept)
		j.fade(kept)
		j.through += r.passed
		f.judge(now, r, limits)
	}
	// The next block of a stretch that is short of CPU is far off, and a flood would by then have outwaited its apps.
	if j := f.jam; j != nil && j.limit == 0 && r.utmost.passed > 0 && f.isSurge(now, limits) &&
		f.open > r.utmost.passing(limits.longWait()) {
		j.impose(max(leastLimit, r.utmost.passing(f.stay)), f.open)
		j.throughput = cmp.Or(j.throughput, r.utmost)
	}
}

// isSurge reports whether a jam has more calls than an outage could have left.
func (f *flow) isSurge(now time.Time, limits Limits) bool {
	return f.open > f.usual.passing(f.jam.before+now.Sub(f.jam.began)+limits.longWait())
}

func (f *flow) judge(now time.Time, r reading, limits Limits) {
	j := f.jam
	gone, least := r.waiting <= j.passing(shortWait), max(leastLimit, j.passing(f.stay))
	j.earlier = min(max(0, j.earlier-r.passed), f.open)
	binds := now.Sub(j.refused) < f.stay
	switch {
	case gone && !binds && (j.limit == 0 || r.waiting == 0):
		f.jam = nil
	case gone && binds:
		// It is now the limit that sets the pace, so it must open by itself.
		j.limit = max(least, j.limit+j.step(least*3/2, least))
	case j.earlier > 0 && r.utmost.passed > 0:
		// The limit came from the speed of one block, before the calls of other ledgers took their part.
		j.limit = least
	case j.earlier > 0:
		j.limit = max(least, j.limit)
	case j.limit > 0:
		short := j.passing(limits.tolerated()) - r.waiting
		j.limit = max(least, min(j.limit, f.open+r.passed)+j.step(short, least))
	case f.isOverloaded(now, r, limits):
		// The calls that are on their way came at the flood's rate. As many must stay so at the stretch's own.
		onTheirWay := (f.open + r.passed - r.waiting) * j.through / max(1, j.through, j.through+f.open-j.first)
		j.impose(max(onTheirWay+j.passing(limits.tolerated()), least), f.open)
	}
	j.ceiling = min(max(j.ceiling, j.limit+least), max(f.open, j.limit)+least)
}

func (j *jam) impose(limit, open int) { j.limit, j.earlier, j.ceiling = limit, open, open+limit }

// step is the part of a correction that one period makes. Its effect shows only when the open calls have passed, so
// the step is smaller on a long way.
func (j *jam) step(correction, least int) int {
	return correction * 2 * least / max(j.limit, 2*least) / correctionParts
}

func (f *flow) isOverloaded(now time.Time, r reading, limits Limits) bool {
	j, long := f.jam, limits.longWait()
	if r.passed == 0 {
		// The route's other calls bring readings even of an outage. What that leaves is no growth, but a thin flow
		// has such periods at any time.
		if j.moved.Sub(j.keptUp) < long && f.usual.passing(long) > leastLimit {
			j.shortest, j.lap = f.open, lap{open: f.open}
		}
		return false
	}
	if r.waiting <= j.passing(limits.tolerated()) {
		if j.keptUp = now; j.passing(long) > f.usual.passing(long) {
			f.usual = j.throughput
		}
	}
	j.shortest = min(j.shortest, f.open)
	stays := j.lap.stands(f.open, r.passed) || f.open+j.spilled > j.shortest+j.shortest/growthToLimit
	j.spilled = 0
	// A stretch that has only just slowed down may be faltering, and then the pace that it had before is the one that
	// will pass the queue. One that loses calls is faltering, whatever its pace was.
	mayFalter := now.Sub(j.keptUp) < long &&
		(r.waiting <= max(fewCalls, f.usual.passing(long)) || now.Sub(f.lost) < long)
	// After standing still any flow looks overloaded, so it gets one period to catch up.
	hadTime := now.Sub(j.moved) < limits.lateAfter() || j.suspects > 0 && j.suspects-f.open <= r.passed/standingParts
	j.suspects, j.moved = 0, now
	if stays && !mayFalter && r.waiting > max(leastLimit, j.passing(long)) {
		j.suspects = f.open
	}
	return j.suspects > 0 && hadTime
}

// isSilent says that the flow is cut off or stalled, which is no overload.
func (f *flow) isSilent(now time.Time) bool { return now.Sub(f.heard) > silentStays*f.stay }

// limit returns the most calls that may be open, or zero if there is no limit.
func (f *flow) limit(now time.Time) int {
	if f.jam == nil || f.isSilent(now) {
		return 0
	}
	return f.jam.limit
}

func (f *flow) spill() {
	if f.jam != nil {
		f.jam.spilled++
	}
}

// refuses counts a service's call, and reports whether it is one too many. One that lags gives way: it has only
// half of the limit while others are being refused.
func (f *flow) refuses(service *Usage, lags bool, now time.Time) bool {
	j := f.jam
	if j == nil {
		return false
	}
	limit := f.limit(now)
	if lags && now.Sub(j.refusedPrompt) < f.stay {
		limit -= limit / 2
	}
	if spared := j.offer(service, f.open, j.passing(f.stay)); spared || limit == 0 || f.open < limit {
		return false
	}
	if j.refused = now; !lags {
		j.refusedPrompt = now
	}
	return true
}
