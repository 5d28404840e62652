package broker

import (
	"cmp"
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A destination tells each source how many of its calls wait for a turn (R8). The source adds those that it has yet to
// seal, and its block shows the sum to its gateways, which alone decide what is too many. So a peer that lies here
// only gets calls to itself refused. See journal/stated-backlogs.md.

const (
	// leastReported keeps a route that has only a few calls from costing a notice.
	leastReported = 4
	// A worker's pair is stuck once its head has waited for so long, and for so many times what is usual.
	leastStuckMs, stuckTimes = 2000, 4
)

// backlogs is one block's account of them.
type backlogs struct {
	// putOff are the ready pairs whose services have had their time, or that rest.
	putOff  []*pair
	heard   map[*peerRoutes]*heardQueues
	granted map[*peerRoutes]route.Grant
}

// heardQueues is the last that a peer said of each queue, with the receipts from it. The route's is first.
type heardQueues []heardQueue

type heardQueue struct {
	route.Queue
	// receipts counts all of them, and spent those of calls that expired or stalled, which show no pace.
	receipts, spent uint64
	// deferred says that one of the route's receipts makes no outcome, by which gateways could count its call out.
	deferred bool
}

func (q *heardQueue) count(spent bool) {
	if q.receipts++; spent {
		q.spent++
	}
}

// statedQueues is what one delivery says. inSegment counts those of the segment in hand.
type statedQueues struct {
	all       []route.Queue
	inSegment int
}

func (r *peerRoutes) statesBacklogs() bool { return r.told.reads.Has(route.ReadsBacklog) }

// stateBacklog adds to segments that are cut anyway. Those that leave no call undecided say nothing.
func (b *Block) stateBacklog(r *peerRoutes) {
	d, behind := b.draftOf(r), slices.Contains(b.env.PassedOver, r.peer.Name)
	if !r.statesBacklogs() || len(d.segments) == 0 || r.undecided == 0 && !behind {
		return
	}
	aside, callees := b.setAside(r)
	whole := route.Queue{Aside: r.undecided, Behind: behind}
	if b.full() && r.ready.len() > 0 {
		whole.Waiting, whole.Aside = r.undecided-aside, aside
	}
	for _, q := range append(callees, whole) {
		d.add(&outgoing{message: route.Message{Kind: route.Backlog, Body: q.Encode()}})
	}
}

// setAside counts the undecided calls that more room in the block would not have moved, and lists their callees,
// first those with the most waiting for time. It goes by the pairs that the block has tried, and reads no other.
func (b *Block) setAside(r *peerRoutes) (aside uint64, callees []route.Queue) {
	aside = r.held.queue.len()
	waiting, atWorkers := map[string]uint64{}, map[string][]*pair{}
	for p, left := r.held.first, r.held.chained; left > 0; p, left = p.next, left-1 {
		if p.source {
			continue
		}
		switch aside += p.received - p.done; {
		case p.hold != ferryv1.Hold_HOLD_WORKER:
		// A crowded block may have had no room for the worker's votes.
		case b.isSwamped(b.worker(p.name.To)), b.isCrowded():
			waiting[p.name.To] += p.received - p.done
		default:
			atWorkers[p.name.To] = append(atWorkers[p.name.To], p)
		}
	}
	for _, p := range b.backlogs.putOff {
		if p.routes != r || p.source {
			continue
		}
		// A pair that rests waits for no time of its callee's, so it is like one that is not ready.
		if aside += p.received - p.done; !b.restsHead(p) {
			waiting[p.name.To] += p.received - p.done
		}
	}
	for callee, calls := range waiting {
		callees = append(callees, route.Queue{Callee: callee, Waiting: calls})
	}
	for callee, pairs := range atWorkers {
		if waiting[callee] == 0 {
			callees = append(callees, route.Queue{Callee: callee, Aside: b.stuckAmong(pairs)})
		}
	}
	slices.SortFunc(callees, func(x, y route.Queue) int {
		return cmp.Or(cmp.Compare(y.Waiting, x.Waiting), cmp.Compare(x.Callee, y.Callee))
	})
	return min(aside, r.undecided), callees[:min(len(callees), route.MaxQueues-1)]
}

// stuckAmong counts the calls of those of a worker's pairs that have stood still for far longer than most.
func (b *Block) stuckAmong(pairs []*pair) (calls uint64) {
	slices.SortFunc(pairs, func(x, y *pair) int { return cmp.Compare(y.heldSinceMs, x.heldSinceMs) })
	nowMs, usualMs := b.stall().nowMs, int64(0)
	if len(pairs) > 1 {
		usualMs = nowMs - pairs[len(pairs)/2-1].heldSinceMs
	}
	for _, p := range pairs {
		if nowMs-p.heldSinceMs > max(leastStuckMs, stuckTimes*usualMs) {
			calls += p.received - p.done
		}
	}
	return calls
}

func (b *Block) takeSwamped(w *workerRecord) event.Result {
	w.swampedMs = b.nowMs
	b.saveWorker(w)
	return event.Result{Code: event.Done}
}

func (b *Block) isSwamped(w *workerRecord) bool {
	return b.nowMs-w.swampedMs <= (txn.SwampedFor + b.env.Interval).Milliseconds()
}

func (b *Block) vetBacklog(body []byte) error {
	q, err := route.DecodeQueue(body)
	stated := &b.intake.queues
	if err != nil || stated.inSegment == route.MaxQueues {
		return codec.ErrMalformed
	}
	stated.all, stated.inSegment = append(stated.all, q), stated.inSegment+1
	return nil
}

// takeBacklog takes a vetted delivery's word. Only its end can still be true.
func (b *Block) takeBacklog(r *peerRoutes, taken []arrival) {
	if !r.statesBacklogs() {
		return
	}
	if b.backlogs.heard == nil {
		b.backlogs.heard = map[*peerRoutes]*heardQueues{}
	}
	heard, stated := b.backlogs.heard[r], b.intake.queues.all
	if heard == nil {
		heard = &heardQueues{{}}
		b.backlogs.heard[r] = heard
	}
	for _, q := range stated[max(0, len(stated)-route.MaxQueues):] {
		if known := heard.of(q.Callee); known != nil {
			known.Queue = q
		} else if len(*heard) < route.MaxQueues {
			*heard = append(*heard, heardQueue{Queue: q})
		}
	}
	for i := range taken {
		if taken[i].kind != route.Receipt {
			continue
		}
		reason := taken[i].reason
		spent := reason == contract.Expired || reason == contract.Stalled
		(*heard)[0].count(spent)
		if taken[i].reason == contract.Pending {
			(*heard)[0].deferred = true
		}
		if q := heard.of(taken[i].pair.name.To); q != nil {
			q.count(spent)
		}
	}
}

func (h heardQueues) of(callee string) *heardQueue {
	for i := range h {
		if h[i].Callee == callee {
			return &h[i]
		}
	}
	return nil
}

// reportBacklog comes after the route is sealed. A block that has heard nothing from the peer reports nothing.
func (b *Block) reportBacklog(r *peerRoutes) {
	heard := b.backlogs.heard[r]
	if heard == nil {
		return
	}
	for _, q := range slices.Backward(*heard) {
		open, unseen := b.openAt(r, &q.Queue)
		open -= min(open, q.Aside)
		if open+q.receipts < leastReported && !q.deferred {
			continue
		}
		notice := event.Notice{Kind: event.Backlog, Peer: r.peer.Name, Queue: event.Queue{
			Callee: q.Callee, Open: open, Waiting: min(open, min(open, q.Waiting)+unseen), Passed: q.receipts - q.spent,
		}}
		b.events.Notices = notice.AppendTo(b.events.Notices)
	}
}

// openAt counts a queue's unanswered calls, and those of them that wait for a turn where the peer cannot count them.
func (b *Block) openAt(r *peerRoutes, q *route.Queue) (open, unseen uint64) {
	if q.Callee != "" {
		p := pair{routes: r, name: route.Pair{To: q.Callee}}
		b.readShares(&p)
		return p.callee.calls, 0
	}
	if unseen = r.saved - r.sealedCalls; q.Behind {
		unseen = r.saved - r.ackedCalls
	}
	// These wait for their own callee or window. A block that has heard from the peer parks each pair anew.
	aside := r.waitlist.calls
	for _, id := range r.unsealed.parked.fresh {
		aside += b.pairByID(id).outbox.len()
	}
	return r.unanswered() - min(aside, r.unanswered()), unseen - min(aside, unseen)
}
