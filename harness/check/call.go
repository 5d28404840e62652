package check

import (
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/harness/worker"
)

// These two repeat the protocol's limits on purpose: the checker takes nothing from the broker.
const (
	defaultTimeoutMs = uint32(10 * time.Minute / time.Millisecond)
	maxResultBytes   = 256 << 10
)

// origin is what is known of a call from outside the ledgers. It is empty for a call of an earlier run.
type origin struct {
	spec *app.Spec
	// call is nil for a follow-on call.
	call *record.Call
}

func (j *pairJudge) judgeSlot(index uint32, s *slot) {
	witnessed := !j.served || j.judgeCommit(index, s)
	var known origin
	if s.send != nil {
		known = j.judgeSend(index, s)
	}
	j.judgeDecision(index, s, known, witnessed)
	if s.turn() != nil {
		j.noteVerdict(s.turn())
	}
	j.judgeSettlement(index, s, known)
	if known.call != nil {
		j.judgeAnswers(index, s, known.call)
	}
	if known.spec == nil || s.outcome != nil {
		return
	}
	if s.verdict == nil {
		j.report.leaveOpen(j.place(j.pair, index), "saved and not decided")
	} else {
		j.report.leaveOpen(j.place(j.pair, index), "decided and not settled")
	}
}

// judgeSend matches a saved call with what its client sent.
func (j *pairJudge) judgeSend(index uint32, s *slot) origin {
	id := s.send.ID
	client := j.Client(id)
	if client == nil {
		return origin{}
	}
	if id.Number() >= client.Len() {
		j.violate(Altered, index, "no client sent call %x", id)
		return origin{}
	}
	sent := client.Call(id.Number())
	known, pair, timeoutMs, fact := origin{spec: &sent.Spec, call: sent}, j.Pairs[sent.Pair], sent.TimeoutMs,
		uint32(factSaved)
	if id.IsFollowOn() {
		known, timeoutMs, fact = origin{spec: &app.FollowOnSpec}, 0, factFollowOnSaved
		pair.From, pair.To = pair.To, pair.From
		j.report.FollowOns++
	} else {
		j.report.Saved++
		if s.execution != nil {
			fact |= factExecuted
		}
		if s.outcome != nil {
			fact |= factSettled
		}
	}
	if j.facts[id.Origin()][id.Number()].Or(fact)&fact&(factSaved|factFollowOnSaved) != 0 {
		j.violate(SavedTwice, index, "call %x has another index too", id)
	}
	if pair != j.Pairs[j.pair] {
		j.violate(Altered, index, "call %x was sent on another pair", id)
	}
	if timeoutMs == 0 {
		timeoutMs = defaultTimeoutMs
	}
	if s.send.Detail != timeoutMs {
		j.violate(Altered, index, "sent with a timeout of %d ms and saved with %d ms", timeoutMs, s.send.Detail)
	}
	if j.buffer = app.AppendPayload(j.buffer[:0], id, *known.spec); app.Sum(j.buffer) != s.send.Sum {
		j.violate(Altered, index, "the saved payload is not the one sent")
	}
	return known
}

// judgeDecision holds the destination to R3.
func (j *pairJudge) judgeDecision(index uint32, s *slot, known origin, witnessed bool) {
	executed := s.verdict != nil && s.verdict.Reason == contract.Executed
	switch {
	case !witnessed:
	case executed && s.execution == nil:
		j.violate(Split, index, "the verdict is executed, and the app has no trace of it")
	case !executed && s.execution != nil:
		j.violate(Split, index, "the app kept an execution that has no executed verdict")
	case executed && s.execution.Height != s.verdict.Height:
		j.violate(Split, index, "executed at height %d and decided at %d", s.execution.Height, s.verdict.Height)
	}
	if s.verdict == nil {
		return
	}
	if s.send == nil {
		if s.verdict.Height <= j.destination.Horizon {
			j.violate(Unsaved, index, "decided at height %d, and no finalized block saved it", s.verdict.Height)
		}
		return
	}
	if s.execution != nil && (s.execution.ID != s.send.ID || s.execution.Sum != s.send.Sum) {
		j.violate(Altered, index, "the payload that executed (call %x) is not the one saved (call %x)",
			s.execution.ID, s.send.ID)
	}
	deadlineMs := j.source.Blocks[s.send.Height-1].TimeMs + int64(s.send.Detail)
	lateMs := j.destination.Blocks[s.verdict.Height-1].TimeMs - deadlineMs
	if s.deferral != nil {
		j.judgeDeferral(index, s, known.spec, deadlineMs)
	} else if expired := s.verdict.Reason == contract.Expired; expired != (lateMs > 0) {
		j.violate(WrongExpiry, index, "%s with the destination's block time at the deadline %+d ms",
			s.verdict.Reason, lateMs)
	}
	if s.verdict.Reason == contract.Stalled {
		j.judgeStall(index, s, known.spec, deadlineMs)
	}
	if known.spec == nil {
		return
	}
	if !j.grounded(s.verdict.Reason, known) {
		j.violate(WrongVerdict, index, "%s, for a call with %+v", s.verdict.Reason, *known.spec)
	}
	if s.execution != nil {
		if j.buffer = app.AppendResult(j.buffer[:0], s.send.ID, s.send.Sum, known.spec.ResultBytes); s.commit != nil {
			j.buffer = worker.AppendTicket(j.buffer, s.commit.Ticket)
		}
		if app.Sum(j.buffer) != s.execution.Detail {
			j.violate(Altered, index, "the result is not the one that the payload asks for")
		}
	}
}

