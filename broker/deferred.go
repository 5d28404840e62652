package broker

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// This is the destination's end of a long call. Its verdict in the pair's order may be Pending, and whichever ends it
// first deletes its record, so it ends once (L2, L3). See journal/long-calls.md.

// deferred is the record of a pending call.
type deferred struct {
	// number is its place in the roster.
	number     uint64
	deadlineMs int64
	// appointment is that of its Abandon handler. A call that only a completion or a waiver can end has none.
	appointment slot
	// apart says that it is in a calendar of the caller's ledger, and not in its service's.
	apart bool
	// A call can be cancelled once. cancelDue says that the appointment is for that.
	cancelled, cancelDue bool
	overdue              bool
	spared               spared
	// deal is set for a leg, whose appointments are for wakeLeg.
	deal route.Hash
}

// flags share a byte of the record, from its lowest bit up.
func (d *deferred) flags() [4]*bool {
	return [...]*bool{&d.overdue, &d.spared.undo, &d.spared.commit, &d.apart}
}

func (d *deferred) isLeg() bool { return d.deal != route.Hash{} }

// calendar names the one that has the appointment.
func (d *deferred) calendar(p *pair) string {
	switch {
	case !d.apart:
		return p.name.To
	case d.isLeg():
		return p.name.To + "/" + p.routes.peer.Name + "/legs"
	}
	return p.name.To + "/" + p.routes.peer.Name
}

func (s *state) deferred(p *pair, index uint64) (d deferred, found bool) {
	stored := s.reader.Get(s.keys.numbered(tagDeferred, p.id, index))
	if stored == nil {
		return d, false
	}
	r := codec.NewReader(stored)
	d.number, d.deadlineMs, d.appointment = r.Uint(), r.Int(), slot{r.Uint(), r.Uint()}
	d.cancelled, d.cancelDue = r.Bool(), r.Bool()
	flags := r.Byte()
	for bit, flag := range d.flags() {
		*flag = flags>>bit&1 == 1
	}
	copy(d.deal[:], r.Rest())
	mustDecode("deferred call", r.Done())
	return d, true
}

func (s *state) isDeferred(p *pair, index uint64) bool {
	_, found := s.deferred(p, index)
	return found
}

func (b *Block) setDeferred(p *pair, index uint64, d *deferred) {
	out := codec.AppendUints(b.value[:0], d.number, uint64(d.deadlineMs), d.appointment.second, d.appointment.position)
	var flags byte
	for bit, flag := range d.flags() {
		if *flag {
			flags |= 1 << bit
		}
	}
	out = append(codec.AppendBool(codec.AppendBool(out, d.cancelled), d.cancelDue), flags)
	if d.isLeg() {
		out = append(out, d.deal[:]...)
	}
	b.set(b.keys.numbered(tagDeferred, p.id, index), out)
}

// abandonAt writes the record with a new appointment.
func (b *Block) abandonAt(p *pair, index uint64, d *deferred, dueMs int64) {
	item := append(codec.AppendUints(nil, abandonAppointment, index), p.id...)
	d.apart = true
	d.appointment = b.appoint(b.calendarOf(d.calendar(p)), dueMs, item)
	b.setDeferred(p, index, d)
}

func (b *Block) dropAppointment(p *pair, d *deferred) {
	if d.appointment != (slot{}) {
		b.unappoint(b.calendarOf(d.calendar(p)), d.appointment)
	}
}

// mayDefer is false for a call that is not long, and for a peer that has more open than any honest one (L1).
func (b *Block) mayDefer(p *pair, call *route.Message) bool {
	return call.Long && b.longTally(p.routes.id).deferred < routeLongWindows*p.routes.peer.Accept.RouteCalls
}

// keepDeferred follows the verdict Pending, and returns the ID of a leg's deal.
func (b *Block) keepDeferred(p *pair, call *route.Message, ruled *ruling) (deal []byte) {
	// No honest source's deadline is as far off as a timer may be.
	d := deferred{deadlineMs: min(call.DeadlineMs, b.clockMs+longestDelayMs)}
	if service := b.service(p.name.To); !service.isWorker() {
		d.spared = service.spares(call.Leg)
	}
	p.overfilled = nil // It is within its quota again, or the call would not be pending.
	d.number = b.enrol(p, call.Index, b.inBlockTime(d.deadlineMs))
	b.noteForWorker(p)
	b.editLongTally(p.routes.id, func(t *longTally) { t.deferred++ })
	if call.Leg {
		b.keepLeg(p, call, ruled, &d)
		return d.deal[:]
	}
	b.abandonAt(p, call.Index, &d, b.inBlockTime(d.deadlineMs)+1)
	return nil
}

// noteForWorker follows either verdict, since a worker must apply both. The caller touches the pair.
func (b *Block) noteForWorker(p *pair) {
	if b.service(p.name.To).isWorker() {
		w := b.worker(p.name.To)
		w.books.noteExecuted(b.env.Height, b.nowMs)
		w.dirty = true
	}
}

