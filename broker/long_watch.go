package broker

import (
	"cmp"
	"math"
	"slices"

	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// lookReads bounds the pairs and calls that one look reads.
	lookReads = 1 << 15
	// mostOverdue is how many pairs are listed for a peer.
	mostOverdue = 5
)

// LongWatch tells operators how a source's long calls stand. No list of those is stored, so it sweeps through each
// pair's calls from the newest, and a look that runs out of reads leaves its place to the next. Every look also reads
// each pair's first pending call, which the sweep comes to last. No block depends on it.
// The zero value has seen nothing, and it is for one goroutine.
type LongWatch struct {
	// The sweep has passed so many pairs. On the next, it has yet to read the calls up to index, among which so many
	// are pending.
	pairs, index, pending uint64
	// These are by peer: what this sweep has found so far, and what the last one did.
	found, last map[string]*longCalls
	// These are when the two began.
	beganMs, lastBeganMs int64
}

type longCalls struct {
	inOrder uint64
	// cancelled says that some call is still pending after its cancel.
	cancelled bool
	// overdue has the call with the earliest deadline of each pair, earliest first.
	overdue []overdueCall
}

type overdueCall struct {
	pair       route.Pair
	index      uint64
	deadlineMs int64
}

// Look describes each route that has open long calls. nowMs is by the clock that sets the ledger's deadlines.
func (w *LongWatch) Look(v *View, nowMs int64) (routes []*tallyv1.LongRoute) {
	var open []*peerRoutes
	for _, peer := range v.settings.Peers {
		if r := v.routesWith(peer.Name); v.longTally(r.id).open > 0 {
			open = append(open, r)
		}
	}
	if len(open) == 0 {
		*w = LongWatch{}
		return nil
	}
	w.sweep(v, nowMs)
	firsts := overdueFirsts(v, nowMs)
	for _, r := range open {
		routes = append(routes, w.describe(v, r, firsts[r.peer.Name], nowMs))
	}
	return routes
}

// overdueFirsts lists, by peer, the overdue calls among those that the pairs' tallies name as their first.
func overdueFirsts(v *View, nowMs int64) map[string][]overdueCall {
	overdue := map[string][]overdueCall{}
	for number := range min(v.memory().pairs, lookReads) {
		p := v.pairByID(v.reader.Get(v.keys.numbered(tagPairNumber, nil, number+1)))
		if v.longTally(p.calleeID()).open == 0 {
			continue
		}
		first, peer := v.longTally(p.longID()).first, p.routes.peer.Name
		if c, kept := v.pendingCall(p, first); kept && c.isOverdue(nowMs) {
			overdue[peer] = earliest(append(overdue[peer], overdueCall{p.name, first, c.call.deadlineMs}))
		}
	}
	return overdue
}

// isOverdue is false for a leg, since the source keeps a deal's deadline itself.
func (c *pendingCall) isOverdue(nowMs int64) bool {
	return c.reason == contract.Pending && !c.call.leg && c.call.deadlineMs < nowMs
}

func (w *LongWatch) sweep(v *View, nowMs int64) {
	if w.found == nil {
		w.found, w.beganMs = map[string]*longCalls{}, nowMs
	}
	for reads := 0; w.pairs < v.memory().pairs; w.pairs++ {
		if reads++; reads > lookReads {
			return
		}
		p := v.pairByID(v.reader.Get(v.keys.numbered(tagPairNumber, nil, w.pairs+1)))
		if v.longTally(p.calleeID()).open == 0 {
			w.index = 0
			continue
		}
		tally := v.longTally(p.longID())
		if w.index == 0 {
			w.index, w.pending = p.outbound, tally.pending
		}
		for ; w.index > p.done || min(w.pending, tally.pending) > 0 && w.index >= max(1, tally.first); w.index-- {
			if reads++; reads > lookReads {
				return
			}
			w.read(v, p, nowMs)
		}
		w.index = 0
	}
	*w = LongWatch{last: w.found, lastBeganMs: w.beganMs}
}

func (w *LongWatch) read(v *View, p *pair, nowMs int64) {
	peer := p.routes.peer.Name
	if w.found[peer] == nil {
		w.found[peer] = new(longCalls)
	}
	found := w.found[peer]
	c, kept := v.pendingCall(p, w.index)
	if w.index > p.done {
		if record := decodeCall(v.storedCall(p, w.index)); kept || record.long && !v.hasOvertaken(p, w.index, record) {
			found.inOrder++
		}
	}
	if !kept || c.reason != contract.Pending || c.call.leg && v.deal(c.deal).ended {
		return
	}
	found.cancelled = found.cancelled || c.call.cancelSent
	if w.pending -= min(1, w.pending); c.isOverdue(nowMs) {
		found.overdue = earliest(append(found.overdue, overdueCall{p.name, w.index, c.call.deadlineMs}))
	}
}

// earliest keeps one call of each pair, and of those the ones that have been due for longest.
func earliest(calls []overdueCall) []overdueCall {
	slices.SortFunc(calls, func(a, b overdueCall) int {
		return cmp.Or(cmp.Compare(a.deadlineMs, b.deadlineMs), cmp.Compare(a.index, b.index))
	})
	var kept []overdueCall
	for _, call := range calls {
		listed := slices.ContainsFunc(kept, func(other overdueCall) bool { return other.pair == call.pair })
		if !listed && len(kept) < mostOverdue {
			kept = append(kept, call)
		}
	}
	return kept
}

// describe reads again each call that it lists, since an earlier look may have found it.
func (w *LongWatch) describe(v *View, r *peerRoutes, overdue []overdueCall, nowMs int64) *tallyv1.LongRoute {
	peer := r.peer.Name
	shown := &tallyv1.LongRoute{Peer: peer, UnreadMs: math.MaxInt64}
	if w.last != nil {
		shown.UnreadMs = max(0, nowMs-w.lastBeganMs)
	}
	for _, sweep := range []map[string]*longCalls{w.found, w.last} {
		if found := sweep[peer]; found != nil {
			shown.InOrder, overdue = found.inOrder, append(overdue, found.overdue...)
			shown.Cancelling = shown.Cancelling || found.cancelled
		}
	}
	// No ack is owed for a cancel that has crossed its call's verdict.
	shown.Cancelling = shown.Cancelling && v.Owed(peer).Pressing > 0
	for _, call := range earliest(slices.DeleteFunc(overdue, func(call overdueCall) bool {
		c, _ := v.pendingCall(v.pair(r, true, call.pair), call.index)
		return c.reason != contract.Pending
	})) {
		shown.Overdue = append(shown.Overdue, &tallyv1.Unanswered{
			Peer: peer, From: call.pair.From, To: call.pair.To, Lane: uint32(call.pair.Lane), Index: call.index,
			Calls: 1, WaitedMs: nowMs - call.deadlineMs,
		})
	}
	return shown
}
