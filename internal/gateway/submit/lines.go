package submit

import (
	"cmp"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/txn"
)

// lines has the calls that wait for room at a peer. There is one line for each caller and callee, so a pair's calls
// stay in order, and no callee holds up another. A deal stands in the line of each leg. The lines take turns.
type lines struct {
	ring  []*callLine
	byEnd map[lineEnds]*callLine
}

type lineEnds struct {
	caller *Usage
	callee contract.Address
}

type callLine struct {
	lineEnds
	peer *peerFlow
	// long has those of its calls that have long timeouts.
	calls, long waiters
}

type waiter struct {
	op txn.Op
	ticket
	since time.Time
	lines []*callLine
	gone  bool
}

func (w *waiter) request(atHome time.Duration, now time.Time) request {
	return request{timeoutOf(&w.op), now.Sub(w.since), atHome}
}

// waiters are in order, and may include some that are gone.
type waiters []*waiter

// first returns nil if all are gone.
func (ws *waiters) first() *waiter {
	for ; len(*ws) > 0; (*ws)[0], *ws = nil, (*ws)[1:] {
		if !(*ws)[0].gone {
			return (*ws)[0]
		}
	}
	return nil
}

// lacksRoom returns the flow that has none for the line's first call, or nil. A call with a long timeout cannot pass
// the earlier ones of its pair, so it takes them along.
func (l *callLine) lacksRoom(call request, now time.Time) *remoteFlow {
	if long := l.long.first(); long != nil && l.way().lacksRoom(long.request(call.atHome, now), now) == nil {
		return nil
	}
	return l.way().lacksRoom(call, now)
}

func (l *callLine) way() way { return way{l.peer, l.peer.callees[l.callee.Service]} }

// count counts a call of some size into the line's flows, or with a sign of -1 out.
func (l *callLine) count(size, sign int) {
	p, service := l.peer, l.callee.Service
	p.inLine, p.bytesInLine = p.inLine+sign, p.bytesInLine+sign*size
	if p.inLineFor == nil {
		p.inLineFor = map[string]int{}
	}
	p.inLineFor[service] += sign
	if callee := p.callees[service]; callee != nil {
		callee.inLine = p.inLineFor[service]
	}
	if p.inLineFor[service] == 0 {
		delete(p.inLineFor, service)
	}
}

func (w *waiter) leave() {
	w.gone = true
	for _, l := range w.lines {
		l.count(w.size, -1)
	}
}

func timeoutOf(op *txn.Op) time.Duration { return cmp.Or(op.Timeout, txn.DefaultTimeout) }

// mustWait reports whether a new call finds a line at one of its callees, or no room.
func (a *admission) mustWait(op *txn.Op, t *ticket, now time.Time) bool {
	call := request{timeout: timeoutOf(op), atHome: a.atHome()}
	for w := range t.ways {
		if w.lacksRoom(call, now) != nil {
			return true
		}
	}
	if len(a.lines.ring) > 0 {
		for to := range op.Callees {
			if a.lines.byEnd[lineEnds{t.service, to}] != nil {
				return true
			}
		}
	}
	return false
}

// lacksRoom returns the flow that does, or nil.
func (w way) lacksRoom(call request, now time.Time) *remoteFlow {
	for _, f := range w.flows() {
		if !f.hasRoom(call, now) {
			return f
		}
	}
	return nil
}

// line puts an admitted call at the end of its lines.
func (a *admission) line(op *txn.Op, t *ticket, now time.Time) {
	w := &waiter{op: *op, ticket: *t, since: now}
	for to := range op.Callees {
		l := a.lines.byEnd[lineEnds{t.service, to}]
		if l == nil {
			to = contract.Address{Ledger: strings.Clone(to.Ledger), Service: strings.Clone(to.Service)}
			l = &callLine{lineEnds: lineEnds{t.service, to}, peer: a.peers[to.Ledger]}
			a.lines.byEnd[l.lineEnds], a.lines.ring = l, append(a.lines.ring, l)
		}
		l.calls, w.lines = append(l.calls, w), append(w.lines, l)
		if l.count(t.size, 1); timeoutOf(op) >= longTimeout {
			l.long = append(l.long, w)
		}
	}
}

// turn lets the calls go that have room now, and refuses those that have waited for too long.
func (a *admission) turn(now time.Time, let func(*txn.Op, ticket), refuse func(*ticket, *ferryv1.Failure)) {
	// A line that moves goes to the back. The others keep their order, ahead of it.
	var standing []*callLine
	ring := a.lines.ring
	for ; len(ring) > 0; ring = ring[1:] {
		switch l := ring[0]; {
		case l.calls.first() == nil:
			delete(a.lines.byEnd, l.lineEnds)
		case a.advance(l.calls.first(), now, let, refuse):
			ring = append(ring, l)
		default:
			standing = append(standing, l)
		}
	}
	a.lines.ring = standing
}

// advance reports whether the first call of a line has left it.
func (a *admission) advance(
	w *waiter, now time.Time, let func(*txn.Op, ticket), refuse func(*ticket, *ferryv1.Failure),
) bool {
	call := w.request(a.atHome(), now)
	if a.unheard.calleeOf(&w.op) != "" {
		refusal := a.unheard.refusal(&w.op, call.waited, now)
		if refusal != nil {
			w.leave()
			refuse(&w.ticket, refusal)
		}
		return refusal != nil
	}
	for _, l := range w.lines {
		switch full := l.lacksRoom(call, now); {
		case call.waited > max(call.timeout, a.limits.longWait()) && (full != nil || l.calls.first() != w):
			w.leave()
			refuse(&w.ticket, a.backedUp(cmp.Or(full, &l.peer.remoteFlow), l.peer, l.callee))
			return true
		case full != nil, l.calls.first() != w:
			return false
		}
	}
	w.leave()
	a.route(&w.op, &w.ticket)
	a.enter(&w.ticket, now)
	let(&w.op, w.ticket)
	return true
}

// shedLines refuses the newest calls of the lines that have more than an equal part of an overloaded flow's limit.
// A service that has hardly called keeps its few.
func (a *admission) shedLines(now time.Time, refuse func(*ticket, *ferryv1.Failure)) {
	var overloaded []*remoteFlow
	linesOf := map[*remoteFlow][]*callLine{}
	for _, l := range a.lines.ring {
		for _, f := range l.way().flows() {
			if f == nil || f.surplus(f.inLine, now) == 0 {
				continue
			}
			if linesOf[f] = append(linesOf[f], l); len(linesOf[f]) == 1 {
				overloaded = append(overloaded, f)
			}
		}
	}
	for _, f := range overloaded {
		lines, kept := linesOf[f], f.limit(now)
		slices.SortStableFunc(lines, func(x, y *callLine) int { return len(x.calls) - len(y.calls) })
		for i, l := range lines {
			part := min(len(l.calls), max(1, kept/(len(lines)-i)))
			if f.offered[l.caller] <= rareCalls && len(l.calls) <= leastLimit {
				part = len(l.calls)
			}
			for _, w := range l.calls[part:] {
				if !w.gone {
					w.leave()
					f.spilled++
					refuse(&w.ticket, a.backedUp(f, l.peer, l.callee))
				}
			}
			l.calls, kept = slices.Clone(l.calls[:part]), kept-part
		}
	}
}
