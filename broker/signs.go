package broker

import (
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// Besides votes, a gateway tells the ledger that its worker is at work, and which calls it is slow over (W2, W6).

func (b *Block) attend(w *workerRecord) {
	if nowMs := b.stall().workersMs(); w.attendedMs != nowMs {
		w.attendedMs = nowMs
		b.saveWorker(w)
	}
}

// takeSign also takes a Renew or a Clear.
func (b *Block) takeSign(w *workerRecord, p *pair, op *txn.Op) event.Result {
	// A standby may bid only on the pair that a lone holder's sign names, so one with no call would shut it out.
	if op.Kind == txn.Sign && w.holder(p).Name() == txn.NameOf(op.Round) && (p.done < p.received || len(w.Crew) > 0) {
		b.showSign(p, op.Round)
	}
	switch {
	case op.Kind == txn.Sign && !op.Accept:
	case b.settings.gatewaysTimeCalls():
		b.noteTry(w, p, op)
	default:
		b.followWord(w, p, op)
	}
	if recalls := op.Kind == txn.Renew && op.Accept; recalls && op.Round == b.round(p) &&
		op.Index > p.done && op.Index <= p.received && !w.hasLeft(txn.NameOf(op.Round)) {
		p.round++
		b.attend(w)
		b.touch(p)
	}
	return event.Result{Code: event.Done}
}

// showSign tells the other copies' gateways that the pair's holder is at work.
func (b *Block) showSign(p *pair, round uint64) {
	sign := event.Offer{Place: p.place(0), Last: p.received, Round: round}
	b.events.Offers = sign.AppendTo(b.events.Offers)
}
