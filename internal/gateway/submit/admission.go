package submit

import (
	"fmt"
	"maps"
	"strings"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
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
	// peer is nil unless it is a call, and callee unless that has a flow of its own.
	peer   *peerFlow
	callee *remoteFlow
	// size is its most bytes in a batch, and weight what it counts for in the window.
	size, weight int
}

// admission alone decides whether the gateway takes an operation.
type admission struct {
	limits Limits
	// outage is the refusal to give while the ledger cannot be reached.
	outage *ferryv1.Failure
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
	if op.Kind == txn.Send {
		t.peer = entryOf(a.peers, op.Peer.Ledger)
		t.callee = t.peer.callees[op.Peer.Service]
	}
	return t
}

// admit returns a refusal, or else the ticket is owed a release.
func (a *admission) admit(op *txn.Op, t *ticket, maxOpBytes int, now time.Time) *ferryv1.Failure {
	switch {
	case a.outage != nil:
		return a.outage
	case t.size > maxOpBytes:
		return cause.Invalid("%d bytes is more than a transaction of this ledger holds", t.size)
	case !a.hasRoom(t):
		a.ledger.spill()
		return a.full
	case t.peer != nil && a.ledger.refuses(t.service, t.peer.lags(a.ledger.limit(now)/2, a.limits), now):
		return a.refusal(&a.ledger)
	case t.peer != nil && t.peer.refuses(t.service, false, now):
		return a.refusal(&t.peer.flow, op.Peer.Ledger)
	case t.callee != nil && t.callee.refuses(t.service, false, now):
		return a.refusal(&t.callee.flow, op.Peer.Ledger, op.Peer.Service)
	}
	for _, u := range [...]*Usage{t.service, t.box.token, &a.held} {
		u.add(t, 1)
	}
	a.ledger.open++
	t.held = a.resends.hold(op, t)
	if t.peer != nil {
		t.peer.enter(1)
		t.callee.enter(1)
	}
	return nil
}

// forgetIdle bounds the entries that are kept to spare an allocation for most calls, whatever names apps send.
func (a *admission) forgetIdle() {
	if len(a.services)+len(a.peers) > 2*a.held.calls+maxIdleNames {
		maps.DeleteFunc(a.services, func(_ string, u *Usage) bool { return u.calls == 0 })
		maps.DeleteFunc(a.peers, func(_ string, p *peerFlow) bool { return p.unsaved == 0 && p.jam == nil })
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
func (a *admission) refusal(f *flow, names ...string) *ferryv1.Failure {
	switch {
	case a.refusals[f] != nil:
	case len(names) == 0:
		a.refusals[f] = cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, a.limits.Interval, fmt.Sprintf(
			"the ledger is overloaded: the limit is %d calls until their block", f.jam.limit))
	default:
		a.refusals[f] = cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, a.limits.Interval, fmt.Sprintf(
			"%s is answering more slowly than it is called: the limit is %d calls on their way",
			strings.Join(names, "/"), f.jam.limit))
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
	if t.peer != nil {
		t.peer.answer(r.Code == event.Saved)
		t.callee.answer(r.Code == event.Saved)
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
		if notice.Kind == event.Backlog {
			entryOf(a.peers, notice.Peer).hear(notice.Queue, now, a.limits)
		}
	}
	return nil
}
