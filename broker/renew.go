package broker

import (
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// The time that one copy of a worker has spent on a call does not count against the next: the stall limit begins again
// when the call changes hands (W6). See journal/renewals.md.

// maxRenewals lets a call stall that crashes each copy in turn.
const maxRenewals = 3

// forsakenRules is the first version of the rules that takes a call back from a copy that is not heard.
const forsakenRules = 7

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
	if p.handedOver() && (w.hasLeft(p.custody.givenTo) || b.isForsaken(w, p)) {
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

// isForsaken reports whether the copy that has a pair's call has long been unheard, while another is at work. The last
// copy of a crew keeps its place though it is dead, and a live one cannot join while it has no free hand.
func (b *Block) isForsaken(w *workerRecord, p *pair) bool {
	service := b.service(p.name.To)
	if b.settings.versions.Rules < forsakenRules || service == nil || !w.Has(p.custody.givenTo) {
		return false
	}
	half, unheard := service.StallLimit()/2, b.env.Height-min(w.roll[p.custody.givenTo], b.env.Height)
	return unheard > settlingBlocks && time.Duration(unheard)*b.env.Interval >= half &&
		b.stall().nowMs-w.attendedMs < half.Milliseconds()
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

// takeClear gives back the renewals of a call that has not crashed its worker, since their bound is for one that does.
func (b *Block) takeClear(p *pair, op *txn.Op) event.Result {
	if op.Index > p.done && p.custody.renewals > 0 {
		p.custody.renewals = 0
		b.touch(p)
	}
	return event.Result{Code: event.Done}
}
