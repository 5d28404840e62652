package broker

import (
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// A worker's call stalls if it has been in hand for the stall limit, or if nothing has been heard of the worker for
// that long (W6). A gateway says which calls are in hand, and the ledger keeps the time, so a call that crashes its
// worker ends as surely as one that hangs. See journal/paced-workers.md.

// handOver notes that the pair's calls up to an index have been in a shift's hands since a time of the stall clock.
func (b *Block) handOver(p *pair, name uint32, index uint64, sinceMs int64) {
	if index <= p.done || index > p.received {
		return
	}
	if !p.handedOver() || name != p.custody.givenTo && b.renew(p, sinceMs) {
		p.custody.givenTo = name
	}
	if index <= p.handed {
		return
	}
	if !p.handedOver() {
		p.handedMs = sinceMs
	}
	p.handed = index
	b.touch(p)
}

// takeBack leaves the pair with no call in any worker's hands.
func (p *pair) takeBack() { p.handed, p.handedMs, p.custody.givenTo = 0, 0, 0 }

func (p *pair) handedOver() bool { return p.handed > p.done }

// awaitedSinceMs is when the stall limit began for a head that is held for a vote.
func (b *Block) awaitedSinceMs(p *pair) int64 {
	if p.handedOver() {
		return max(p.heldSinceMs, p.custody.renewedMs, p.handedMs)
	}
	sinceMs := max(p.heldSinceMs, p.custody.renewedMs, b.worker(p.name.To).attendedMs)
	return sinceMs + b.env.Finality.Milliseconds() // No worker is offered a call before that.
}

func (b *Block) attend(w *workerRecord) {
	if nowMs := b.stall().nowMs; w.attendedMs != nowMs {
		w.attendedMs = nowMs
		b.saveWorker(w)
	}
}

// takeSign goes by the shift's name, so that a sign counts though its pair has just begun a new round.
func (b *Block) takeSign(w *workerRecord, p *pair, op *txn.Op) event.Result {
	holds := w.holder(p).Name() == txn.NameOf(op.Round)
	// A standby may bid only on the pair that a lone holder's sign names, so one with no call would shut it out.
	if holds && (p.done < p.received || len(w.Crew) > 0) {
		b.showSign(p, op.Round)
	}
	// The last word of a shift that has left may come after the next one's first.
	late := p.handedOver() && w.hasLeft(txn.NameOf(op.Round))
	if op.Accept && !late && (holds || w.Admits(txn.ShiftOf(op.Round, p.round))) {
		b.attend(w)
		b.handOver(p, txn.NameOf(op.Round), op.Index, b.stall().agoMs(op.Timeout))
	}
	return event.Result{Code: event.Done}
}

// showSign tells the other copies' gateways that the pair's holder is at work.
func (b *Block) showSign(p *pair, round uint64) {
	sign := event.Offer{Place: p.place(0), Last: p.received, Round: round}
	b.events.Offers = sign.AppendTo(b.events.Offers)
}
