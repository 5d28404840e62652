package broker

import (
	"bytes"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// A vote needs about three blocks: one to show the call, one to carry the vote, and one for finality.
// Short blocks do not make a worker quicker, so the margin is also counted in time. See journal/workers.md.
const (
	firstMarginBlocks = 3
	leastMargin       = 500 * time.Millisecond
)

// workerRecord is what all the pairs of one worker's service share.
type workerRecord struct {
	name string
	txn.Baton

	// The rest lasts for one block. A dirty record is written with one of its pairs.
	dirty, outdated bool
}

func (s *state) worker(name string) *workerRecord {
	if found := s.decoded.workers[name]; found != nil {
		return found
	}
	w := &workerRecord{name: name}
	if stored := s.reader.Get(s.keys.named(tagWorker, name, "")); stored != nil {
		r := codec.NewReader(stored)
		w.Holder, w.Version = txn.Shift(r.Uint()), uint32(r.Uint())
		mustDecode("worker", r.Done())
	}
	s.decoded.workers[name] = w
	return w
}

// outdate bars every shift that has begun but does not hold the baton (W2).
func (w *workerRecord) outdate() {
	if !w.outdated {
		w.dirty, w.outdated = true, true
		w.Version++
	}
}

func (b *Block) saveWorker(w *workerRecord) {
	w.dirty = false
	b.set(b.keys.named(tagWorker, w.name, ""), codec.AppendUints(b.value[:0], uint64(w.Holder), uint64(w.Version)))
}

// voting is the part of a pair's record that only a worker's pair uses.
type voting struct {
	// Calls with an earlier deadline are not offered. It changes only together with the round.
	cutoffMs int64
	// marginMs is the time that the last late round gave the next. It is zero once a vote has decided a call.
	marginMs int64
	// late means that a void vote has come since the cutoff passed.
	late bool
}

func (v *voting) append(out []byte) []byte {
	if *v == (voting{}) {
		return out
	}
	return codec.AppendBool(codec.AppendUints(out, uint64(v.cutoffMs), uint64(v.marginMs)), v.late)
}

func (v *voting) read(r *codec.Reader) {
	if r.Len() > 0 {
		*v = voting{r.Int(), r.Int(), r.Bool()}
	}
}

// round is what a vote on the pair must carry to count.
func (s *state) round(p *pair) uint64 { return s.worker(p.name.To).Holder.Round(p.round) }

// vote keeps a worker's answer until its call's turn. The first vote of a round stands (W1, W2).
func (b *Block) vote(op *txn.Op) event.Result {
	if !b.settings.services[op.Service].isWorker() {
		return refuse(event.UnknownService, "%s has no worker's service %s", b.broker.config.Ledger, op.Service)
	}
	r := b.routesWith(op.Peer.Ledger)
	if r == nil {
		return refuse(event.UnknownPeer, "%s is not a peer of %s", op.Peer.Ledger, b.broker.config.Ledger)
	}
	p, w := b.pair(r, false, route.Pair{From: op.Peer.Service, To: op.Service, Lane: op.Lane}), b.worker(op.Service)
	shift := txn.ShiftOf(op.Round, p.round)
	switch {
	case op.IsSign() && b.settings.versions.Rules >= txn.SignRules:
		if shift == w.Holder && p.done < p.received {
			sign := event.Offer{Place: p.place(0), Last: p.received, Round: op.Round}
			b.events.Offers = sign.AppendTo(b.events.Offers)
		}
		return event.Result{Code: event.Done}
	case op.Index == 0 || op.Index > p.received:
		return refuse(event.NotFound, "call %d has not arrived", op.Index)
	case !w.Admits(shift):
		if !p.late && p.done < p.received && b.clockMs > p.cutoffMs {
			p.late = true
			b.touch(p)
		}
		return event.Result{Code: event.TooLate, Detail: "the round is over"}
	case op.Index <= p.done:
		return event.Result{Code: event.TooLate, Detail: "the call is decided"}
	case shift != w.Holder:
		w.Holder = shift
		w.outdate()
		b.touch(p)
	}

	m, result := b.remark(p, op.Index), op.Body
	oversized := op.Oversized || uint64(len(result)) > r.peer.Send.PayloadBytes
	if oversized && !op.Accept {
		result, oversized = []byte(cleanText(string(result))), false
	}
	castOversized := oversized && b.settings.versions.Rules >= firstVoteRules
	if castOversized {
		result = nil
	}
	if m.voted && (m.accept != op.Accept || m.oversized != castOversized || !bytes.Equal(m.result, result)) {
		return refuse(event.TooLate, "call %d already has another vote", op.Index)
	}
	if oversized {
		m.condemn(contract.Failed, p)
	}
	if !oversized || castOversized {
		m.voted, m.accept, m.oversized, m.round, m.result = true, op.Accept, oversized, op.Round, result
	}
	b.setRemark(p, op.Index, m)
	return event.Result{Code: event.Done}
}

// ruleByVote is the part of R3 that is for a worker's service alone.
func (b *Block) ruleByVote(p *pair, call *route.Message, m *remark) ruling {
	switch {
	case m.doom == contract.Failed:
		return ruling{reason: contract.Failed}
	case call.DeadlineMs < p.cutoffMs && b.cutoffIsAhead(p):
		// The round passed this call over, so its votes did not count on it.
		p.round, p.voting = p.round+1, voting{cutoffMs: b.clockMs}
		b.touch(p)
		return ruling{hold: ferryv1.Hold_HOLD_WORKER}
	case call.DeadlineMs < p.cutoffMs:
		return ruling{reason: contract.Stalled}
	case !m.voted:
		return ruling{hold: ferryv1.Hold_HOLD_WORKER}
	case m.accept:
		return ruling{result: m.result}
	}
	return ruling{reason: contract.Refused, result: m.result}
}

// cutoffIsAhead reports whether the clock has fallen since it set a pair's cutoff (R24).
func (b *Block) cutoffIsAhead(p *pair) bool {
	return b.clockMs < b.nowMs && p.cutoffMs > b.clockMs+p.marginMs
}

// noteVerdict ends the pair's round if the worker may have built later votes on a call that did not run (W3, W4).
// The service is nil while it is not registered, and its worker's votes may outlast that.
func (b *Block) noteVerdict(p *pair, call *route.Message, service *service, m *remark, reason contract.Reason) {
	if m.voted {
		b.worker(p.name.To).outdate()
	}
	switch {
	case reason == contract.Executed || reason == contract.Refused:
		p.marginMs, p.late = 0, false
	case m.voted && !m.accept:
	case call.DeadlineMs < p.cutoffMs || m.doom != contract.Executed && m.hiddenFrom <= p.round:
		// It was not offered in this round.
	default:
		p.round++
		p.cutoffMs = max(p.cutoffMs, b.clockMs)
		if reason == contract.Expired && (m.voted || p.late) && service != nil {
			first := max(firstMarginBlocks*b.env.Interval, leastMargin)
			p.marginMs = min(max(2*p.marginMs, first.Milliseconds()), service.StallLimit().Milliseconds())
			p.cutoffMs, p.late = max(p.cutoffMs, b.clockMs+p.marginMs), false
		}
	}
}

// Baton says whose votes count for a worker's service.
func (v *View) Baton(service string) txn.Baton { return v.worker(service).Baton }

// offers reports whether a worker is to be shown a call, which it is unless the call is sure to be rolled back (W3).
func (v *View) offers(p *pair, call *route.Message) bool {
	return call.DeadlineMs >= p.cutoffMs && v.remark(p, call.Index).doom == contract.Executed
}
