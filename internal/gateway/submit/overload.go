package submit

import (
	"slices"
	"time"
)

// An overload is a queue of calls, saved or not, that has kept growing until its last call would wait for long. It then
// takes only as many as keep its stretch at work, since a longer queue would pass no more. A burst and an outage leave
// long queues too, but those drain, and refuse nothing. See journal/short-queues.md.
type overload struct {
	// grown is for how long the queue has grown, less the time for which it has shrunk.
	grown time.Duration
	// earlier is the calls that the last period left, and spilled those that have since been refused.
	earlier, spilled int
	// most is the limit on the queue, or zero. It keeps a call for about a stay.
	most int
	stay time.Duration
	// passes has the calls that the last periods passed.
	passes [3]int
	// refused is when the limit last refused a call, and refusedPrompt one that did not lag.
	refused, refusedPrompt time.Time
	callers
}

// A load is what a period leaves in a stretch and before it.
type load struct {
	// calls counts them all. Of the unsaved ones, some are waiting for their turn, and some are underway.
	calls, waiting, underway int
	// beyond counts the saved ones that are stated to wait.
	beyond int
	// queued says that the stretch does not keep up with them, and proof for how long that must get worse.
	queued bool
	proof  time.Duration
	// patience is a wait that is no overload, if the way is so long that the usual one would be too short.
	patience time.Duration
}

// gain is how many more calls were offered in a period than passed.
func (o *overload) gain(l load) int { return l.calls + o.spilled - o.earlier }

// judge follows the end of a meter's period, and reports whether the queue has grown in it.
func (o *overload) judge(m *meter, l load, now time.Time, limits Limits) (grows bool) {
	// One long period is likelier to be a pause than a sign of anything.
	spacing := min(m.span, longestSpacing)
	gain := o.gain(l)
	grows = l.queued && gain >= -m.last.passed/standingParts
	switch {
	case !l.queued:
		o.grown = 0
	case grows:
		o.grown = min(o.grown+spacing, l.proof)
	default:
		o.grown = max(o.grown-spacing, 0)
	}
	o.earlier, o.spilled, o.passes = l.calls, 0, [...]int{m.last.passed, o.passes[0], o.passes[1]}
	o.fade(m.fading())

	// A stretch whose blocks are far apart needs the next one's calls waiting while it runs one.
	kept := max(limits.tolerated(), spacing*3/4)
	o.stay = spacing + kept
	// A block that has passed little for want of calls lowers the pace, and must not leave the next with fewer still.
	most := max(leastLimit, l.underway+slices.Max(o.passes[:])+m.passing(kept))
	switch {
	// A queue that has just been cut refills for a while before it refuses again.
	case o.most > 0 && (now.Sub(o.refused) < o.stay || gain > 0 && l.beyond > 0):
		o.most = most
	case o.grown == l.proof && l.waiting+l.beyond > max(most, m.passing(max(inTime(answerPatience), l.patience))):
		o.most, o.refused, o.ceiling = most, now, 2*l.calls
	default:
		o.most = 0
	}
	saved := l.calls - l.waiting - l.underway
	o.ceiling = min(max(o.ceiling, saved+2*most), max(l.calls, saved+most)+most)
	return grows
}

// A flow is a stretch that may be overloaded.
type flow struct {
	meter
	overload
}

// limit returns the most calls that an overload lets queue, or zero if there is none. An outage is none.
func (f *flow) limit(now time.Time) int {
	if f.most == 0 || f.isSilent(now) {
		return 0
	}
	return f.most
}

// refuses counts a service's call that finds so many calls, of which some are queued. It returns the limit that the
// call is beyond, or zero. One that lags has only half of the limit while others are refused.
func (f *flow) refuses(service *Usage, calls, queued int, lags bool, now time.Time) int {
	limit := f.limit(now)
	if limit == 0 && f.grown == 0 {
		return 0
	}
	if lags && now.Sub(f.refusedPrompt) < f.stay {
		limit -= limit / 2
	}
	if spared := f.offer(service, calls, f.passing(paceMemory)); spared || limit == 0 || queued < limit {
		return 0
	}
	if f.spilled, f.refused = f.spilled+1, now; !lags {
		f.refusedPrompt = now
	}
	return limit
}

// surplus counts the calls of a queue that came before its overload was known, and would wait too long.
func (f *flow) surplus(queued int, now time.Time) int {
	if limit := f.limit(now); limit > 0 {
		return max(0, queued-limit*5/4)
	}
	return 0
}

// retryAfter is the time in which the stretch will pass so many calls.
func (f *flow) retryAfter(excess int, limits Limits) time.Duration {
	wait := time.Duration(float64(excess) / max(f.pace, 1) * float64(time.Second))
	return max(limits.Interval, min(max(wait, leastBlock), limits.longWait()))
}
