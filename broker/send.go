package broker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// retryAfterBlocks is short, because a full window clears at the pace of blocks.
const retryAfterBlocks = 3

// send is a call that has its index and its slots, but is not saved until its handler succeeds (R2).
type send struct {
	pair    *pair
	message route.Message
	key     string
	mark    txn.AfterDigest
	id      keyID
	digest  route.Hash
	parent  []byte
	berth
	gain gain
	// deal is set for a leg.
	deal        *deal
	attachments document.Refs
}

// berth is where a new call will wait, if it must.
type berth struct {
	// A waitlisted call has no slots.
	waitlisted, withheld bool
	// placeless is for a long call that has expired already.
	placeless bool
	// overfills is the pair whose list is past its quota with this call, or may be with its outcome.
	overfills *pair
}

// target is what an operation is about: its key, and a Send's pair, which may not have been read yet.
type target struct {
	key  keyID
	pair *pair
	// deal is set while that is reserving a leg.
	deal *deal
	// refusedAsLong says that the call was refused before it came to the windows of all calls.
	refusedAsLong bool
	// expired says that the call is given up, and so needs no place in a long window.
	expired bool
}

func (b *Block) targetOf(op *txn.Op) *target {
	p, _ := b.findPair(true, op.Peer.Ledger, pairNameOf(op))
	return &target{key: idOf(op.Service, op.Key), pair: p}
}

func pairNameOf(op *txn.Op) route.Pair {
	return route.Pair{From: op.Service, To: op.Peer.Service, Lane: op.Lane}
}

// send runs an app's call under its key (R7).
func (b *Block) send(op *txn.Op, t *target) event.Result {
	id := &t.key
	switch known := b.keyed(id, op.Service, op.Key); {
	case known.barred:
		return refuse(event.Barred, "the key was withdrawn")
	case known.saved():
		result := b.known(&known)
		if known.digest != shortDigest(op.Digest[:]) {
			result.Code, result.Detail = event.Conflict, "the key belongs to a call with other content"
		}
		return result
	case known.forgotten:
		return event.Result{Code: event.Forgotten}
	case b.postdated(id):
		return event.Result{Code: event.Postdated}
	case txn.IsFenceKey(op.Key) && b.settings.isGuarded():
		return refuse(event.Rejected, "the key is one of a connector's fences, and can only be withdrawn")
	}
	service := b.service(op.Service)
	if service == nil {
		return b.unknownService(op.Service)
	}
	handler := service.handlers.Send
	if op.Deal {
		handler = service.proposer(op.Body, op.Attachments)
	}
	if handler != nil || op.Deal {
		if why := b.noRunForApp(service); why != "" {
			return event.Result{Code: event.Full, RetryAfter: b.retryAfter(), Detail: why}
		}
	}
	h := b.open(op.Service, false)
	call, refusal := h.reserve(op, t)
	if refusal.Code.Refusal() {
		return refusal
	}
	if handler == nil {
		h.commit()
	} else if refusal := h.refuseRested(); refusal.Code.Refusal() {
		return refusal
	} else if failed := h.run(func() error {
		call.Payload = h.lend(call.Payload)
		return handler(h, call)
	}); failed != nil {
		return b.declined(failed)
	}
	return event.Result{Code: event.Saved, Place: event.Place{Index: call.Index}}
}

func (b *Block) declined(failed *failure) event.Result {
	result := event.Result{Code: event.Declined, Detail: failed.text}
	if failed.notReady {
		result.RetryAfter = b.retryAfter()
	}
	return result
}

// noRunForApp explains why the block has no more runs for a service's Send or Invoke handler, or returns "" (R9).
func (b *Block) noRunForApp(s *service) string {
	switch {
	case b.allowance(Work{s.Name, true}) == Spent:
		return "the service's Send handler is slow, and has had its share of this block"
	// A batch has room for its own operations, so only what their handlers add can use that up.
	case b.Room() == 0 || b.sendsWrote >= b.env.Bytes:
		return "the calls and writes of Send handlers have filled this block"
	}
	return ""
}

func (b *Block) retryAfter() time.Duration {
	return max(time.Millisecond, retryAfterBlocks*b.env.Interval)
}

// diskRetryAfter is long, because each refusal is recorded on that disk too.
const diskRetryAfter = 10 * time.Second

var shortOfDisk = event.Result{
	Code: event.Full, RetryAfter: diskRetryAfter, Detail: "the ledger is short of disk space",
}

func (b *Block) unknownService(name string) event.Result {
	return refuse(event.UnknownService, "%s has no service %s", b.broker.config.Ledger, name)
}

func (b *Block) known(k *keyed) event.Result {
	return event.Result{Code: event.Known, Place: b.pairOf(k).place(k.index), SavedHeight: k.savedHeight}
}

func (b *Block) postdated(id *keyID) bool { return id.dateMs > b.nowMs+limit.KeyLead.Milliseconds() }

