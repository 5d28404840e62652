package broker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// maxInboxBytes bounds one answer.
const maxInboxBytes = 4 << 20

// find returns this ledger's end of a pair.
func (v *View) find(named *ferryv1.Pair) (*pair, error) {
	own := v.broker.config.Ledger
	fromLedger, from, _ := strings.Cut(named.GetFrom(), "/")
	toLedger, to, _ := strings.Cut(named.GetTo(), "/")
	if !route.ValidName(from) || !route.ValidName(to) || named.GetLane() > math.MaxUint8 {
		return nil, fmt.Errorf("%.140q to %.140q, lane %d, is not a pair of ledger/service names on a lane up to 255",
			named.GetFrom(), named.GetTo(), named.GetLane())
	}
	source, peer := fromLedger == own, fromLedger
	if source {
		peer = toLedger
	}
	r := v.routesWith(peer)
	if r == nil || !source && toLedger != own {
		return nil, fmt.Errorf("%.80q to %.80q is not a route between %s and one of its peers", fromLedger,
			toLedger, own)
	}
	return v.pair(r, source, route.Pair{From: from, To: to, Lane: uint8(named.GetLane())}), nil
}

func (v *View) pairName(p *pair) *ferryv1.Pair { return namedPair(v.addresses(p)) }

// LookupKey returns the status of the call that a service sent under a key.
//
// A settled call's status, here and from LookupIndex, may have no verdict and little beside its place and
// its block. Package recall completes that, and searches for the call of a forgotten key.
func (v *View) LookupKey(service, key string) *ferryv1.CallStatus {
	known := v.keyed(new(idOf(service, key)), service, key)
	if known.barred && known.barredHeight == 0 {
		invoked := v.invocation(service, key)
		known.savedHeight, known.forgotten = invoked.savedHeight, invoked.forgotten
	}
	switch {
	case known.forgotten:
		return &ferryv1.CallStatus{Stage: ferryv1.Stage_STAGE_FORGOTTEN, Key: key}
	case known.barred:
		return &ferryv1.CallStatus{
			Stage: ferryv1.Stage_STAGE_WITHDRAWN, Key: key, InvokedHeight: known.savedHeight,
			WithdrawnHeight: known.barredHeight,
		}
	case !known.saved():
		return &ferryv1.CallStatus{Stage: ferryv1.Stage_STAGE_NOT_FOUND, Key: key}
	default:
		return v.callStatus(v.pairOf(&known), known.index)
	}
}

// LookupIndex returns the status of a call on a pair whose source is this ledger.
func (v *View) LookupIndex(named *ferryv1.Pair, index uint64) (*ferryv1.CallStatus, error) {
	p, err := v.find(named)
	switch {
	case err != nil:
		return nil, err
	case !p.source:
		return nil, fmt.Errorf("calls are looked up on their source, and %s is this pair's destination",
			v.broker.config.Ledger)
	case index == 0 || index > p.outbound:
		return &ferryv1.CallStatus{Stage: ferryv1.Stage_STAGE_NOT_FOUND, Pair: named, Index: index}, nil
	}
	return v.callStatus(p, index), nil
}

// hasOvertaken reports whether a call that is not pending has settled before its pair came to it. A deal may even end
// before a leg's receipt has come.
func (v *View) hasOvertaken(p *pair, index uint64, record callRecord) bool {
	if !record.long || record.leg {
		return record.leg
	}
	_, settled := v.settledLate(p, index)
	return settled
}

func (v *View) callStatus(p *pair, index uint64) *ferryv1.CallStatus {
	if c, found := v.pendingCall(p, index); found {
		return v.pendingStatus(p, index, &c)
	}
	stored := v.storedCall(p, index)
	if stored == nil && index <= p.done || v.hasOvertaken(p, index, decodeCall(stored)) {
		return &ferryv1.CallStatus{
			Stage: ferryv1.Stage_STAGE_SETTLED, Pair: v.pairName(p), Index: index,
			SettledHeight: v.settledHeight(p, index),
		}
	}
	record := decodeCall(stored)
	status := v.savedStatus(p, index, &record)
	switch {
	case index > p.received:
		return status
	case index > p.done:
		receipt := v.inbox(p, index)
		status.Stage, status.Result, record.reason = ferryv1.Stage_STAGE_DECIDED, receipt.Body, receipt.Reason
	default:
		status.Stage = ferryv1.Stage_STAGE_SETTLED
	}
	SetVerdict(status, record.reason)
	return status
}

