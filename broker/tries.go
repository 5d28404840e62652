package broker

import (
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/txn"
)

// A worker's call stalls only if its service has held it up for a whole limit (W6). The gateway that made the offer is
// the one that can time a copy, and it says when one has had the call for so long. The ledger adds the two cases that
// no one gateway sees: no copy is at work at all, or one copy after another takes the call and does not answer.
// See journal/who-times-a-call.md.

func (s *settings) gatewaysTimeCalls() bool { return s.isGuarded() }

// tries is what the ledger knows of a pair's first call. A try is one shift's time with it.
type tries struct {
	count uint32
	// round is that of the latest try, which began at sinceMs by the stall clock.
	round   uint64
	sinceMs int64
	// timed says that its gateway has asked for the call to stall, once that try has lasted a limit.
	timed bool
	// excusedMs is the stall clock's when the call began to wait for a vote, or later when its tries were spent.
	excusedMs int64
	// holder names the shift that last served the pair.
	holder uint32
}

func (t *tries) append(out []byte) []byte {
	if *t == (tries{}) {
		return out
	}
	out = codec.AppendUints(out, uint64(t.count), t.round, uint64(t.sinceMs), uint64(t.excusedMs), uint64(t.holder))
	return codec.AppendBool(out, t.timed)
}

func (t *tries) read(r *codec.Reader) {
	if r.Len() > 0 {
		t.count, t.round, t.sinceMs, t.excusedMs = uint32(r.Uint()), r.Uint(), r.Int(), r.Int()
		t.holder, t.timed = uint32(r.Uint()), r.Bool()
	}
}

func (t *tries) areSpent() bool { return t.count > txn.MaxRenewals }

func (t *tries) renewals() uint32 { return min(t.count, txn.MaxRenewals) }

// isTimed reports whether a pair's first call uses up its limit however busy its worker is.
func (s *state) isTimed(p *pair) bool {
	if t := &p.tries; t.areSpent() || !t.timed {
		return t.areSpent()
	}
	return s.worker(p.name.To).isAtWorkOn(p, p.tries.round)
}

func (w *workerRecord) isAtWorkOn(p *pair, round uint64) bool {
	return w.mayDecide(p, round) && !w.hasLeft(txn.NameOf(round))
}

// heldUp is how long a worker's service has held up a call that waits for a vote.
func (b *Block) heldUp(p *pair) time.Duration {
	c := b.stall()
	ms := c.nowMs - max(p.heldSinceMs, p.tries.sinceMs)
	if p.tries.areSpent() {
		// No gateway can hold this clock for a vote that waits for a block.
		ms -= c.excusedMs - p.tries.excusedMs
	} else if !b.isTimed(p) {
		// No worker is offered a call before its block is final.
		heardMs := max(p.heldSinceMs-p.tries.excusedMs, b.worker(p.name.To).attendedMs)
		ms = min(ms, c.workersMs()-heardMs) - b.env.Finality.Milliseconds()
	}
	return time.Duration(ms) * time.Millisecond
}

// noteTry takes a gateway's word that a shift has had a call for op.Timeout. A Sign asks for it to stall, a Renew only
// counts the try, and a Clear adds that the worker has outlived it.
func (b *Block) noteTry(w *workerRecord, p *pair, op *txn.Op) {
	if op.Kind == txn.Sign {
		b.attend(w) // Whichever copy it is of, the service is not absent.
	}
	t, atWork := &p.tries, w.isAtWorkOn(p, op.Round)
	if op.Index != p.done+1 || op.Index > p.received {
		return
	}
	isNew := t.sinceMs == 0 || txn.NameOf(op.Round) != txn.NameOf(t.round)
	switch {
	case op.Kind == txn.Clear && b.stall().nowMs-p.heldSinceMs < b.service(p.name.To).StallLimit().Milliseconds():
		// The call crashes nothing. But cut streams would keep a hung one for ever, so only a young one is forgiven.
		t.count = 0
	case t.areSpent(), !atWork && b.isTimed(p), op.Round == t.round && t.timed == (op.Kind == txn.Sign) && !isNew:
		return
	case isNew:
		t.count++
	}
	t.round, t.sinceMs, t.timed = op.Round, b.stall().agoMs(op.Timeout), op.Kind == txn.Sign
	if t.areSpent() {
		t.excusedMs = b.stall().excusedMs
	}
	b.touch(p)
}

// followHolder begins a try for a copy that has taken the baton, if no gateway times that copy.
func (b *Block) followHolder(p *pair) {
	if !b.settings.gatewaysTimeCalls() {
		b.followCustody(p)
		return
	}
	b.inheritCustody(p)
	w, t := b.worker(p.name.To), &p.tries
	if name := w.holder(p).Name(); name != t.holder {
		t.holder = name
		b.touch(p)
		untimed := len(w.Crew) == 0 && name != 0 && w.attendedMs < b.stall().workersMs()
		waiting := p.hold == ferryv1.Hold_HOLD_WORKER && max(p.heldSinceMs, t.sinceMs) < b.stall().nowMs
		if untimed && waiting && t.count < txn.MaxRenewals {
			t.count, t.round, t.sinceMs, t.timed = t.count+1, b.round(p), b.stall().nowMs, false
		}
	}
}

// renewForAck reports whether a pair that awaits an ack gives up its hold, and so begins its limit again afterwards.
// Gateways offer such a pair to no new shift. Short waits use up no renewal.
func (b *Block) renewForAck(p *pair) bool {
	service, count := b.service(p.name.To), &p.tries.count
	if !b.settings.gatewaysTimeCalls() {
		count = &p.custody.renewals
	}
	if p.hold != ferryv1.Hold_HOLD_WORKER || *count >= txn.MaxRenewals || service == nil ||
		b.waited(p) < service.StallLimit()/2 {
		return false
	}
	*count++
	return true
}