// reserve gives a call its index and slots, or refuses it (R8).
func (h *handlerContext) reserve(op *txn.Op, t *target) (contract.Call, event.Result) {
	if op.Deal && t.deal == nil {
		return h.reserveDeal(op, t)
	}
	b, size := h.block, uint64(len(op.Body))
	routes := b.routesWith(op.Peer.Ledger)
	if routes == nil {
		return contract.Call{},
			refuse(event.UnknownPeer, "%s is not a peer of %s", op.Peer.Ledger, b.broker.config.Ledger)
	}
	if tooLarge := routes.refuseSize(op, b.mayRead(routes)); tooLarge.Code.Refusal() {
		return contract.Call{}, tooLarge
	}
	if closed := h.refuseClosed(routes); closed.Code.Refusal() {
		return contract.Call{}, closed
	}
	if b.env.Unheard.Has(op.Peer.Ledger) {
		h.metUnheard = true
		return contract.Call{}, refuseForUnheard(op.Peer.Ledger)
	}
	attachments := op.Attachments.At(0)
	if refusal := b.refuseAttaching(op.Service, routes, attachments); refusal.Code.Refusal() {
		return contract.Call{}, refusal
	}
	p := b.readPair(t.pair, routes)
	if op.After != "" {
		if why := b.unmetAfter(op, p); why != "" {
			return contract.Call{}, event.Result{Code: event.AfterMissing, Detail: why}
		}
	}
	if refusal := h.refuseBurst(p, attachments); refusal.Code.Refusal() {
		return contract.Call{}, refusal
	}
	at, refusal := h.findBerth(p, op, t)
	if refusal.Code.Refusal() {
		return contract.Call{}, refusal
	}
	if b.env.Proposal.DiskLow && !h.queued {
		return contract.Call{}, shortOfDisk
	}
	if p.outbound++; at.withheld {
		p.withheld++
	}
	if at.waitlisted {
		p.list(size)
	} else {
		b.takePlace(p, size)
	}
	deadlineMs := b.deadlineOf(op, t)
	message := route.Message{
		Kind: route.Call, Long: op.Long, Leg: op.Deal, Pair: p.name, Index: p.outbound, DeadlineMs: deadlineMs,
		Body: op.Body,
	}
	shown := h.showGain(size)
	h.sends = append(h.sends,
		send{p, message, op.Key, op.Mark(), t.key, op.Digest, h.parent(), at, shown, t.deal, attachments})
	return contract.Call{
		Pair: b.addresses(p), Index: p.outbound, Key: op.Key, Payload: op.Body, Long: op.Long,
		Deadline: time.UnixMilli(b.inBlockTime(deadlineMs)).UTC(), Attachments: attachments.Attachments(),
	}, event.Result{}
}

// findBerth refuses a call for which there is no room, unless the run may have it wait.
func (h *handlerContext) findBerth(p *pair, op *txn.Op, t *target) (at berth, refusal event.Result) {
	b, r, size := h.block, p.routes, uint64(len(op.Body))
	at.withheld = p.withheld > 0 || r.withholds()
	if op.Long {
		if refusal := h.refuseLong(p, op, t); refusal.Code.Refusal() {
			t.refusedAsLong = true
			return at, refusal
		}
		at.placeless = t.expired
	}
	if at.overfills = b.listOverfilledBy(p); at.overfills != nil && h.balks() {
		t.pair = at.overfills
		return at, b.refuseForList(at.overfills)
	}
	full := b.fullWindow(p, size, h.claimant())
	if full == "" && (p.waitlisted() > 0 || at.withheld) {
		full = fmt.Sprintf("the pair to %s has %d calls that wait for a place", r.peer.Name, p.waitlisted())
	}
	if at.waitlisted = full != ""; at.waitlisted && !h.mayWaitlist(p, size) {
		if h.balks() {
			return at, b.refuseAsFull(full)
		}
		at.overfills = p
	}
	return at, event.Result{}
}

func (b *Block) refuseAsFull(why string) event.Result {
	return event.Result{Code: event.Full, RetryAfter: b.retryAfter(), Detail: why}
}

// isParting reports whether either member of a route has begun to leave, which its open calls would keep it from.
func (b *Block) isParting(r *peerRoutes) bool {
	return slices.ContainsFunc([]string{b.broker.config.Ledger, r.peer.Name}, func(name string) bool {
		record := b.settings.Member(name)
		return record != nil && record.Standing != member.Active
	})
}

// longExpiredMs has passed on any destination's clock.
const longExpiredMs = 1

func (b *Block) deadlineOf(op *txn.Op, t *target) int64 {
	if t.expired {
		return longExpiredMs
	}
	return b.clockMs + cmp.Or(op.Timeout, txn.DefaultTimeout).Milliseconds()
}

