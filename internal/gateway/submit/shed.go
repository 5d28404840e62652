package submit

import (
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// lanes are the lines of one caller and callee.
type lanes []*callLine

func (ls lanes) length() (calls int) {
	for _, l := range ls {
		calls += l.size
	}
	return calls
}

// equalPart is what a queue keeps of its calls, if it is the shortest of so many that share a number.
func equalPart(calls, shared, among int) int { return min(calls, max(1, shared/among)) }

// shedLines refuses the newest calls of the callers that have more than an equal part of an overloaded flow's limit,
// from their longest lines. A service that has hardly called keeps its few.
func (a *admission) shedLines(now time.Time, refuse func(*ticket, *ferryv1.Failure)) {
	var overloaded []*remoteFlow
	callersOf := map[*remoteFlow][]lanes{}
	for _, ends := range a.lines.ring {
		ls := a.lines.byEnd[ends]
		for _, f := range ls[0].way().flows() {
			if f == nil || f.surplus(f.inLine, now) == 0 {
				continue
			}
			if callersOf[f] = append(callersOf[f], slices.Clone(ls)); len(callersOf[f]) == 1 {
				overloaded = append(overloaded, f)
			}
		}
	}
	for _, f := range overloaded {
		callers, kept := callersOf[f], f.limit(now)
		slices.SortStableFunc(callers, func(x, y lanes) int { return x.length() - y.length() })
		for i, ls := range callers {
			part := equalPart(ls.length(), kept, len(callers)-i)
			if f.offered[ls[0].caller] <= rareCalls && ls.length() <= leastLimit {
				part = ls.length()
			}
			kept -= part
			ls.cut(part, func(w *waiter) {
				a.leave(w)
				f.spilled++
				refuse(&w.ticket, a.backedUp(f, ls[0].peer, ls[0].callee))
			})
		}
	}
}

// cut leaves about so many calls, and drops the newest of the longest lines.
func (ls lanes) cut(kept int, drop func(*waiter)) {
	slices.SortStableFunc(ls, func(x, y *callLine) int { return x.size - y.size })
	for i, l := range ls {
		l.tidy()
		part := equalPart(l.size, kept, len(ls)-i)
		for _, w := range l.calls[part:] {
			drop(w)
		}
		kept -= part
	}
}
