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

// voting is the part of a pair's record that only a worker's pair uses.
type voting struct {
	// Calls with an earlier deadline are not offered. It changes only together with the round.
	cutoffMs int64
	// marginMs is the time that the last late round gave the next. It is zero once a vote has decided a call, or a
	// gateway that keeps the margin itself has passed one.
	marginMs int64
	// late means that a void vote has come since the cutoff passed.
	late    bool
	custody custody
	tries   tries
}

func (v *voting) append(out []byte) []byte {
	if *v == (voting{}) {
		return out
	}
	out = codec.AppendBool(codec.AppendUints(out, uint64(v.cutoffMs), uint64(v.marginMs)), v.late)
	return v.tries.append(v.custody.append(out, v.tries != tries{}))
}

func (v *voting) read(r *codec.Reader) {
	if r.Len() > 0 {
		v.cutoffMs, v.marginMs, v.late = r.Int(), r.Int(), r.Bool()
	}
	v.custody.read(r)
	v.tries.read(r)
}

// round is what a vote on the pair must carry to count.
func (s *state) round(p *pair) uint64 { return s.worker(p.name.To).holder(p).Round(p.round) }

// work takes any operation that is made for a worker.
func (b *Block) work(op *txn.Op) event.Result {
	if !b.settings.services[op.Service].isWorker() {
		return refuse(event.UnknownService, "%s has no worker's service %s", b.broker.config.Ledger, op.Service)
	}
	if op.Kind == txn.Swamped {
		return b.takeSwamped(b.worker(op.Service))
	}
	if op.Kind == txn.Applied {
		return b.takeApplied(b.worker(op.Service), op)
	}
	if op.Kind == txn.Join || op.Kind == txn.Leave {
		return b.changeCrew(b.worker(op.Service), op)
	}
	r := b.routesWith(op.Peer.Ledger)
	if r == nil {
		return refuse(event.UnknownPeer, "%s is not a peer of %s", op.Peer.Ledger, b.broker.config.Ledger)
	}
	p, w := b.pair(r, false, route.Pair{From: op.Peer.Service, To: op.Service, Lane: op.Lane}), b.worker(op.Service)
	b.hear(w, txn.NameOf(op.Round))
	switch op.Kind {
	case txn.Sign, txn.Renew, txn.Clear:
		return b.takeSign(w, p, op)
	case txn.Ballot:
		return b.takeBallot(w, p, op)
	case txn.EarlyBallot:
		return b.takeEarlyBallot(w, p, op)
	case txn.Keep:
		return b.takeKeep(w, p, op)
	case txn.Retract:
		return b.takeRetract(p, op)
	}
	return b.vote(w, p, op.Round, op.Cast())
}

// takeBallot answers as its last vote does. Even a void vote shows a copy at work, and others may be queued behind it.
func (b *Block) takeBallot(w *workerRecord, p *pair, op *txn.Op) (result event.Result) {
	for _, cast := range op.Votes {
		result = b.vote(w, p, op.Round, cast)
		if cast.Answer != txn.Passes && (result.Code == event.Done || b.settings.gatewaysTimeCalls()) {
			b.attend(w)
			b.handOver(p, txn.NameOf(op.Round), cast.Index, b.stall().nowMs)
		}
	}
	return result
}

// vote keeps a worker's answer until its call's turn. The first vote of a round stands (W1, W2).
func (b *Block) vote(w *workerRecord, p *pair, round uint64, cast txn.Cast) event.Result {
	shift := txn.ShiftOf(round, p.round)
	switch holds := shift == w.holder(p); {
	case cast.Index == 0 || cast.Index > p.received:
		return refuse(event.NotFound, "call %d has not arrived", cast.Index)
	case !holds && !w.Admits(shift):
		if !p.late && p.done < p.received && b.clockMs > p.cutoffMs {
			p.late = true
			b.touch(p)
		}
		return event.Result{Code: event.TooLate, Detail: "the round is over"}
	case cast.Index <= p.done:
		return event.Result{Code: event.TooLate, Detail: "the call is decided"}
	case !holds:
		w.Holder, w.Crew, w.Kept = shift, nil, nil
		w.outdate()
		b.touch(p)
	}

	if uint64(len(cast.Result)) > p.routes.peer.Send.PayloadBytes {
		if cast.Answer == txn.Refuses {
			cast.Result = []byte(cleanText(string(cast.Result)))
		} else {
			cast.Answer = txn.AcceptsOversized
		}
	}
	if cast.Answer > txn.Accepts {
		cast.Result, cast.Attachments = nil, nil
	}
	m := b.remark(p, cast.Index)
	if m.voted && (m.answer != cast.Answer || !bytes.Equal(m.result, cast.Result) ||
		!b.sameAttachments(m.attachments, cast.Attachments)) {
		return refuse(event.TooLate, "call %d already has another vote", cast.Index)
	}
	if cast.Answer == txn.AcceptsOversized {
		m.condemn(contract.Failed, p)
	} else if cast.Answer == txn.Passes && m.doom == contract.Executed && b.passesStand(w) {
		m.condemn(contract.Stalled, p)
	}
	m.voted, m.answer, m.round, m.result, m.attachments = true, cast.Answer, round, cast.Result, cast.Attachments
	m.ahead = b.votesAhead(p.name.To, m.attachments)
	b.setRemark(p, cast.Index, m)
	b.noteVote(p, cast.Index)
	return event.Result{Code: event.Done}
}