// parent names the call whose handler is running. An app's call, the first send of its run, has its token.
func (h *handlerContext) parent() []byte {
	switch {
	case h.isAside():
		return h.asideParent
	case h.queued:
		return event.AppendParent(nil, h.stepping.place(h.index), !h.stepping.source)
	case len(h.sends) > 0:
		return event.AppendParent(nil, h.sends[0].pair.place(h.sends[0].message.Index), false)
	}
	return h.block.origin
}

func (b *Block) unreserve(s *send) {
	if s.pair.outbound--; s.withheld {
		s.pair.withheld--
	}
	if s.waitlisted {
		s.pair.unlist(uint64(len(s.message.Body)))
		return
	}
	for _, window := range b.windows(s.pair) {
		window.calls, window.bytes = window.calls-1, window.bytes-uint64(len(s.message.Body))
	}
}

func (b *Block) save(s *send) {
	p, index := s.pair, s.message.Index
	b.numberPair(p, index-1)
	record := callRecord{
		key: s.key, digest: s.digest, parent: s.parent, size: uint64(len(s.message.Body)),
		savedHeight: b.env.Height, savedMs: b.nowMs, deadlineMs: max(b.nowMs, b.inBlockTime(s.message.DeadlineMs)),
		ahead: index - 1 - p.received, long: s.message.Long, leg: s.message.Leg,
	}
	if record.attached = s.attachments != nil; record.attached {
		b.lendForCall(s)
	}
	if record.ahead == 0 {
		b.endOldHold(p)
	}
	if record.long {
		b.openLong(s, &record)
	}
	b.addCall(p, index, &record)
	if record.leg {
		b.saveLeg(s, &record)
	}
	if s.hasKey() {
		b.setKey(&s.id, p.number, index, &record, s.mark)
		b.noteKey(&s.id)
	}
	if s.waitlisted {
		b.addToWaitlist(s)
	} else {
		b.emit(&outgoing{pair: p, message: s.message})
	}
	p.routes.waitlist.gain = p.routes.waitlist.gain.max(s.gain)
	b.noteOverfilled(s)
	if b.handler.queued {
		b.produced += len(s.message.Body)
	}
	p.routes.saved++
	b.stats.Saved++
	b.stats.Steps++
}

func (b *Block) withdraw(op *txn.Op, id *keyID) event.Result {
	unheard := b.env.Unheard.among(op.MeantLedgers())
	switch known := b.keyed(id, op.Service, op.Key); {
	case known.saved():
		return b.known(&known)
	case known.forgotten:
		return event.Result{Code: event.Forgotten}
	case known.barred:
		return event.Result{Code: event.Done}
	case unheard.MayHaveKey(op.Key):
		return refuseForUnheard(unheard.Peers[0])
	}
	// The key is barred even if its service is not registered yet, since an earlier attempt may still be on its way.
	bar := b.barOf(op)
	b.store.Set(b.keys.whole(id.bytes[:]), bar)
	b.noteKey(id)
	b.listWithdrawal(op, id)
	// A date far ahead would hold up the queue, and then raise the horizon over every honest key.
	if id.dated() && !b.postdated(id) {
		b.forgetLater(id)
	}
	return event.Result{Code: event.Done}
}

// cancel only sends the request: the destination still decides (R4).
func (b *Block) cancel(op *txn.Op, id *keyID) event.Result {
	known := b.keyed(id, op.Service, op.Key)
	switch {
	case known.forgotten:
		return event.Result{Code: event.Forgotten}
	case !known.saved() && !known.barred && b.env.Unheard.MayHaveKey(op.Key):
		return refuseForUnheard(b.env.Unheard.Peers[0])
	case !known.saved():
		return refuse(event.NotFound, "the key has no saved call")
	case b.cancelPending(b.pairOf(&known), known.index):
		return event.Result{Code: event.Done}
	case known.index <= known.pair.done:
		return refuse(event.TooLate, "the call is already decided")
	}
	p := known.pair
	record := decodeCall(b.storedCall(p, known.index))
	if record.cancelSent && !record.leg {
		return event.Result{Code: event.Done}
	}
	if known.index <= p.received || record.leg {
		return refuse(event.TooLate, "the call is already decided")
	}
	b.cancelUnanswered(p, known.index, &record)
	return event.Result{Code: event.Done}
}

// cancelUnanswered is for a call whose receipt has not arrived.
func (b *Block) cancelUnanswered(p *pair, index uint64, record *callRecord) {
	record.cancelSent = true
	b.replaceCall(p, index, record)
	if index <= p.outbound-p.waitlisted() {
		b.emitCancel(p, index)
	} else {
		b.touch(p) // It follows its call, once that has a place.
	}
}

func (b *Block) emitCancel(p *pair, index uint64) {
	b.emit(&outgoing{pair: p, message: route.Message{Kind: route.Cancel, Pair: p.name, Index: index}})
}
