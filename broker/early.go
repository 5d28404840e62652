package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A gateway may offer calls that have not arrived, so that their votes make the same block as their delivery. Such a
// ballot names what the worker saw, and has no effect unless that is what came (W7). See journal/early-offers.md.

// takeEarlyBallot answers Done only if the calls are those that the ballot names, and the round is not over.
func (b *Block) takeEarlyBallot(w *workerRecord, p *pair, op *txn.Op) event.Result {
	last := op.LastVoted()
	switch {
	case op.Index <= p.done:
		return event.Result{Code: event.TooLate, Detail: "the call is decided"}
	case last > p.received:
		return refuse(event.NotFound, "call %d has not arrived", last)
	case !b.offersAre(p, op.Index, last, op.Digest):
		return event.Result{Code: event.TooLate, Detail: "other calls have arrived than were offered"}
	}
	return b.takeBallot(w, p, op)
}

// offersAre reports whether a worker is to be shown each undecided call between two indices, and they have a digest.
func (b *Block) offersAre(p *pair, first, last uint64, digest route.Hash) bool {
	seen, size := txn.NewOffersDigest(), 0
	for _, call := range b.undecided(p, first, last) {
		size += len(call.Body)
		hidden := call.DeadlineMs < max(p.cutoffMs, b.clockMs) || b.remark(p, call.Index).doom != contract.Executed
		if hidden || call.Leg || call.Parcel != nil || size > txn.EarlyBytes {
			return false
		}
		seen.Add(call.Index, call.DeadlineMs, call.Long, call.Body)
	}
	return seen.Sum() == digest
}

// undecided returns the calls between two indices of an inbox, whose last ones may have come in this block.
func (b *Block) undecided(p *pair, first, last uint64) (calls []route.Message) {
	stored := p.received - uint64(p.arrived)
	for index := first; index <= min(last, stored); index++ {
		calls = append(calls, b.inbox(p, index))
	}
	for index, at := stored+1, p.firstArrival; index <= last; index, at = index+1, b.arrivals[at].next {
		if index >= first {
			calls = append(calls, b.arrivals[at].message())
		}
	}
	return calls
}

// takeRetract ends a round whose worker may have counted on a call that is not what came, or has not come at all.
func (b *Block) takeRetract(p *pair, op *txn.Op) event.Result {
	if op.Round == b.round(p) {
		p.round++
		p.takeBack()
		b.touch(p)
	}
	return event.Result{Code: event.Done}
}
