package submit

import (
	"cmp"
	"container/heap"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// lines has the calls that wait for room at a peer. Each pair has a line, so its calls stay in order and wait behind no
// others. A deal stands in the line of each leg. Callers and callees take turns, and within those their lanes do.
type lines struct {
	// ring has the keys of byEnd. Between turns, every line is in both maps.
	ring   []lineEnds
	byEnd  map[lineEnds][]*callLine
	byPair map[linePair]*callLine
	due    deadlines
	// unasked has the calls about which the ledger has not been read.
	unasked waiters
}

type lineEnds struct {
	caller *Usage
	callee contract.Address
}

type linePair struct {
	lineEnds
	lane uint8
}

type callLine struct {
	linePair
	peer *peerFlow
	// long has those of its calls that have long timeouts.
	calls, long waiters
	// size counts the calls that are not gone, and kinds those of each kind.
	size  int
	kinds map[uint64]int
	// held is since when it has had room, and waited only for the other legs of deals.
	held time.Time
	// stands says that it is out of the turn in progress, until one of its calls leaves by another line.
	stands bool
}

type waiter struct {
	op txn.Op
	ticket
	// It is next looked at when until has passed, and refused then if end has too.
	since, until, end time.Time
	lines             []*callLine
	// place is its index in the deadlines.
	place int
	// kind is the same for calls that have the same callees.
	kind uint64
	gone bool
}

// pairsOf returns the pair of a call, or that of each leg.
func pairsOf(op *txn.Op, caller *Usage) []linePair {
	if !op.Deal {
		return []linePair{{lineEnds{caller, op.Peer}, op.Lane}}
	}
	legs, _ := txn.DecodeLegs(op.Body)
	pairs := make([]linePair, len(legs))
	for i, leg := range legs {
		pairs[i] = linePair{lineEnds{caller, leg.To}, leg.Lane}
	}
	return pairs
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

// tidy forgets the calls that are gone.
func (l *callLine) tidy() {
	isGone := func(w *waiter) bool { return w.gone }
	l.calls, l.long = slices.DeleteFunc(l.calls, isGone), slices.DeleteFunc(l.long, isGone)
}

func (l *callLine) way() way { return way{l.peer, l.peer.callees[l.callee.Service]} }

// count counts a call into the line and its flows, or with a sign of -1 out.
func (l *callLine) count(w *waiter, sign int) {
	l.size += sign
	if l.kinds[w.kind] += sign; l.kinds[w.kind] == 0 {
		delete(l.kinds, w.kind)
	}
	p, service := l.peer, l.callee.Service
	p.inLine, p.bytesInLine = p.inLine+sign, p.bytesInLine+sign*w.size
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

// count counts a call in as waiting, or with a sign of -1 out.
func (a *admission) count(w *waiter, sign int) {
	for _, l := range w.lines {
		l.count(w, sign)
	}
	for _, u := range [...]*Usage{w.service, w.box.token, &a.held} {
		u.inLine = tally{u.inLine.calls + sign, u.inLine.bytes + sign*w.size}
	}
}

// leave takes a call out of its lines, which may keep the waiter for a while, but not its payload.
func (a *admission) leave(w *waiter) (op txn.Op) {
	heap.Remove(&a.lines.due, w.place)
	a.count(w, -1)
	op, w.op, w.gone = w.op, op, true
	return op
}

func timeoutOf(op *txn.Op) time.Duration { return cmp.Or(op.Timeout, txn.DefaultTimeout) }

// mustWait reports whether a new call finds a line on one of its pairs, or no room.
func (a *admission) mustWait(op *txn.Op, t *ticket, now time.Time) bool {
	call := request{timeout: timeoutOf(op), atHome: a.atHome()}
	for w := range t.ways {
		if w.lacksRoom(call, now) != nil {
			return true
		}
	}
	if len(a.lines.ring) > 0 {
		for _, pair := range pairsOf(op, t.service) {
			if a.lines.byPair[pair] != nil {
				return true
			}
		}
	}
	return false
}

// lacksRoom returns the flow that does, or nil.
func (w way) lacksRoom(call request, now time.Time) *remoteFlow {
	if now.Before(w.peer.closedUntil) {
		return nil
	}
	for _, f := range w.flows() {
		if !f.hasRoom(call, now) {
			return f
		}
	}
	return nil
}

// line puts an admitted call at the end of its lines.
func (a *admission) line(op *txn.Op, t *ticket, now time.Time) {
	patience := a.limits.longWait()
	if a.unheard.calleeOf(op) != "" {
		patience = unheardPatience
	}
	// Its documents were vouched for as it came, and the app's next attempt has that done again.
	if patience = max(timeoutOf(op), patience); op.Attachments != nil {
		patience = min(patience, limit.Vouching/2)
	}
	w := &waiter{op: *op, ticket: *t, since: now, end: now.Add(patience)}
	a.lookAgain(w, now)
	pairs := pairsOf(op, t.service)
	for _, pair := range pairs {
		w.kind += maphash.Comparable(hashSeed, pair.callee)
	}
	for _, pair := range pairs {
		l := a.lines.byPair[pair]
		if l == nil {
			to := &pair.callee
			to.Ledger, to.Service = strings.Clone(to.Ledger), strings.Clone(to.Service)
			l = &callLine{linePair: pair, peer: a.peers[to.Ledger], kinds: map[uint64]int{}}
			a.lines.byPair[pair] = l
			a.lines.await(l)
		}
		l.calls, w.lines = append(l.calls, w), append(w.lines, l)
		if timeoutOf(op) >= longTimeout {
			l.long = append(l.long, w)
		}
	}
	heap.Push(&a.lines.due, w)
	a.lines.unasked = append(a.lines.unasked, w)
	a.count(w, 1)
}

// lookAgain says when a call may next be refused for its wait.
func (a *admission) lookAgain(w *waiter, now time.Time) {
	if w.until = now.Add(a.limits.tolerated()); !w.tied || w.until.After(w.end) {
		w.until = w.end
	}
}

// standsStill reports whether a flow of the way has had calls open for a long wait, and passed none.
func (a *admission) standsStill(w way, now time.Time) bool {
	for _, f := range w.flows() {
		if f != nil && min(f.ages.age(now), now.Sub(f.moved)) > a.limits.longWait() {
			return now.After(w.peer.closedUntil)
		}
	}
	return false
}

// FirstLine returns the first of the entries' peers for which calls wait in line, or "".
func (s *Submitter) FirstLine(entries []Entry) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(entries) && len(s.admission.lines.ring) > 0; i++ {
		for to := range entries[i].Callees {
			if p := s.admission.peers[to.Ledger]; p != nil && p.inLine > 0 {
				return to.Ledger
			}
		}
	}
	return ""
}
