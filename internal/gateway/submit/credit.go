package submit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

// A flow is the calls in one stretch of their way: until their block, until a peer's receipt, or until the receipt of
// one service of a peer. Its credit is always a rate times a wait, and a call is taken while fewer are open.
//
// The rate is what the peer grants, until the flow has fallen behind. It is then what the flow has been passing,
// whatever limits that. The wait is a part of the call's own timeout, or a short one while the queue's holder says that
// the queue is long. See journal/credit.md.
type flow struct {
	// open counts the calls in it, and line knows how long they have been.
	open int
	line ages
	// grant is the peer's last, or zero. callBytes is the size of the flow's recent calls.
	grant     grant
	callBytes float64
	// heard is when the last reading came, and moved when the last period ended. That counted for a span, its
	// slowest call took so long, and it left a queue if queued is set.
	// period sums the readings since.
	heard, moved time.Time
	span, took   time.Duration
	queued       bool
	period       reading
	// pace is what it has lately passed, and usual the same while it kept up, which it last did at keptUp.
	pace, usual throughput
	keptUp      time.Time
	// trip is how long a call takes that meets no queue. stay adds the queue that keeps the stretch at work: as
	// steered, or more while blocks are far apart.
	trip, stay, steered time.Duration
	trend               trend
	probe               probe
	// earlier is the calls that were open at the last period's end, and passes those that the last periods passed.
	earlier int
	passes  [3]int
	// stated is when a period last ended with a queue that its holder had stated.
	stated time.Time
	// lost is when the stretch last lost calls that then had to be sent again.
	lost time.Time
	// behind says that its calls have been late and have not caught up, so its pace is all that it can do.
	behind bool
	// outrun is the wait of a queue that was stated while it passed more than usual, which no standstill explains.
	outrun time.Duration
	// jammed says that a long queue has been stated, so the most calls may be open. The flow was last far over that
	// limit when swollen.
	jammed  bool
	most    int
	swollen time.Time
	// refused is when a jam last refused a call, and refusedPrompt one that did not lag. hurried is when a call was
	// last refused for its timeout.
	refused, refusedPrompt, hurried time.Time
	// turnedAway counts the calls that were refused, and fades like the pace.
	turnedAway float64
	callers
}

// A grant is the calls and bytes a second that a peer has room for.
type grant struct {
	calls, bytes float64
	at           time.Time
	// stated is the peer's last word, which those may have yet to reach.
	stated route.Grant
}

// follow moves the grant towards the peer's word. A high one may come from a single block that happened to have room,
// so it at most doubles in a second. A low one may come from a peer that crawled for a moment, so it falls slowly,
// unless the flow is flooded.
func (f *flow) follow(stated route.Grant, now time.Time) {
	g, next := &f.grant, grant{float64(stated.Calls), float64(stated.Bytes), now, stated}
	if since := now.Sub(g.at); g.calls > 0 {
		rise, kept := math.Exp2(since.Seconds()), fading(min(since, leastBlock), grantMemory)
		if f.isFlooded(now) {
			kept = 0
		}
		next.calls = min(max(next.calls, g.calls*kept), g.calls*rise)
		next.bytes = min(max(next.bytes, g.bytes*kept), max(g.bytes, 1)*rise)
	}
	*g = next
}

// A reading has the calls that wait for their turn, and those that have passed since the last reading.
type reading struct {
	waiting, passed int
	// slow says that the block took so long over them that it could not have passed more.
	slow bool
}

// A throughput is the calls that have passed in so many seconds. Both fade.
type throughput struct{ passed, seconds float64 }

func (r *throughput) add(passed int, span time.Duration, kept float64) {
	r.passed, r.seconds = kept*r.passed+float64(passed), kept*r.seconds+span.Seconds()
}

func (r *throughput) rate() float64 { return r.passed / max(r.seconds, 0.001) }

// passing is how many calls pass in a time.
func (r *throughput) passing(span time.Duration) int { return callsIn(span, r.rate()) }

