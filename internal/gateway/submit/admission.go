package submit

import (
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
}

type tally struct{ calls, bytes int }

// add counts an operation in, or with a sign of -1 out.
func (u *Usage) add(t *ticket, sign int) {
	u.tally = tally{u.calls + sign, u.bytes + sign*t.size}
	if t.peer == nil {
		u.finishing = tally{u.finishing.calls + sign, u.finishing.bytes + sign*t.size}
	}
}

// like is the part that an operation competes with.
func (u *Usage) like(t *ticket) tally {
	if t.peer == nil {
		return u.finishing
	}
	return tally{u.calls - u.finishing.calls, u.bytes - u.finishing.bytes}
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
}

// A way is the flows that a call or a leg passes beyond its own ledger.
type way struct {
	// peer is nil unless the operation is a call, and callee unless that has a flow of its own.
	peer   *peerFlow
	callee *remoteFlow
}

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
	// ledger is the flow of the held operations, and peers has that of the calls to each other ledger.
	ledger flow
	peers  map[string]*peerFlow
	// refusals spares a flood the making of one for each call. It lasts for a block.
	refusals map[*flow]*ferryv1.Failure
	full     *ferryv1.Failure
}

func newAdmission(limits Limits) admission {
	return admission{
		limits: limits, resends: resends{}, services: map[string]*Usage{}, peers: map[string]*peerFlow{},
		refusals: map[*flow]*ferryv1.Failure{},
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
	for to := range op.Callees {
		if t.peer == nil {
			t.way = a.wayTo(to)
		} else {
			t.later = append(t.later, a.wayTo(to))
		}
	}
	return t
}

func (a *admission) wayTo(to contract.Address) way {
	peer := entryOf(a.peers, to.Ledger)
	return way{peer, peer.callees[to.Service]}
}

// admit returns a refusal, or else the ticket is owed a release.
func (a *admission) admit(op *txn.Op, t *ticket, maxOpBytes int, now time.Time) *ferryv1.Failure {
	switch doubted := a.unheard.refusal(op); {
	case a.outage != nil:
		return a.outage
	case doubted != nil:
		return doubted
	case t.size > maxOpBytes:
		failure := cause.Invalid("%d bytes is more than a transaction of this ledger holds", t.size)
		failure.TooLarge = true
		return failure
	case !a.hasRoom(t):
		a.ledger.trend.spilled++
		return a.full
	case t.peer != nil:
		if refusal := a.backpressure(op, t, now); refusal != nil {
			return refusal
		}
	}
	for _, u := range [...]*Usage{t.service, t.box.token, &a.held} {
		u.add(t, 1)
	}
	a.ledger.enter(t.size, now)
	t.held = a.resends.hold(op, t)
	for w := range t.ways {
		w.peer.enter(t.size, now)
		w.callee.enter(t.size, now)
	}
	return nil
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

// backpressure offers a call to the ledger's flow and those of all its pairs, and returns the refusal of one that has
// no credit for it. A timeout runs only from the call's block.
func (a *admission) backpressure(op *txn.Op, t *ticket, now time.Time) (refusal *ferryv1.Failure) {
	if limit := a.ledger.refuses(request{service: t.service, lags: a.lags(t, now)}, now, a.limits); limit > 0 {
		return a.refusal(&a.ledger, limit)
	}
	call := request{service: t.service, timeout: cmp.Or(op.Timeout, txn.DefaultTimeout)}
	// A receipt waits for a block about as long as a call does.
	call.atHome = 2 * a.ledger.delay(now, a.limits)
	for to := range op.Callees {
		w := a.wayTo(to)
		if limit := w.peer.refuses(call, now, a.limits); limit > 0 {
			refusal = a.refusal(&w.peer.flow, limit, to.Ledger)
		} else if w.callee == nil {
			continue
		} else if limit := w.callee.refuses(call, now, a.limits); limit > 0 {
			refusal = a.refusal(&w.callee.flow, limit, to.Ledger, to.Service)
		}
	}
	return refusal
}

// forgetIdle bounds the entries that are kept to spare an allocation for most calls, whatever names apps send.
func (a *admission) forgetIdle() {
	if len(a.services)+len(a.peers) > 2*a.held.calls+maxIdleNames {
		maps.DeleteFunc(a.services, func(_ string, u *Usage) bool { return u.calls == 0 })
		maps.DeleteFunc(a.peers, func(_ string, p *peerFlow) bool { return p.unsaved == 0 && p.heard.IsZero() })
	}
}

// hasRoom lets a service hold no more than is free. One that floods gets half, two get a third each, and
// there is always room for a service that holds little.
// A token of many services meets a bound of its own first, so that other tokens have room too.
func (a *admission) hasRoom(t *ticket) bool {
	left := func(free, token int) int { return min(free, (tokenParts-1)*free-token) }
	service, token, all := t.service.like(t), t.box.token.like(t), a.held.like(t)
	return service.calls+1 <= left(a.limits.Calls-all.calls, token.calls) &&
		service.bytes+t.size <= left(a.limits.Bytes-all.bytes, token.bytes)
}

// refusal explains the limit of a peer's flow or a callee's, or with no names that of the ledger's.
func (a *admission) refusal(f *flow, limit int, names ...string) *ferryv1.Failure {
	switch {
	case a.refusals[f] != nil:
	case len(names) == 0:
		a.refusals[f] = cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, f.retryAfter(limit, a.limits), fmt.Sprintf(
			"the ledger is overloaded: the limit is %d calls until their block", limit))
	default:
		a.refusals[f] = cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, f.retryAfter(limit, a.limits), fmt.Sprintf(
			"%s is answering more slowly than it is called: the limit is %d calls on their way",
			strings.Join(names, "/"), limit))
	}
	return a.refusals[f]
}

// release frees an answered operation's room.
func (a *admission) release(t *ticket, r *Reply) {
	for _, u := range [...]*Usage{t.service, t.box.token, &a.held} {
		u.add(t, -1)
	}
	a.ledger.open--
	a.resends.answer(t.held, *r)
	for w := range t.ways {
		w.peer.answer(r.Code == event.Saved)
		w.callee.answer(r.Code == event.Saved)
	}
}

// surplus counts the held operations that came before the ledger was known to be overloaded, and would wait too long.
func (a *admission) surplus(now time.Time) int {
	limit := a.ledger.limit(now)
	if limit == 0 {
		return 0
	}
	return a.ledger.open - limit*5/4
}

// observe learns from a block, which gives this reading of the ledger's own flow.
func (a *admission) observe(block *ledgerv1.Block, own reading, now time.Time) error {
	clear(a.refusals)
	if own.passed > 0 {
		a.ledger.read(now, own, a.limits)
	}
	for notice, err := range event.Notices(block.Notices) {
		if err != nil {
			return fmt.Errorf("notices of block %d: %w", block.Height, err)
		}
		if peer, granted, ok := notice.Grant(); ok {
			entryOf(a.peers, peer).follow(granted, now)
		} else if notice.Kind == event.Backlog {
			entryOf(a.peers, notice.Peer).hear(notice.Queue, now, a.limits)
		}
	}
	return nil
}
