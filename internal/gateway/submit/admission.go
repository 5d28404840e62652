package submit

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// Usage is what a token or a service holds of the limits. Only its Submitter touches it.
type Usage struct {
	// Token is set in a token's usage, before its first operation.
	Token txn.TokenID
	tally
	// finishing is the part that is not new calls. Votes, cancels and withdrawals finish work that ledgers have, so
	// they have the limits to themselves, and no overload refuses them.
	finishing tally
	// inLine is the part that waits for room at a peer. It may stay for an outage, so it keeps out no call that can go.
	inLine tally
}

type tally struct{ calls, bytes int }

func (t tally) less(part tally) tally { return tally{t.calls - part.calls, t.bytes - part.bytes} }

// add counts an operation in, or with a sign of -1 out.
func (u *Usage) add(t *ticket, sign int) {
	u.tally = tally{u.calls + sign, u.bytes + sign*t.size}
	if t.peer == nil {
		u.finishing = tally{u.finishing.calls + sign, u.finishing.bytes + sign*t.size}
	}
}

// like is the part that an operation competes with.
func (u *Usage) like(t *ticket, waits bool) tally {
	switch {
	case t.peer == nil:
		return u.finishing
	case waits:
		return u.less(u.finishing)
	default:
		return u.less(u.finishing).less(u.inLine)
	}
}

// ticket is what is remembered of an admitted operation until its block.
type ticket struct {
	box      *Mailbox
	position uint64
	service  *Usage
	held     *heldCall
	// A deal has the way of its first leg, and those of the later ones.
	way
	later []way
	// size is its most bytes in a batch, and weight what it counts for in the window.
	size, weight int
	// entered says that its flows count it, which they do not while it is in line.
	entered bool
	// scout is set if it has gone as one.
	scout *scout
	// tied is its entry's.
	tied bool
	// loose is the place of a call that has a key, and that no resend can join.
	loose uint64
}

// A way is the flows that a call or a leg passes beyond its own ledger.
type way struct {
	// peer is nil unless the operation is a call, and callee unless that has a flow of its own.
	peer   *peerFlow
	callee *remoteFlow
}

// flows may include nil.
func (w way) flows() [2]*remoteFlow { return [...]*remoteFlow{w.callee, &w.peer.remoteFlow} }

// ways yields one for each of a call's pairs.
func (t *ticket) ways(yield func(way) bool) {
	if t.peer != nil && yield(t.way) {
		slices.Values(t.later)(yield)
	}
}

// admission alone decides whether the gateway takes an operation.
type admission struct {
	limits Limits
	// outage is the refusal to give while the ledger cannot be reached.
	outage  *ferryv1.Failure
	unheard unheard
	// held counts operations from admission until their block, and services does so for each.
	held     Usage
	services map[string]*Usage
	resends  resends
	// loose counts the other calls that are held, by their places.
	loose map[uint64]int
	// ledger is the flow of the held operations that are in no line, and peers has that of the calls to each peer.
	ledger flow
	peers  map[string]*peerFlow
	lines  lines
	scouts scouts
	// refusals spares a flood the making of one for each call. It lasts for a block.
	refusals map[*flow]*ferryv1.Failure
	full     *ferryv1.Failure
}

func newAdmission(limits Limits) admission {
	return admission{
		limits: limits, resends: resends{}, services: map[string]*Usage{}, peers: map[string]*peerFlow{},
		refusals: map[*flow]*ferryv1.Failure{}, loose: map[uint64]int{}, scouts: scouts{},
		lines: lines{byEnd: map[lineEnds][]*callLine{}, byPair: map[linePair]*callLine{}},
		full: cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, limits.Interval, fmt.Sprintf(
			"the service has used its share of the %d calls and %d bytes that the gateway holds until their block",
			limits.Calls, limits.Bytes)),
	}
}

// entryOf returns a map's entry, which it makes if need be. The name may be part of a large request.
func entryOf[T any](entries map[string]*T, name string) *T {
	entry := entries[name]
	if entry == nil {
		entry = new(T)
		entries[strings.Clone(name)] = entry
	}
	return entry
}