func fading(span, memory time.Duration) float64 { return math.Exp(-span.Seconds() / memory.Seconds()) }

func callsIn(span time.Duration, rate float64) int {
	return int(min(rate*span.Seconds()+0.5, math.MaxInt32))
}

// enter counts a call in.
func (f *flow) enter(size int, now time.Time) {
	// An idle flow has kept up, and has heard no more grants to rise by.
	if f.open == 0 {
		f.keptUp = now
		f.follow(f.grant.stated, now)
	}
	f.open++
	f.line.enter(1, now)
	f.callBytes += (float64(size) - f.callBytes) / float64(min(f.line.entered, sizedCalls))
}

// read takes a reading, once open is up to date. Blocks may come at any rate, so readings are judged by the period,
// which lasts until calls have passed.
func (f *flow) read(now time.Time, r reading, limits Limits) {
	f.behind, f.jammed = f.behind && !f.isSilent(f.heard, now), f.jammed && !f.isSilent(f.moved, now)
	f.heard = now
	f.period = reading{max(r.waiting, min(f.period.waiting, f.open)), f.period.passed + r.passed, r.slow}
	if f.period.waiting == 0 && now.Sub(f.refused) >= f.stay {
		f.jammed = false
	}
	f.line.leave(f.open, now)
	if f.period.passed > 0 && now.Sub(f.moved) >= leastPeriod {
		f.judge(now, limits)
		f.period, f.moved, f.line.longest = reading{}, now, 0
	}
}

// judge ends a period.
func (f *flow) judge(now time.Time, limits Limits) {
	r, long, gap := f.period, limits.longWait(), now.Sub(f.moved)
	// One long period is likelier to be a pause, or the way of a flow's first calls, than a sign of its pace.
	span := min(gap, max(2*f.span, limits.lateAfter()), 2*longestSpacing)
	if r.slow || f.isHurried(now) {
		span = min(gap, max(f.line.longest, leastPeriod))
	}
	f.span, f.took = span, f.line.longest
	// With a shorter memory than its calls stay, a limit would echo each lump in their passing.
	kept := fading(span, f.stay)
	f.pace.add(r.passed, span, kept)
	f.fade(kept)
	f.turnedAway *= kept
	// The pace rises only slowly to what a flow can do, which must not make its first queue look long.
	best := max(f.pace.rate(), float64(r.passed)/span.Seconds())
	f.learnTrip(now, r.waiting <= callsIn(shortWait+limits.Interval, best))

	queued, late := r.waiting > callsIn(limits.tolerated(), best), f.isLate(now, limits)
	if !queued && !late {
		prompt := r.waiting <= callsIn(shortWait, best) && gap < limits.lateAfter()
		if f.keptUp = now; prompt || f.pace.rate() > f.usual.rate() {
			f.usual = f.pace
		}
	}
	// What a pause leaves is no more than the usual pace brought meanwhile.
	surge := f.open > f.usual.passing(now.Sub(f.keptUp)+long)
	resumed := gap >= limits.lateAfter() && (!surge || !f.queued)
	stays := f.trend.stays(f.open, r.passed, queued || late, resumed)
	// A stretch that has only just slowed down may be faltering, and then the pace that it had before is the one that
	// will pass the queue. One that loses calls is faltering, whatever its pace was.
	mayFalter := now.Sub(f.keptUp) < long+span &&
		(r.waiting <= max(fewCalls, f.usual.passing(long)) || now.Sub(f.lost) < long)
	f.steer(now, span, limits)
	// The next block of a ledger that is short of CPU is far off, so one is enough.
	overloaded := f.queued && stays && !mayFalter || r.slow && surge
	// A few bad seconds foretell a long wait as well as an overload does, so it must also have come true, or lasted.
	shown := f.line.age(now) > long || now.Sub(f.keptUp) >= long+span
	if overloaded && shown && !f.jammed && r.waiting > max(leastLimit, callsIn(long, best)) {
		f.jammed, f.swollen, f.refused, f.ceiling = true, now, now, 2*f.open
	}
	f.behind = late && (stays || f.behind) || f.behind && (f.isHurried(now) || f.isFlooded(now))
	if f.outrun = 0; min(f.pace.rate(), float64(r.passed)/span.Seconds()) > f.usual.rate() && r.waiting > fewCalls {
		f.outrun = time.Duration(float64(r.waiting) / best * float64(time.Second))
	}
	if f.queued = late; r.waiting > callsIn(shortWait, best) {
		f.queued, f.stated = true, now
	}
}