// grounded reports whether the call gave cause for the verdict. Expiries and stalls are judged by the clock.
func (j *pairJudge) grounded(reason contract.Reason, known origin) bool {
	spec, resultBytes := known.spec, known.spec.ResultBytes
	if j.served {
		resultBytes += worker.TicketBytes
	}
	fails := spec.Behaviour&app.Panic != 0 || resultBytes > maxResultBytes
	switch reason {
	case contract.Executed:
		return !fails && spec.Behaviour&app.Refuse == 0 && spec.StallMs != app.StallForever
	case contract.Refused:
		return spec.Behaviour&app.Refuse != 0
	case contract.Failed:
		return fails
	case contract.Cancelled:
		return known.call != nil && known.call.Marks&record.Cancelled != 0
	}
	return reason == contract.Expired || reason == contract.Stalled
}

// judgeSettlement holds the source to R4 and R6.
func (j *pairJudge) judgeSettlement(index uint32, s *slot, known origin) {
	if s.outcome == nil {
		if s.handler != nil {
			j.violate(Split, index, "the app kept a run of its handler, and no outcome was applied")
		}
		return
	}
	switch {
	case s.send == nil:
		j.violate(Unsaved, index, "settled at height %d, and no finalized block saved it", s.outcome.Height)
	case s.verdict == nil:
		if s.outcome.Height <= j.source.Horizon {
			j.violate(Split, index, "%s on the source, and the destination never decided it", s.outcome.Reason)
		}
	case s.verdict.Reason != s.outcome.Reason:
		j.violate(Split, index, "%s on the destination and %s on the source", s.verdict.Reason, s.outcome.Reason)
	case s.execution != nil && s.execution.Detail != s.outcome.ResultSum:
		j.violate(Altered, index, "the result changed on its way back")
	}
	kind := app.RolledBack
	if s.outcome.Reason == contract.Executed {
		kind = app.CalledBack
	}
	switch {
	case s.outcome.Waived && s.handler != nil:
		j.violate(Split, index, "its handler ran and was also waived")
	case s.outcome.Waived:
	case s.handler == nil:
		j.violate(Split, index, "settled with no run of its handler and no waiver")
	case s.handler.Kind != kind || s.handler.Detail != uint32(s.outcome.Reason) || s.handler.Height != s.outcome.Height:
		j.violate(Split, index, "%s at height %d, and the app was %s at height %d", s.outcome.Reason, s.outcome.Height,
			s.handler.Kind, s.handler.Height)
	case s.handler.ID != s.id() || s.handler.Sum != s.outcome.ResultSum:
		j.violate(Altered, index, "the handler got another call's key or result")
	case known.spec != nil && known.spec.Behaviour&app.CallbackFails != 0:
		j.violate(Split, index, "the writes of a failed handler were kept")
	}
	if known.call == nil {
		return
	}
	switch s.outcome.Reason {
	case contract.Executed:
		j.report.Executed++
	case contract.Expired:
		j.report.Expired++
		fallthrough
	default:
		j.report.RolledBack++
	}
	if s.outcome.Waived {
		j.report.Waived++
	}
}

// judgeAnswers compares what the client heard with what happened.
func (j *pairJudge) judgeAnswers(index uint32, s *slot, call *record.Call) {
	switch {
	case call.Index != 0 && call.Index != index:
		j.violate(Misheard, index, "the client was told index %d", call.Index)
	case call.HeardUs == 0:
	case s.verdict == nil:
		j.violate(Misheard, index, "the client heard %s, and the destination never decided it", call.Reason)
	case call.Reason != s.verdict.Reason:
		j.violate(Misheard, index, "the client heard %s, and the verdict is %s", call.Reason, s.verdict.Reason)
	case s.outcome != nil && call.ResultSum != s.outcome.ResultSum:
		j.violate(Misheard, index, "the client heard another result")
	}
}
