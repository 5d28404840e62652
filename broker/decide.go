package broker

import (
	"errors"
	"fmt"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// ruling is a verdict, or the hold that puts it off.
type ruling struct {
	hold   ferryv1.Hold
	reason contract.Reason
	// result is the receipt's body, or the text of a hold.
	result []byte
	// leg is set for one that reached its service. prepared tells one that is Pending from one that was deferred.
	leg      *route.LegBody
	prepared bool
	// attachments are the result's.
	attachments document.Refs
}

// decide writes the one verdict for the pair's next index, or holds the pair (R3). See journal/who-decides.md.
func (b *Block) decide(p *pair) bool {
	r := p.routes
	if p.awaitsAck() {
		// A call that is already stalling keeps its hold, or a busy route could restart its limit for ever (R5).
		if !p.held() || b.renewForAck(p) {
			b.holdUp(p, ferryv1.Hold_HOLD_UNACKED, "")
		}
		return false
	}
	call, _ := b.head(p)
	m, service := b.remark(p, call.Index), b.service(p.name.To)
	ruled := b.rule(p, &call, service, &m)
	if ruled.hold == ferryv1.Hold_HOLD_WORKER {
		b.followHolder(p)
	}
	if ruled.hold != ferryv1.Hold_HOLD_UNSPECIFIED {
		if p.hold != ruled.hold || b.waited(p) < service.StallLimit() {
			b.holdUp(p, ruled.hold, string(ruled.result))
			return false
		}
		ruled.reason = contract.Stalled
	}

	verdict := event.Verdict{Place: p.place(call.Index), Reason: ruled.reason, ResultAttachments: ruled.attachments}
	parcel := b.lendForResult(p, call.Index, ruled.attachments)
	if call.Parcel != nil {
		verdict.Attachments = b.verdictDocuments(p, call.Index, ruled.reason)
	}
	if service.isWorker() {
		// A proof of the verdict would otherwise show the worker what a barred caller sent.
		if verdict.Result = ruled.result; service.admits(p) {
			verdict.Payload = call.Body
		}
		if call.Leg {
			verdict.Payload = nil
		}
		if ruled.leg != nil {
			verdict.Payload = ruled.leg.Payload
		}
		b.produced += len(verdict.Payload)
		if ruled.reason == contract.Executed {
			b.longs.Add(b.events.Verdicts, call.Long)
		}
	}
	if service == nil || service.isWorker() {
		b.noteVerdict(p, &call, service, &m, ruled.reason)
	}
	if ruled.reason == contract.Pending {
		if verdict.Deal = b.keepDeferred(p, &call, &ruled); call.Leg {
			verdict.Terms = ruled.leg.Manifest.CopyOfTerms()
			b.produced += len(verdict.Terms)
		}
	}
	b.events.Verdicts = verdict.AppendTo(b.events.Verdicts)
	b.emit(&outgoing{
		p, route.Message{
			Kind: route.Receipt, Pair: p.name, Index: call.Index, Reason: ruled.reason, Body: ruled.result,
			Parcel: parcel,
		}, uint64(len(call.Body)),
	})
	p.usage.resultBytes += uint64(len(ruled.result))
	r.inbound.resultBytes += uint64(len(ruled.result))
	b.produced += len(ruled.result)
	r.undecided, r.decided = r.undecided-1, r.decided+1
	b.stats.Decided++
	b.granting.bytes += uint64(len(call.Body))
	b.noteUnstored(p, &call)
	b.finish(p, ruled.reason, m.stored)
	return true
}

// awaitsAck reports whether the pair's or its route's unacked results are over the window (R8).
func (p *pair) awaitsAck() bool {
	terms := &p.routes.peer.Accept
	return !p.routes.gone() && (p.window().resultBytes > terms.PairBytes || p.routes.owesResults())
}

// waited is how long the pair's head has been not ready.
func (b *Block) waited(p *pair) time.Duration {
	switch {
	case p.hold == ferryv1.Hold_HOLD_NOT_READY:
		return time.Duration(b.stall().nowMs-p.heldSinceMs) * time.Millisecond
	case p.hold != ferryv1.Hold_HOLD_WORKER:
		return 0
	case b.settings.gatewaysTimeCalls():
		return b.heldUp(p)
	}
	return time.Duration(b.stall().nowMs-b.awaitedSinceMs(p)) * time.Millisecond
}

func (b *Block) rule(p *pair, call *route.Message, service *service, m *remark) ruling {
	switch {
	case b.clockMs > call.DeadlineMs:
		return ruling{reason: contract.Expired}
	case m.doom == contract.Cancelled:
		return ruling{reason: contract.Cancelled}
	case service == nil:
		return ruling{reason: contract.UnknownService}
	case !service.admits(p):
		return ruling{reason: contract.NotAllowed}
	}
	if call.Parcel != nil {
		if ruled, stops := b.ruleOnDocuments(p, call.Index); stops {
			return ruled
		}
	}
	switch {
	case call.Leg:
		return b.ruleOnLeg(p, call, service, m)
	case service.isWorker():
		return b.ruleByVote(p, call, m)
	case service.handlers.Execute == nil:
		return ruling{reason: contract.Refused, result: []byte(codeNoHandler)}
	}
	return b.execute(p, call, "Execute", b.executor(p, call, service))
}

// execute runs the handler that decides a call.
func (b *Block) execute(
	p *pair, call *route.Message, name string, handler func(contract.Context, contract.Call) ([]byte, error),
) ruling {
	var result []byte
	// unfit says that the broker, and not the handler, has failed the run.
	unfit := false
	h := b.open(p.name.To, true)
	h.running, h.deadlineMs = name, call.DeadlineMs
	h.index, h.callBytes, h.mayDefer = call.Index, uint64(len(call.Body)), b.mayDefer(p, call)
	failed := h.run(func() (err error) {
		result, err = handler(h, contract.Call{
			Pair: b.addresses(p), Index: call.Index, Payload: h.lend(call.Body),
			Deadline: time.UnixMilli(b.inBlockTime(call.DeadlineMs)).UTC(), Waited: b.waited(p), Long: call.Long,
			Attachments: call.Documents().Attachments(),
		})
		size := uint64(len(result)) + parcelBytes(h.attachments)
		if limit := p.routes.peer.Send.PayloadBytes; err == nil && size > limit {
			unfit = true
			return fmt.Errorf("%s: %d > %d", codeResultTooLarge, size, limit)
		}
		if err == nil && h.wouldDropAttachments() {
			unfit = true
			return errors.New(codeInvalidRequest)
		}
		if err == nil && h.wouldStrand(call) {
			unfit = true
			return errors.New(codeMissingHandler)
		}
		return err
	})
	switch {
	case failed == nil && h.defers:
		return ruling{reason: contract.Pending}
	case failed == nil:
		h.noteResult(result)
		return ruling{result: b.arena.clone(result), attachments: h.attachments}
	case failed.notReady:
		return ruling{hold: ferryv1.Hold_HOLD_NOT_READY, result: []byte(failed.text)}
	case failed.panicked || unfit:
		return ruling{reason: contract.Failed, result: []byte(failed.text)}
	}
	return ruling{reason: contract.Refused, result: []byte(failed.text)}
}
