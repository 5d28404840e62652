package broker

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// The time that one copy of a worker has spent on a call does not count against the next: the stall limit begins again
// when the call changes hands (W6). See journal/renewals.md.

// maxRenewals lets a call stall that crashes each copy in turn.
const maxRenewals = 3

// custody says who has a pair's first call.
type custody struct {
	// givenTo names the shift to which the call is handed over, and holder the one that last served the pair.
	givenTo, holder uint32
	renewals        uint32
	renewedMs       int64
}

func (c *custody) append(out []byte) []byte {
	if *c == (custody{}) {
		return out
	}
	return codec.AppendUints(out, uint64(c.givenTo), uint64(c.holder), uint64(c.renewals), uint64(c.renewedMs))
}

func (c *custody) read(r *codec.Reader) {
	if r.Len() > 0 {
		*c = custody{uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint()), r.Int()}
	}
}

// renew has the limit of the pair's first call begin no earlier than a time. It returns false if no renewal is left.
func (b *Block) renew(p *pair, sinceMs int64) bool {
	c := &p.custody
	if sinceMs > max(p.heldSinceMs, p.handedMs, c.renewedMs) {
		if c.renewals == maxRenewals {
			return false
		}
		c.renewals, c.renewedMs = c.renewals+1, sinceMs
	}
	b.touch(p)
	return true
}

// releaseCall takes the first call out of its shift's hands, so that it may wait its turn with another.
func (b *Block) releaseCall(p *pair) {
	if c := &p.custody; c.renewals < maxRenewals {
		c.renewals, c.renewedMs = c.renewals+1, b.stall().nowMs
		p.takeBack()
		b.touch(p)
	}
}

// followHolder comes before the limit is applied to a call that waits for a vote.
func (b *Block) followHolder(p *pair) {
	w := b.worker(p.name.To)
	if p.handedOver() && w.hasLeft(p.custody.givenTo) {
		b.releaseCall(p)
	}
	name := w.holder(p).Name()
	if name == p.custody.holder {
		return
	}
	p.custody.holder = name
	b.touch(p)
	switch nowMs := b.stall().nowMs; {
	case p.hold != ferryv1.Hold_HOLD_WORKER:
	case p.handedOver() && p.custody.givenTo != name:
		b.releaseCall(p)
	case !p.handedOver() && len(w.Crew) == 0 && name != 0 && w.attendedMs < nowMs:
		// No gateway will say when this holder got the call.
		b.renew(p, nowMs)
	}
}

// renewForAck reports whether a pair that awaits an ack gives up its hold, and so begins its limit again afterwards.
// Gateways offer such a pair to no new shift. Short waits use up no renewal.
func (b *Block) renewForAck(p *pair) bool {
	service := b.service(p.name.To)
	if p.hold != ferryv1.Hold_HOLD_WORKER || p.custody.renewals == maxRenewals ||
		service == nil || b.waited(p) < service.StallLimit()/2 {
		return false
	}
	p.custody.renewals++
	return true
}

func (b *Block) takeRenew(w *workerRecord, p *pair, op *txn.Op) event.Result {
	holds := op.Round == b.round(p)
	if op.Index <= p.done || op.Index > p.received || !holds && !w.Admits(txn.ShiftOf(op.Round, p.round)) ||
		w.hasLeft(txn.NameOf(op.Round)) {
		return event.Result{Code: event.Done}
	}
	if p.handedOver() && p.custody.givenTo == txn.NameOf(op.Round) {
		b.releaseCall(p)
	} else if !op.Accept {
		b.renew(p, b.stall().nowMs)
	}
	if op.Accept && holds {
		p.round++
		b.attend(w)
		b.touch(p)
	}
	return event.Result{Code: event.Done}
}
