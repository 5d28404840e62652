package broker

import (
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/txn"
)

// Before rules 8 the ledger times every call that a gateway says is in hand, and begins the limit again when the call
// changes hands. Only inheritCustody runs under later rules. See journal/renewals.md.

// custody says who has a pair's first call.
type custody struct {
	// The calls up to handed are known to have been handed over in this round, and the first of them at handedMs.
	handed   uint64
	handedMs int64
	// givenTo names the shift to which the call is handed over, and holder the one that last served the pair.
	givenTo, holder uint32
	renewals        uint32
	renewedMs       int64
}

// append leaves out what is zero, unless more follows.
func (c *custody) append(out []byte, more bool) []byte {
	if *c == (custody{}) && !more {
		return out
	}
	out = codec.AppendUints(out, c.handed, uint64(c.handedMs))
	if *c == (custody{handed: c.handed, handedMs: c.handedMs}) && !more {
		return out
	}
	return codec.AppendUints(out, uint64(c.givenTo), uint64(c.holder), uint64(c.renewals), uint64(c.renewedMs))
}

func (c *custody) read(r *codec.Reader) {
	if r.Len() > 0 {
		c.handed, c.handedMs = r.Uint(), r.Int()
	}
	if r.Len() > 0 {
		c.givenTo, c.holder, c.renewals, c.renewedMs = uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint()), r.Int()
	}
}

// handOver notes that the pair's calls up to an index have been in a shift's hands since a time of the stall clock.
func (b *Block) handOver(p *pair, name uint32, index uint64, sinceMs int64) {
	if b.settings.gatewaysTimeCalls() || index <= p.done || index > p.received {
		return
	}
	if !p.handedOver() || name != p.custody.givenTo && b.renew(p, sinceMs) {
		p.custody.givenTo = name
	}
	if index <= p.custody.handed {
		return
	}
	if !p.handedOver() {
		p.custody.handedMs = sinceMs
	}
	p.custody.handed = index
	b.touch(p)
}

// takeBack leaves the pair with no call in any worker's hands.
func (p *pair) takeBack() { p.custody.handed, p.custody.handedMs, p.custody.givenTo = 0, 0, 0 }

func (p *pair) handedOver() bool { return p.custody.handed > p.done }

// awaitedSinceMs is when the stall limit began for a head that is held for a vote.
func (b *Block) awaitedSinceMs(p *pair) int64 {
	if p.handedOver() {
		return max(p.heldSinceMs, p.custody.renewedMs, p.custody.handedMs)
	}
	sinceMs := max(p.heldSinceMs, p.custody.renewedMs, b.worker(p.name.To).attendedMs)
	return sinceMs + b.env.Finality.Milliseconds() // No worker is offered a call before that.
}

// noteDecided keeps the hand-over of any later calls.
func (p *pair) noteDecided(index uint64) {
	c := p.custody
	if p.custody = (custody{handed: c.handed, handedMs: c.handedMs, givenTo: c.givenTo}); index >= c.handed {
		p.takeBack()
	}
}

// renew has the limit of the pair's first call begin no earlier than a time. It returns false if no renewal is left.
func (b *Block) renew(p *pair, sinceMs int64) bool {
	c := &p.custody
	if sinceMs > max(p.heldSinceMs, p.custody.handedMs, c.renewedMs) {
		if c.renewals == txn.MaxRenewals {
			return false
		}
		c.renewals, c.renewedMs = c.renewals+1, sinceMs
	}
	b.touch(p)
	return true
}

// releaseCall takes the first call out of its shift's hands, so that it may wait its turn with another.
func (b *Block) releaseCall(p *pair) {
	if c := &p.custody; c.renewals < txn.MaxRenewals {
		c.renewals, c.renewedMs = c.renewals+1, b.stall().nowMs
		p.takeBack()
		b.touch(p)
	}
}

// followCustody comes before the limit is applied to a call that waits for a vote.
func (b *Block) followCustody(p *pair) {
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

// inheritCustody has a call that was waiting under rules 7 go on with its holder and its renewals.
func (b *Block) inheritCustody(p *pair) {
	if c, t := &p.custody, &p.tries; c.holder != 0 {
		t.holder, t.count, t.sinceMs = c.holder, max(t.count, c.renewals), max(t.sinceMs, c.renewedMs)
		c.holder = 0
		b.touch(p)
	}
}

// isForsaken reports whether the copy that has a pair's call has long been unheard, while another is at work. The last
// copy of a crew keeps its place though it is dead, and a live one cannot join while it has no free hand.
func (b *Block) isForsaken(w *workerRecord, p *pair) bool {
	service := b.service(p.name.To)
	if service == nil || !w.Has(p.custody.givenTo) {
		return false
	}
	half, unheard := service.StallLimit()/2, b.env.Height-min(w.roll[p.custody.givenTo], b.env.Height)
	return unheard > settlingBlocks && time.Duration(unheard)*b.env.Interval >= half &&
		b.stall().nowMs-w.attendedMs < half.Milliseconds()
}

// followWord takes a gateway's word of a call in a shift's hands.
func (b *Block) followWord(w *workerRecord, p *pair, op *txn.Op) {
	name := txn.NameOf(op.Round)
	switch {
	case op.Kind == txn.Clear:
		if op.Index > p.done && p.custody.renewals > 0 {
			p.custody.renewals = 0
			b.touch(p)
		}
	case op.Kind == txn.Sign:
		// The last word of a shift that has left may come after the next one's first.
		late := p.handedOver() && w.hasLeft(name)
		if !late && (w.holder(p).Name() == name || w.mayDecide(p, op.Round)) {
			b.attend(w)
			b.handOver(p, name, op.Index, b.stall().agoMs(op.Timeout))
		}
	case op.Index <= p.done || op.Index > p.received || !w.isAtWorkOn(p, op.Round):
	case p.handedOver() && p.custody.givenTo == name:
		b.releaseCall(p)
	case !op.Accept:
		b.renew(p, b.stall().nowMs)
	}
}
