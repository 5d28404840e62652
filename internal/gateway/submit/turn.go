package submit

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

// await gives a line the last place in the turns.
func (ls *lines) await(l *callLine) {
	if len(ls.byEnd[l.lineEnds]) == 0 {
		ls.ring = append(ls.ring, l.lineEnds)
	}
	l.stands, ls.byEnd[l.lineEnds] = false, append(ls.byEnd[l.lineEnds], l)
}

// next takes out the line whose turn it is.
func (ls *lines) next() *callLine {
	ends := ls.ring[0]
	lanes := ls.byEnd[ends]
	if ls.ring = ls.ring[1:]; len(lanes) == 1 {
		delete(ls.byEnd, ends)
	} else {
		ls.ring, ls.byEnd[ends] = append(ls.ring, ends), lanes[1:]
	}
	return lanes[0]
}

// letting takes a call that has left its lines for the ledger.
type letting = func(*txn.Op, ticket)

// turn lets the calls go that have room now, and refuses those that have waited for too long, wherever they stand.
func (a *admission) turn(now time.Time, let letting, refuse func(*ticket, *ferryv1.Failure)) {
	a.advance(now, let, refuse)
	waiting := len(a.lines.due)
	for len(a.lines.due) > 0 && now.After(a.lines.due[0].until) {
		w := a.lines.due[0]
		stands := func(l *callLine) bool { return a.standsStill(l.way(), now) }
		if !now.After(w.end) && !slices.ContainsFunc(w.lines, stands) {
			a.lookAgain(w, now)
			heap.Fix(&a.lines.due, 0)
			continue
		}
		full, at := a.obstacle(w, w.lines[0], now)
		refusal := cmp.Or(a.unheard.refusal(&w.op, now.Sub(w.since), now),
			a.backedUp(cmp.Or(full, &at.peer.remoteFlow), at.peer, at.callee))
		a.leave(w)
		refuse(&w.ticket, refusal)
	}
	if len(a.lines.due) < waiting {
		a.advance(now, let, refuse)
	}
	a.lines.unasked.first()
}

// send lets a call go from wherever it stands.
func (a *admission) send(w *waiter, now time.Time, let letting) {
	op := a.leave(w)
	a.route(&op, &w.ticket)
	a.enter(&w.ticket, now)
	let(&op, w.ticket)
}

// advance ends only when no line can move.
func (a *admission) advance(now time.Time, let letting, refuse func(*ticket, *ferryv1.Failure)) {
	// A line that moves goes to the back. The others keep their order, ahead of it.
	var standing []*callLine
	for len(a.lines.ring) > 0 {
		l := a.lines.next()
		w := l.calls.first()
		if w == nil {
			delete(a.lines.byPair, l.linePair)
			continue
		}
		switch goes, refusal := a.decide(l, now); {
		case goes:
			a.send(w, now, let)
		case refusal != nil:
			a.leave(w)
			refuse(&w.ticket, refusal)
		default:
			l.stands, standing = true, append(standing, l)
			continue
		}
		for _, moved := range w.lines {
			if moved == l || moved.stands {
				a.lines.await(moved)
			}
		}
	}
	for _, l := range standing {
		if len(l.calls) > 2*l.size {
			l.tidy()
		}
		if l.stands {
			a.lines.await(l)
		}
	}
}

// obstacle returns a line of the call whose head has no room, and the flow that lacks it. It tries one line first, and
// returns that with nil if all have room.
func (a *admission) obstacle(w *waiter, first *callLine, now time.Time) (*remoteFlow, *callLine) {
	lacking := func(l *callLine) *remoteFlow {
		if a.unheard.has(l.callee.Ledger) {
			return &l.peer.remoteFlow
		}
		return l.lacksRoom(l.calls.first().request(a.atHome(), now), now)
	}
	if full := lacking(first); full != nil {
		return full, first
	}
	for _, l := range w.lines {
		if l == first {
			continue
		}
		if full := lacking(l); full != nil {
			return full, l
		}
	}
	return nil, first
}

// decide says whether the first call of a line goes, is refused, or waits on.
func (a *admission) decide(l *callLine, now time.Time) (goes bool, refusal *ferryv1.Failure) {
	w := l.calls.first()
	if refusal = a.unheard.refusal(&w.op, now.Sub(w.since), now); refusal != nil {
		return false, refusal
	}
	switch full, at := a.obstacle(w, l, now); {
	case full == nil:
		// If it is behind a deal in another line, that one will go or give way.
		return !slices.ContainsFunc(w.lines, func(other *callLine) bool { return other.calls.first() != w }), nil
	case at == l:
		l.held = time.Time{}
		return a.mayScout(l, full, now), nil
	case l.held.IsZero():
		l.held = now
	case len(l.kinds) > 1 && now.Sub(l.held) > a.limits.tolerated():
		// A deal gives way to the calls behind it, so that one leg's trouble does not spread to the others' pairs.
		return false, a.backedUp(full, at.peer, at.callee)
	}
	return false, nil
}