// learnTrip follows the period's slowest call down at once, and up only while no queue can be the cause.
func (f *flow) learnTrip(now time.Time, short bool) {
	before := f.earlier
	f.earlier = f.open
	switch took := f.took; {
	case f.trip == 0, f.probe.findsDistance(f.open, took, short && f.behind && f.isHurried(now), now):
		f.trip = took
	case took < f.trip, f.behind && f.open <= 2*leastLimit:
		f.trip += (took - f.trip) / quickParts
	case short && !f.behind && !f.jammed && f.open <= before+before/slowParts:
		f.trip += (min(took, 2*f.trip+leastBlock) - f.trip) / slowParts
	}
}

// steer sets the stay, so that a jam keeps the tolerated queue.
func (f *flow) steer(now time.Time, span time.Duration, limits Limits) {
	// A stretch whose blocks are far apart needs the next one's calls waiting while it runs one.
	spacing := max(limits.Interval, min(span, longestSpacing))
	tolerated := max(limits.tolerated(), spacing*3/4)
	least := spacing + limits.Finality + tolerated
	switch short := tolerated.Seconds() - float64(f.period.waiting)/f.pace.rate(); {
	case !f.jammed:
		f.steered = f.trip + tolerated
	// The queue of the calls that came before the jam says nothing of its limit.
	case short < 0 && now.Sub(f.swollen) > f.stay, short > 0 && now.Sub(f.refused) < f.stay:
		// The effect of a step shows only after a stay. An idle stretch costs more than a long queue.
		short = max(short, 2*short)
		step := short * min(1, span.Seconds()/f.stay.Seconds()) / 2
		f.steered = max(f.steered, least) + time.Duration(step*float64(time.Second))
	}
	f.stay = max(f.steered, least)
	// A block that has passed little for want of calls lowers the pace, and must not leave the next with fewer still.
	f.passes = [...]int{f.period.passed, f.passes[0], f.passes[1]}
	limit := max(leastLimit, f.pace.passing(f.stay), mempoolBlocks*slices.Max(f.passes[:]))
	f.most, f.ceiling = limit, min(max(f.ceiling, 2*limit), max(f.open, limit)+limit)
	if f.open > limit*5/4 {
		f.swollen = now
	}
}

func (f *flow) isLate(now time.Time, limits Limits) bool {
	return f.line.age(now) > max(f.trip, limits.saving())+limits.lateAfter()
}

// delay is by how much its recent calls have been later than saving allows.
func (f *flow) delay(now time.Time, limits Limits) time.Duration {
	delay := f.line.age(now)
	if !f.isSilent(f.moved, now) {
		delay = max(delay, f.took, f.line.longest)
	}
	return max(0, delay-limits.saving()-shortWait)
}

// isSilent says that the flow has for long been cut off or stalled, which is no overload.
func (f *flow) isSilent(since, now time.Time) bool { return now.Sub(since) > silentStays*f.stay }

func (f *flow) isHurried(now time.Time) bool { return now.Sub(f.hurried) < 2*f.stay }

func (f *flow) isFlooded(now time.Time) bool {
	refusing := f.isHurried(now) || now.Sub(f.refused) < f.stay
	return refusing && f.turnedAway > float64(f.pace.passing(f.stay))/floodParts
}

// limit returns the most calls that a jam lets be open, or zero if there is none.
func (f *flow) limit(now time.Time) int {
	if !f.jammed || f.isSilent(f.moved, now) {
		return 0
	}
	return f.most
}