// ticketFor describes an operation that is not admitted yet.
func (a *admission) ticketFor(op *txn.Op, box *Mailbox, position uint64) ticket {
	a.forgetIdle()
	size := op.MaxSize()
	t := ticket{
		box: box, position: position, service: entryOf(a.services, op.Service),
		size: size, weight: max(size, a.limits.stepBytes()),
	}
	a.route(op, &t)
	return t
}

// route finds a call's ways as they are now.
func (a *admission) route(op *txn.Op, t *ticket) {
	t.way, t.later = way{}, nil
	for to := range op.Callees {
		if t.peer == nil {
			t.way = a.wayTo(to)
		} else {
			t.later = append(t.later, a.wayTo(to))
		}
	}
}

func (a *admission) wayTo(to contract.Address) way {
	peer := entryOf(a.peers, to.Ledger)
	return way{peer, peer.callees[to.Service]}
}

// admit returns a refusal, or else the ticket is owed a release. It copies the payload of a call that it takes. One
// that waits for room is kept until its turn.
func (a *admission) admit(
	op *txn.Op, t *ticket, maxOpBytes int, now time.Time,
) (waits bool, refusal *ferryv1.Failure) {
	switch doubted := a.unheard.refusal(op, 0, now); {
	case a.outage != nil:
		return false, a.outage
	case doubted != nil:
		return false, doubted
	case t.size > maxOpBytes:
		failure := cause.Invalid("%d bytes is more than a transaction of this ledger holds", t.size)
		failure.TooLarge = true
		return false, failure
	case !a.hasShare(t, false, tally{}):
		a.ledger.spilled++
		return false, a.full
	case t.peer != nil:
		waits = a.mustWait(op, t, now) || a.unheard.calleeOf(op) != ""
		if refusal := a.backpressure(op, t, waits, now); refusal != nil {
			return false, refusal
		}
		op.Body, op.Terms = bytes.Clone(op.Body), bytes.Clone(op.Terms)
	}
	for _, u := range [...]*Usage{t.service, t.box.token, &a.held} {
		u.add(t, 1)
	}
	if a.hold(op, t); waits {
		a.line(op, t, now)
	} else {
		a.enter(t, now)
	}
	return waits, nil
}

// enter counts an operation into its flows.
func (a *admission) enter(t *ticket, now time.Time) {
	t.entered = true
	a.ledger.enter(1, now)
	for w := range t.ways {
		w.peer.begin(t.size, now)
		w.callee.begin(t.size, now)
	}
}

// atHome is by how much the ledger's own blocks have lately delayed a call and its receipt. A pause delays only one.
func (a *admission) atHome() time.Duration {
	return 2 * max(0, min(a.ledger.took, a.ledger.tookBefore)-a.limits.saving()-shortWait)
}

// lags reports whether any of a call's peers does.
func (a *admission) lags(t *ticket, now time.Time) bool {
	limit := a.ledger.limit(now)
	for w := range t.ways {
		if limit > 0 && w.peer.lags(limit/2, a.limits) {
			return true
		}
	}
	return false
}

// backpressure returns the refusal of an overload that a call would add to, if there is one.
func (a *admission) backpressure(op *txn.Op, t *ticket, waits bool, now time.Time) (refusal *ferryv1.Failure) {
	if limit := a.ledger.refuses(t.service, a.ledger.open, a.ledger.open, a.lags(t, now), now); limit > 0 {
		return a.overloaded(limit)
	}
	for to := range op.Callees {
		w := a.wayTo(to)
		for _, f := range w.flows() {
			if f == nil {
				continue
			}
			f.noteTimeout(timeoutOf(op), now)
			if waits && (f.refuses(t.service, f.open+f.inLine, f.inLine+f.beyond(), false, now) > 0 ||
				t.tied && a.standsStill(w, now)) {
				return a.backedUp(f, w.peer, to)
			}
		}
		// One peer's lines count twice, so that they leave the service room to wait for its other peers.
		if waits && !a.hasShare(t, true, tally{w.peer.inLine, w.peer.bytesInLine}) {
			full := cmp.Or(w.lacksRoom(request{timeout: timeoutOf(op)}, now), &w.peer.remoteFlow)
			full.spilled++
			return a.backedUp(full, w.peer, to)
		}
	}
	return nil
}