// cancelDeferred takes a cancel for a call that has had its turn.
func (b *Block) cancelDeferred(p *pair, index uint64) {
	if d, found := b.deferred(p, index); d.isLeg() {
		b.takeAbort(b.leg(d.deal))
	} else if found && !d.cancelled && !d.overdue {
		b.dropAppointment(p, &d)
		d.cancelled, d.cancelDue = true, true
		b.abandonAt(p, index, &d, b.nowMs-b.nowMs%1000)
	}
}

// abandon keeps a pending call's appointment. If the handler fails, the call stays pending.
func (b *Block) abandon(index uint64, p *pair) {
	d, _ := b.deferred(p, index)
	cancelDue, expired := d.cancelDue, b.clockMs > d.deadlineMs
	d.appointment, d.cancelDue = slot{}, false
	b.setDeferred(p, index, &d)
	if d.isLeg() {
		b.wakeLeg(p, index, &d)
		return
	}
	failed := new(failure)
	if cancelDue || expired { // Otherwise the clock has fallen (R24).
		failed = b.runAbandon(p, index, &d)
	}
	switch _, open := b.deferred(p, index); {
	case !open: // The handler has completed it.
	case failed == nil:
		b.endDeferred(&ending{pair: p, index: index, reason: b.whyAbandoned(&d)})
	case failed == skipped: // It would hang again at the deadline.
		b.markOverdue(p, index, &d)
	case failed.notReady || failed.panicked: // Neither is a refusal.
		if d.cancelDue = cancelDue; expired {
			b.markOverdue(p, index, &d)
		}
		b.abandonAt(p, index, &d, b.nowMs+1)
	case !expired:
		b.abandonAt(p, index, &d, b.inBlockTime(d.deadlineMs)+1)
	default:
		b.markOverdue(p, index, &d)
	}
}

func (b *Block) whyAbandoned(d *deferred) contract.Reason {
	if d.cancelled && b.clockMs <= d.deadlineMs {
		return contract.Cancelled
	}
	return contract.Expired
}

func (b *Block) markOverdue(p *pair, index uint64, d *deferred) {
	if !d.overdue {
		d.overdue = true
		b.setDeferred(p, index, d)
		b.editLongTally(p.routes.id, func(t *longTally) { t.overdue++ })
	}
}

func (b *Block) runAbandon(p *pair, index uint64, d *deferred) *failure {
	service := b.service(p.name.To)
	if service == nil || service.handlers.Abandon == nil {
		return b.lacking(service, d.spared.undo)
	}
	h := b.openAside(Run{Service: service.Name, Handler: "Abandon", Pair: b.addresses(p), Index: index}, true)
	h.asideParent = event.AppendParent(nil, p.place(index), true)
	outcome := contract.Outcome{Pair: b.addresses(p), Index: index, Reason: b.whyAbandoned(d)}
	return h.runOwed(p, nil, func() error { return service.handlers.Abandon(h, outcome) })
}

// ending is the last verdict on a pending call.
type ending struct {
	pair   *pair
	index  uint64
	reason contract.Reason
	result []byte
	// attachments go with the result.
	attachments document.Refs
	// waived says that an admin has given up the handler that should have run.
	waived bool
}

func (b *Block) endDeferred(e *ending) {
	p := e.pair
	d, _ := b.deferred(p, e.index)
	b.dropAppointment(p, &d)
	b.store.Delete(b.keys.numbered(tagDeferred, p.id, e.index))
	b.strike(p.name.To, d.number)
	b.countLateRollback(p, e.index, e.reason)
	b.noteForWorker(p)
	b.editLongTally(p.routes.id, func(t *longTally) {
		if t.deferred--; d.overdue {
			t.overdue--
		}
	})

	verdict := event.Verdict{Place: p.place(e.index), Reason: e.reason, WasPending: true}
	parcel := b.lendForResult(p, e.index, e.attachments)
	verdict.Attachments, verdict.ResultAttachments = b.closeUse(p, e.index).refs, e.attachments
	var payload []byte
	if d.isLeg() {
		verdict.Deal = d.deal[:]
		payload, verdict.Terms = b.dropLeg(p, d.deal)
		b.produced += len(verdict.Terms)
	}
	if b.service(p.name.To).isWorker() {
		verdict.Payload, verdict.Result = payload, e.result
		b.produced += len(payload)
	}
	if e.waived {
		verdict.Result = []byte(event.WaivedResult)
	}
	b.events.Verdicts = verdict.AppendTo(b.events.Verdicts)
	message := route.Message{Kind: route.Ending, Pair: p.name, Index: e.index, Reason: e.reason, Body: e.result}
	message.Parcel = parcel
	b.emit(&outgoing{pair: p, message: message})
	p.routes.inbound.resultBytes += uint64(len(e.result))
	b.produced += len(e.result)
}