func (v *View) savedStatus(p *pair, index uint64, record *callRecord) *ferryv1.CallStatus {
	token, parent := splitOrigin(record.parent)
	u, _ := v.use(p, index)
	return &ferryv1.CallStatus{
		Attachments: u.refs.Status(), ResultAttachments: u.ofResult.Status(),
		Stage: ferryv1.Stage_STAGE_SAVED, Key: record.key, Pair: v.pairName(p), Index: index,
		SavedHeight: record.savedHeight, SavedUnixMs: record.savedMs, DeadlineUnixMs: record.deadlineMs,
		CancelSent:    record.cancelSent,
		SettledHeight: record.settledHeight, SettledUnixMs: record.settledMs, Waived: record.waived,
		Result:        record.result,
		ContentDigest: record.digest[:], Parent: event.ParentOf(v.broker.config.Ledger, parent),
		Token: token, Agreed: !record.leg && v.awaitsAgreed(p, index),
	}
}

// SetVerdict words a reason in a call's record.
func SetVerdict(status *ferryv1.CallStatus, reason contract.Reason) {
	status.Verdict, status.Reason = ferryv1.Verdict_VERDICT_ROLLED_BACK, ferryv1.Reason(reason)
	if reason == contract.Executed {
		status.Verdict = ferryv1.Verdict_VERDICT_EXECUTED
	}
}

// Pair returns this ledger's end of a pair. A pair that has had no call is all zero.
func (v *View) Pair(named *ferryv1.Pair) (*ferryv1.PairStatus, error) {
	p, err := v.find(named)
	if err != nil {
		return nil, err
	}
	return v.pairStatus(p), nil
}

func (u *usage) window(source bool, maxCalls, maxBytes uint64) *ferryv1.Window {
	window := &ferryv1.Window{Calls: u.calls + u.outcomes, Bytes: u.bytes, MaxCalls: maxCalls, MaxBytes: maxBytes}
	if source {
		window.Bytes += u.resultBytes
	}
	return window
}

func (v *View) pairStatus(p *pair) *ferryv1.PairStatus {
	if p.early != nil {
		return v.lateStatus(p)
	}
	status := &ferryv1.PairStatus{
		Pair: v.pairName(p), Source: p.source, Outbound: p.outbound, Rollback: p.rollback, Received: p.received,
		Unsealed: p.outbox.len() + p.waitlisted(), Hold: p.hold, HeldSinceUnixMs: v.heldSinceUnixMs(p),
		HoldDetail: p.holdDetail, Round: p.round,
	}
	terms := &p.routes.peer.Send
	if p.source {
		status.Withheld = p.withheld
		if status.Callback = p.done; v.longTally(p.routes.id).pending > 0 {
			status.FirstPending = v.longTally(p.longID()).first
		}
	} else {
		status.Inbound, terms = p.done, &p.routes.peer.Accept
		status.AwaitsAck, status.HandedOver, status.Renewals = p.awaitsAck(), p.handedOver(), p.custody.renewals
		if v.settings.gatewaysTimeCalls() {
			status.HandedOver, status.Renewals = v.isTimed(p), p.tries.renewals()
		}
	}
	status.Window = new(p.window()).window(p.source, terms.PairCalls, terms.PairBytes)
	return status
}

// Held returns up to limit pairs whose head cannot move, of one local service or of all, and the number of all held
// pairs. If those of all services are too many, it takes the routes in turn, and of each the longest held.
func (v *View) Held(service string, limit int) (pairs []*ferryv1.PairStatus, total uint64) {
	holding := v.readAgenda().holding
	for _, r := range holding {
		total += r.held.len()
	}
	if service == "" && total > uint64(limit) {
		return v.longestHeld(holding, limit), total
	}
	for _, r := range holding {
		for p := range v.heldIn(r, service) {
			if len(pairs) == limit {
				return pairs, total
			}
			if pairs = append(pairs, v.pairStatus(p)); service != "" && !p.source {
				pairs[len(pairs)-1].Received = v.offerable(p)
			}
		}
	}
	return pairs, total
}