// inTime returns the most calls that may be open if one more is to end well within a timeout, or zero for any number.
func (f *flow) inTime(call request, now time.Time, limits Limits) int {
	timeout, trip := call.timeout, max(f.trip, limits.saving())
	patience := max(timeout-trip, 0) / 2
	patient := patience >= longPatience
	flooded := f.isFlooded(now)
	// Outside a flood the pace is only what was asked of the flow, until some calls have used half of their time. A
	// shorter delay may be latency or a standstill, which fewer calls would not mend.
	pressed := flooded || f.line.age(now)-call.atHome > min(max(trip+patience/2, timeout/2), trip+limits.longWait())
	pressed = pressed || f.outrun > timeout*3/4
	// Chance alone moves a few calls by much.
	few := fewCalls
	if flooded {
		// A much longer queue would serve no more calls, and its slowest would expire. But a limit that is shorter than
		// a latency would keep the flow flooded, so it widens while no queue is stated.
		short := max(patience/3, timeout/4-trip)
		widened := min(1, max(0, now.Sub(f.stated)-f.stay).Seconds()/widening.Seconds())
		patience = short + time.Duration(widened*float64(patience-short))
		few = min(few, f.pace.passing(timeout*3/4))
	}
	switch {
	case f.behind && !f.isSilent(f.heard, now) && pressed:
		// If no call waits, it is the limit that sets the pace, so that must open by itself.
		if f.took < trip+shortWait/2 {
			patience = max(patience, trip/2)
		}
		return max(leastLimit, few, f.pace.passing(trip+call.atHome+max(patience, shortWait)))
	case f.grant.calls == 0, patient && f.isLate(now, limits):
		return 0
	}
	return max(fewCalls, callsIn(trip+call.atHome+patience, f.grantedRate()))
}

// grantedRate is the calls a second for which a flow has credit while it keeps up.
func (f *flow) grantedRate() float64 {
	return max(min(f.grant.calls, f.grant.bytes/max(f.callBytes, 1)), f.pace.rate())
}

// A request is what a flow asks about a call. One that lags has only half of a jam's limit while others are refused.
type request struct {
	service *Usage
	timeout time.Duration
	// atHome is the part of a call's trip by which its own ledger delays it. That is outside its timeout.
	atHome time.Duration
	lags   bool
}

// refuses counts a call, and returns the limit that it is beyond, or zero.
func (f *flow) refuses(call request, now time.Time, limits Limits) (limit int) {
	jam, inTime := f.limit(now), 0
	if call.lags && now.Sub(f.refusedPrompt) < f.stay {
		jam -= jam / 2
	}
	if call.timeout > 0 {
		inTime = f.inTime(call, now, limits)
	}
	limit = lower(jam, inTime)
	if !f.queued && jam == 0 && (limit == 0 || f.open < limit/2) {
		return 0
	}
	// Until a burst has begun to pass, the pace is only what was asked before it, of which no service's part is small.
	rate := f.pace.rate()
	if !f.behind && jam == 0 {
		rate = f.grantedRate()
	}
	if spared := f.offer(call.service, f.open, callsIn(f.stay, rate)); spared || limit == 0 || f.open < limit {
		return 0
	}
	f.turnedAway++
	switch limit {
	case jam:
		if f.refused = now; !call.lags {
			f.refusedPrompt = now
		}
	case inTime:
		f.hurried = now
	}
	return limit
}

// lower takes two limits, of which zero is none.
func lower(x, y int) int { return cmp.Or(min(x, y), max(x, y)) }

// retryAfter is the time in which the flow will pass what it has beyond a limit.
func (f *flow) retryAfter(limit int, limits Limits) time.Duration {
	excess := time.Duration(float64(f.open-limit) / max(f.pace.rate(), 1) * float64(time.Second))
	return max(limits.Interval, min(max(excess, leastBlock), limits.longWait()))
}