// takeCompletion ends a call, unless it prepares a leg.
func (b *Block) takeCompletion(e *ending, queued bool) {
	l := b.legAt(e.pair, e.index)
	if l == nil || e.reason != contract.Executed {
		before := b.produced
		if b.endDeferred(e); !queued {
			b.produced, b.sendsWrote = before, b.sendsWrote+b.produced-before
		}
		return
	}
	b.consent(l)
	b.rewake(l)
}

// mayEnd returns the refusal of a completion, if there is one.
func (b *Block) mayEnd(e *ending) (refusal event.Result) {
	r, l := e.pair.routes, b.legAt(e.pair, e.index)
	switch _, found := b.deferred(e.pair, e.index); {
	case !found || l != nil && (l.stage != deferring || !l.open() || b.isTooLateFor(&l.Manifest)):
		return refuse(event.TooLate, "call %d is not pending", e.index)
	case uint64(len(e.result)) > r.peer.Send.PayloadBytes:
		return refuse(event.TooLarge, "the result is %d bytes, and %s takes %d at most", len(e.result), r.peer.Name,
			r.peer.Send.PayloadBytes)
	case r.owesResults():
		refusal = refuse(event.Full, "%s has yet to ack a full window of results", r.peer.Name)
		refusal.RetryAfter = b.retryAfter()
	case e.attachments != nil && (l != nil || e.reason != contract.Executed):
		return refuse(event.Declined, "only the result of an executed call has attachments, and a leg has no result")
	case e.attachments != nil:
		return b.refuseResult(e.pair, e.result, e.attachments)
	}
	return refusal
}

// endingOf returns nil if the caller's ledger is no peer.
func (b *Block) endingOf(service string, c *contract.Completion) *ending {
	r := b.routesWith(c.From.Ledger)
	if r == nil || !route.ValidName(c.From.Service) {
		return nil
	}
	p := b.pair(r, false, route.Pair{From: c.From.Service, To: service, Lane: c.Lane})
	e := &ending{pair: p, index: c.Index, reason: contract.Executed, result: slices.Clone(c.Result)}
	if c.Refuse {
		e.reason = contract.Refused
	}
	return e
}

// complete is a worker's completion.
func (b *Block) complete(op *txn.Op) event.Result {
	if !b.service(op.Service).isWorker() {
		return refuse(event.UnknownService, "%s has no worker's service %s", b.broker.config.Ledger, op.Service)
	}
	if op.Key != "" && b.isWithdrawn(op.Service, op.Key) {
		return refuse(event.Barred, "the completion's fence is closed")
	}
	e := b.endingOf(op.Service, &contract.Completion{
		Pair: contract.Pair{From: op.Peer, Lane: op.Lane}, Index: op.Index, Refuse: !op.Accept, Result: op.Body,
	})
	if e == nil {
		return refuse(event.UnknownPeer, "%s is not a peer of %s", op.Peer.Ledger, b.broker.config.Ledger)
	}
	e.attachments = op.Attachments.At(0)
	if refusal := b.mayEnd(e); refusal.Code.Refusal() {
		return refusal
	}
	if b.sendsWrote >= b.env.Bytes {
		return event.Result{Code: event.Full, RetryAfter: b.retryAfter(), Detail: "this block is full"}
	}
	b.takeCompletion(e, false)
	return event.Result{Code: event.Done}
}

func (h *handlerContext) Defer() error {
	if !h.mayDefer {
		return contract.ErrNotLong
	}
	var overfilled *pair
	h.inBrokerDo(func() { overfilled = h.block.listOverfilledBy(h.stepping) })
	if overfilled != nil {
		return contract.ErrBusy
	}
	h.defers = true
	return nil
}

func (h *handlerContext) Complete(completion contract.Completion) error {
	if len(h.sends)+len(h.endings) >= MaxSends {
		return errors.New(codeTooManySends)
	}
	attachments, err := h.refsOf(completion.Attachments)
	if err != nil {
		return err
	}
	b, refusal := h.block, event.Result{Code: event.TooLate}
	var e *ending
	h.inBrokerDo(func() {
		if e = b.endingOf(h.service, &completion); e != nil && completion.To == b.ownPair(h.service).To {
			e.attachments = attachments
			refusal = b.mayEnd(e)
		}
	})
	same := func(other *ending) bool { return other.pair == e.pair && other.index == e.index }
	switch {
	case refusal.Code == event.TooLate || slices.ContainsFunc(h.endings, same):
		return contract.ErrNotPending
	case refusal.Code == event.TooLarge:
		return fmt.Errorf("%s: %d > %d", codeResultTooLarge, len(e.result), e.pair.routes.peer.Send.PayloadBytes)
	case refusal.Code.Refusal():
		return sendError(refusal)
	}
	h.endings = append(h.endings, e)
	return nil
}