// forgetIdle bounds the entries that are kept to spare an allocation for most calls, whatever names apps send.
func (a *admission) forgetIdle() {
	if len(a.services)+len(a.peers) > 2*a.held.calls+maxIdleNames {
		maps.DeleteFunc(a.services, func(_ string, u *Usage) bool { return u.calls == 0 })
		maps.DeleteFunc(a.peers, func(_ string, p *peerFlow) bool {
			return p.unsaved+p.inLine == 0 && p.heard.IsZero()
		})
	}
}

// hasShare lets a service hold no more than is free. One that floods gets half, two get a third each, and
// there is always room for a service that holds little.
// A token of many services meets a bound of its own first, so that other tokens have room too.
func (a *admission) hasShare(t *ticket, waits bool, extra tally) bool {
	left := func(free, token int) int { return min(free, (tokenParts-1)*free-token) }
	service, token, all := t.service.like(t, waits), t.box.token.like(t, waits), a.held.like(t, waits)
	return service.calls+extra.calls+1 <= left(a.limits.Calls-all.calls, token.calls) &&
		service.bytes+extra.bytes+t.size <= left(a.limits.Bytes-all.bytes, token.bytes)
}

// overloaded explains the limit of the ledger's own flow.
func (a *admission) overloaded(limit int) *ferryv1.Failure {
	f := &a.ledger
	if a.refusals[f] == nil {
		a.refusals[f] = cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, f.retryAfter(f.open-limit, a.limits),
			fmt.Sprintf("the ledger is overloaded: the limit is %d calls until their block", limit))
	}
	return a.refusals[f]
}

// backedUp explains that the flow to a callee, or to all of its peer, has no room.
func (a *admission) backedUp(f *remoteFlow, peer *peerFlow, to contract.Address) *ferryv1.Failure {
	if a.refusals[&f.flow] == nil {
		name := to.Ledger
		if f != &peer.remoteFlow {
			name += "/" + to.Service
		}
		a.refusals[&f.flow] = cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, f.retryAfter(f.inLine-f.most, a.limits),
			fmt.Sprintf("%s is answering more slowly than it is called: the limit is %d calls on their way",
				name, max(f.open, leastLimit)))
	}
	return a.refusals[&f.flow]
}

// release frees an answered operation's room.
func (a *admission) release(t *ticket, r *Reply) {
	for _, u := range [...]*Usage{t.service, t.box.token, &a.held} {
		u.add(t, -1)
	}
	a.unhold(t, r)
	a.scouts.answer(t.scout, r)
	if !t.entered {
		return
	}
	a.ledger.open--
	for w := range t.ways {
		w.peer.answer(r.Code == event.Saved)
		w.callee.answer(r.Code == event.Saved)
	}
}

// observe learns from a block, which gives this reading of the ledger's own flow.
func (a *admission) observe(block *ledgerv1.Block, own reading, now time.Time) error {
	clear(a.refusals)
	a.scouts.lapse(now)
	if f := &a.ledger; own.passed > 0 && f.read(own, now) {
		waiting := f.last.waiting
		l := load{calls: f.open, waiting: waiting, underway: f.open - waiting, queued: waiting > 0, proof: ledgerBurst}
		f.judge(&f.meter, l, now, a.limits)
	}
	var granting []*peerFlow
	for notice, err := range event.Notices(block.Notices) {
		if err != nil {
			return fmt.Errorf("notices of block %d: %w", block.Height, err)
		}
		if peer, granted, ok := notice.Grant(); ok {
			p := entryOf(a.peers, peer)
			p.grant, granting = granted, append(granting, p)
		} else if notice.Kind == event.Backlog {
			entryOf(a.peers, notice.Peer).hear(notice.Queue, now, a.limits)
		}
	}
	for _, p := range granting {
		p.discount(now)
	}
	return nil
}