// longestHeld reads every held pair. Most are a busy worker's, and wait only for the next vote.
func (v *View) longestHeld(holding []*peerRoutes, limit int) (pairs []*ferryv1.PairStatus) {
	type ranked struct {
		*pair
		turn int
	}
	var all []ranked
	for _, r := range holding {
		first := len(all)
		for p := range v.heldIn(r, "") {
			all = append(all, ranked{pair: p})
		}
		ofRoute := all[first:]
		slices.SortStableFunc(ofRoute, func(a, b ranked) int { return cmp.Compare(a.heldSinceMs, b.heldSinceMs) })
		for i := range ofRoute {
			ofRoute[i].turn = i
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Compare(a.turn, b.turn) })
	for _, p := range all[:limit] {
		pairs = append(pairs, v.pairStatus(p.pair))
	}
	return pairs
}

// Inbox returns up to limit undecided calls after an index, on a pair whose destination is this ledger.
// It shows none from a caller that the service does not allow, and none that is sure to be rolled back. Here and
// in Held for one service, a call that lacks a document counts as not received, and so do those behind it.
func (v *View) Inbox(
	named *ferryv1.Pair, after uint64, limit int,
) (*ferryv1.PairStatus, []*ferryv1.WaitingCall, error) {
	p, err := v.find(named)
	if err != nil {
		return nil, nil, err
	}
	if p.source {
		return nil, nil,
			fmt.Errorf("calls wait on their destination, and %s is this pair's source", v.broker.config.Ledger)
	}
	status := v.pairStatus(p)
	status.Received = v.offerable(p)
	var calls []*ferryv1.WaitingCall
	if !v.barred(p) {
		for size, index := 0, max(after, p.done); index < status.Received && len(calls) < limit &&
			size < maxInboxBytes; index++ {
			if call := v.inbox(p, index+1); v.offers(p, &call) {
				calls = append(calls, v.waitingCall(&call))
				size += len(call.Body)
			}
		}
	}
	return status, calls, nil
}

func (v *View) waitingCall(call *route.Message) *ferryv1.WaitingCall {
	waiting := &ferryv1.WaitingCall{
		Index: call.Index, DeadlineUnixMs: call.DeadlineMs, Payload: call.Body, Long: call.Long,
		Attachments: call.Documents().Status(),
	}
	if call.Leg {
		body, _ := route.DecodeLegBody(call.Body, v.settings.features()) // Only a sound one is offered.
		waiting.Payload, waiting.Deal = body.Payload, (&event.Deal{Manifest: body.Manifest}).Status()
	}
	return waiting
}

// Barred reports whether Inbox shows none of a pair's calls because its service does not allow the caller.
func (v *View) Barred(named *ferryv1.Pair) bool {
	p, err := v.find(named)
	return err == nil && v.barred(p)
}

func (v *View) barred(p *pair) bool {
	service := v.settings.services[p.name.To]
	return service == nil || !service.admits(p)
}

// Routes returns the routes with each peer, in the order of registration.
func (v *View) Routes() []*ferryv1.RouteStatus {
	statuses := make([]*ferryv1.RouteStatus, len(v.settings.Peers))
	for i, peer := range v.settings.Peers {
		r := v.routesWith(peer.Name)
		statuses[i] = &ferryv1.RouteStatus{
			Peer: peer.Name, Head: r.head.Segment, Acked: r.acked.Segment, Cursor: r.cursor.Segment,
			HeadLink: r.head.Link[:], CursorLink: r.cursor.Link[:],
			Outbound: r.outbound.window(true, peer.Send.RouteCalls, peer.Send.RouteBytes),
			Inbound:  r.inbound.window(false, peer.Accept.RouteCalls, peer.Accept.RouteBytes),
			Saved:    r.saved, Settled: r.settled, Decided: r.decided, Unsealed: r.unsealedMessages + r.waitlist.calls,
			Undecided: r.undecided, Answered: r.outbound.outcomes,
			ReceivedUnixMs: r.receivedMs, Frozen: whyFrozen(r.frozen), Gone: r.gone(),
		}
		if r.told.reads.Has(route.ReadsLong) {
			long := v.longTally(r.id)
			statuses[i].LongCalls, statuses[i].Pending, statuses[i].Deferred = long.open, long.pending, long.deferred
			statuses[i].Overdue, statuses[i].InDoubt = long.overdue, long.inDoubt
			statuses[i].OwesEnding = long.endedIn > r.acked.Segment || r.unsealed.answers.len() > 0
		}
		if r.acked != r.head {
			statuses[i].OldestUnackedUnixMs = v.segmentRecord(r, r.acked.Segment+1).cutMs
		}
	}
	return statuses
}
