package broker

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// This is the source's end of a long call that was deferred. Its pair passes over it. Its ending waits in the inbox of
// the pair's late twin, which takes turns, is held and is retried as any pair is, but holds up no ordinary call (L4).

// pendingCall is its record, until it settles.
type pendingCall struct {
	// reason is Pending until the ending has arrived.
	reason contract.Reason
	waived bool
	result []byte
	// deal is set for a leg.
	deal route.Hash
	call callRecord
}

func (s *state) pendingCall(p *pair, index uint64) (c pendingCall, found bool) {
	stored := s.reader.Get(s.keys.numbered(tagPending, p.id, index))
	if stored == nil {
		return c, false
	}
	r := codec.NewReader(stored)
	c = pendingCall{reason: contract.Reason(r.Byte()), waived: r.Bool(), result: r.Bytes()}
	copy(c.deal[:], r.Bytes())
	c.call = decodeCall(r.Rest())
	mustDecode("pending call", r.Done())
	return c, true
}

func (b *Block) setPendingCall(p *pair, index uint64, c *pendingCall) {
	out := codec.AppendBytes(codec.AppendBool(append(b.value[:0], byte(c.reason)), c.waived), c.result)
	var deal []byte
	if c.call.leg {
		deal = c.deal[:]
	}
	out = codec.AppendBytes(out, deal)
	b.set(b.keys.numbered(tagPending, p.id, index), c.call.append(out))
}

// lateMark ends the id of a late twin.
const lateMark = 1

func (s *state) lateTwin(p *pair) *pair {
	twin, id := s.decoded.pairs.find(append(slices.Clip(p.id), lateMark), &s.arena)
	if id != nil {
		twin.id, twin.source, twin.name, twin.early = id, true, p.name, p
	}
	return s.readPair(twin, p.routes)
}

// notePending takes a receipt that defers its call. The ending may come before that receipt's turn. A peer that defers
// any other call is faulty, and could as well have said that it failed.
func (b *Block) notePending(receipt *arrival, call *callRecord) {
	if !call.long {
		receipt.reason = contract.Failed
		return
	}
	b.addPending(receipt.pair, receipt.index, &pendingCall{call: *call, reason: contract.Pending})
}

func (b *Block) addPending(p *pair, index uint64, c *pendingCall) {
	b.setPendingCall(p, index, c)
	b.editLongTally(p.routes.id, func(t *longTally) { t.pending++ })
	b.editLongTally(p.longID(), func(t *longTally) {
		if t.pending++; t.pending == 1 || index < t.first {
			t.first = index
		}
	})
}

// takeEnding passes over one for a call that is not pending, since its first verdict stands.
func (b *Block) takeEnding(message *arrival) {
	p, index := message.pair, message.index
	if index <= p.received {
		b.freeLongPlace(p, index)
	}
	switch c, _ := b.pendingCall(p, index); {
	case c.call.leg:
		b.takeLegsEnd(message)
	case c.reason == contract.Pending:
		c.reason, c.result = message.reason, message.body
		b.wantForResult(message)
		b.countEnded(p)
		b.queueLate(p, index, &c)
	}
}

func (b *Block) countEnded(p *pair) {
	b.editLongTally(p.routes.id, func(t *longTally) { t.pending-- })
	b.editLongTally(p.longID(), func(t *longTally) {
		if t.pending--; t.pending == 0 {
			t.first = 0
		}
	})
}

// queueLate writes a call that has its last verdict, and gives its late twin a receipt whose body is the call's index.
func (b *Block) queueLate(p *pair, index uint64, c *pendingCall) {
	b.setPendingCall(p, index, c)
	twin := b.lateTwin(p)
	b.expect(twin)
	twin.received++
	body := codec.AppendUints(nil, index)
	receipt := route.Message{Kind: route.Receipt, Pair: p.name, Index: twin.received, Body: body}
	b.set(b.keys.numbered(tagInbox, twin.id, twin.received), receipt.AppendTo(b.value[:0]))
}

func indexIn(lateReceipt *route.Message) uint64 {
	r := codec.NewReader(lateReceipt.Body)
	return r.Uint()
}

// settleLate is settle for a late twin.
func (b *Block) settleLate(twin *pair) bool {
	head, _ := b.head(twin)
	p, index := twin.early, indexIn(&head)
	c, _ := b.pendingCall(p, index)
	var d *deal
	var heard *event.Deal
	if c.call.leg {
		d = b.deal(c.deal)
		heard = &d.Deal
	}
	if !b.apply(twin, &route.Message{Index: index, Reason: c.reason, Body: c.result}, &c.call, c.waived, heard) {
		return false
	}
	if b.dropPending(p, index, c.reason); d != nil {
		b.dropDeal(d, &c)
	}
	b.releaseKey(p, index, &c.call)
	b.finish(twin, c.reason, false)
	return true
}

func (b *Block) dropPending(p *pair, index uint64, reason contract.Reason) {
	b.countLateRollback(p, index, reason)
	b.store.Delete(b.keys.numbered(tagPending, p.id, index))
	b.logLate(p, index)
}

// cancelPending reports whether the call is pending, and if so sends its one cancel.
func (b *Block) cancelPending(p *pair, index uint64) bool {
	c, _ := b.pendingCall(p, index)
	if c.call.leg {
		return c.call.cancelSent || b.cancelDeal(b.deal(c.deal))
	}
	if c.reason == contract.Pending && !c.call.cancelSent {
		c.call.cancelSent = true
		b.setPendingCall(p, index, &c)
		b.emitCancel(p, index)
	}
	return c.reason == contract.Pending
}

// isPassedOver reports whether a call's handler is its pair's late twin's to run, or was.
func (s *state) isPassedOver(p *pair, index uint64) bool {
	_, pending := s.pendingCall(p, index)
	_, settled := s.settledLate(p, index)
	return pending || settled
}

// waivePending reports whether the call's ending waits for its handler, and if so waives that.
func (b *Block) waivePending(p *pair, index uint64) bool {
	c, found := b.pendingCall(p, index)
	if !found || c.reason == contract.Pending {
		return false
	}
	c.waived = true
	b.setPendingCall(p, index, &c)
	return true
}

func (v *View) pendingStatus(p *pair, index uint64, c *pendingCall) *ferryv1.CallStatus {
	var shown *ferryv1.Deal
	if c.call.leg {
		d := v.deal(c.deal)
		p, index, shown = v.legPair(d, 0), d.Legs[0].Index, d.Status()
		*c, _ = v.pendingCall(p, index)
		shown.Committing, shown.InDoubt = d.committing && !d.ended, d.inDoubt && !d.ended
	}
	status := v.savedStatus(p, index, &c.call)
	status.Deal = shown
	if shown != nil {
		lists, _ := v.outcomeDocuments(p, index, &v.deal(c.deal).Deal)
		status.Attachments = event.ShowAttachments(lists, shown)
	}
	if status.Pending = c.reason == contract.Pending; !status.Pending {
		status.Stage, status.Result = ferryv1.Stage_STAGE_DECIDED, c.result
		SetVerdict(status, c.reason)
	}
	return status
}

// lateStatus is that of a twin's pair, with the twin's hold.
func (v *View) lateStatus(twin *pair) *ferryv1.PairStatus {
	status, head := v.pairStatus(twin.early), v.inbox(twin, twin.done+1)
	status.Hold, status.HeldSinceUnixMs, status.HoldDetail = twin.hold, v.heldSinceUnixMs(twin), twin.holdDetail
	status.HeldIndex = indexIn(&head)
	return status
}