// passesStand reports whether a pass outlasts its round. A crew's reservations do, so a passed call must not be
// offered after the later ones (W4).
func (b *Block) passesStand(w *workerRecord) bool {
	return b.settings.gatewaysTimeCalls() && len(w.Crew) > 0
}

// ruleByVote is the part of R3 that is for a worker's service alone.
func (b *Block) ruleByVote(p *pair, call *route.Message, m *remark) ruling {
	switch {
	case m.doom != contract.Executed:
		return ruling{reason: m.doom}
	case call.DeadlineMs < p.cutoffMs && b.cutoffIsAhead(p) && !b.mayBeOvertaken(p, call):
		// The round passed this call over, so its votes did not count on it.
		p.round, p.voting = p.round+1, voting{cutoffMs: b.clockMs, tries: p.tries}
		b.touch(p)
		return ruling{hold: ferryv1.Hold_HOLD_WORKER}
	case call.DeadlineMs < p.cutoffMs:
		return ruling{reason: contract.Stalled}
	case !m.voted:
		return awaitVote(call)
	case m.answer == txn.Passes:
		return ruling{reason: contract.Stalled}
	case m.answer.Plain() == txn.Defers && b.mayDefer(p, call):
		return ruling{reason: contract.Pending}
	case m.answer.Plain() == txn.Defers:
		return ruling{reason: contract.Failed, result: []byte(contract.ErrNotLong.Error())}
	case m.answer.Plain() == txn.Prepares && call.Leg:
		return ruling{reason: contract.Pending, prepared: true}
	case m.answer.Plain() == txn.Prepares:
		return ruling{reason: contract.Failed, result: []byte(codeInvalidRequest)}
	case m.accepts() && call.Leg:
		return ruling{reason: contract.Failed, result: []byte(codeNoDeals)}
	case m.attachments != nil:
		return b.ruleOnAttachedVote(p, m)
	case m.accepts():
		return ruling{result: m.result}
	}
	return ruling{reason: contract.Refused, result: m.result}
}

// cutoffIsAhead reports whether the clock has fallen since it set a pair's cutoff (R24).
func (b *Block) cutoffIsAhead(p *pair) bool {
	return b.clockMs < b.nowMs && p.cutoffMs > b.clockMs+p.marginMs
}

// mayBeOvertaken reports whether a later call has been in the inbox between blocks, and so may have been offered. A
// copy's reservation for that one outlasts the round, so a hidden call must then stay hidden (W4).
func (b *Block) mayBeOvertaken(p *pair, call *route.Message) bool {
	return b.settings.gatewaysTimeCalls() && call.Index < p.received-uint64(p.arrived)
}

// noteVerdict ends the pair's round if the worker may have built later votes on a call that did not run (W3, W4).
// The service is nil while it is not registered, and its worker's votes may outlast that.
func (b *Block) noteVerdict(p *pair, call *route.Message, service *service, m *remark, reason contract.Reason) {
	if b.worker(p.name.To).endKeep(p, call.Index); m.voted {
		b.worker(p.name.To).outdate()
	}
	if reason == contract.Executed {
		b.worker(p.name.To).books.noteExecuted(b.env.Height, b.nowMs)
	}
	p.noteDecided(call.Index)
	p.tries = tries{}
	switch {
	case reason == contract.Executed || reason == contract.Refused || reason == contract.Pending:
		p.marginMs, p.late = 0, false
	case m.voted && m.answer == txn.Passes && service != nil && b.leavesMarginToGateway(service):
		p.marginMs = 0
	case m.voted && !m.accepts():
	case call.DeadlineMs < p.cutoffMs || m.doom != contract.Executed && m.hiddenFrom <= p.round:
		// It was not offered in this round.
	default:
		p.round++
		p.takeBack()
		p.cutoffMs = max(p.cutoffMs, b.clockMs)
		if reason == contract.Expired && (m.voted || p.late) && service != nil {
			b.giveMargin(p, service)
		}
	}
}

// giveMargin follows a late round. A gateway has one round in which to pass calls itself. If its ballots take longer
// than the next expiry, as where blocks wait for finality, its passes are as void as its votes.
func (b *Block) giveMargin(p *pair, s *service) {
	waits := p.marginMs == 0 && b.leavesMarginToGateway(s)
	first := max(firstMarginBlocks*b.env.Interval, leastMargin)
	p.marginMs, p.late = min(max(2*p.marginMs, first.Milliseconds()), s.StallLimit().Milliseconds()), false
	if !waits {
		p.cutoffMs = max(p.cutoffMs, b.clockMs+p.marginMs)
	}
}

// leavesMarginToGateway reports whether a gateway that times the worker is at work. That one knows how long votes take,
// and passes only the calls that they would miss. The ledger's guess would give up others too (W4).
func (b *Block) leavesMarginToGateway(s *service) bool {
	return b.settings.gatewaysTimeCalls() &&
		b.stall().workersMs()-b.worker(s.Name).attendedMs < s.StallLimit().Milliseconds()
}

// offers reports whether a worker is to be shown a call, which it is unless the call is sure to be rolled back (W3).
func (v *View) offers(p *pair, call *route.Message) bool {
	if call.Parcel != nil {
		if u, _ := v.use(p, call.Index); u.failure != "" {
			return false
		}
	}
	if call.Leg {
		if _, sound := v.openLeg(p, call); !sound {
			return false
		}
	}
	return call.DeadlineMs >= p.cutoffMs && v.remark(p, call.Index).doom == contract.Executed
}
