package broker

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/skip"
)

// Suspect is what a node keeps of a run that has hung, or has ended its process. The run's block is lost, so the ledger
// may know nothing of the call.
type Suspect struct {
	skip.Order
	DeadlineMs int64
	// Differs says that it returned, but did something else on other validators.
	Differs bool `json:",omitempty"`
}

// Suspect names the run in any block.
func (r Run) Suspect() Suspect { return Suspect{Order: r.Order(), DeadlineMs: r.DeadlineMs} }

// Explain names it for an operator.
func (s Suspect) Explain() string {
	if s.Differs {
		return s.String() + skip.Differs
	}
	return s.String()
}

// Spares reports whether no run can have a suspect's name any more, once a block's clock has shown a time.
func (v *View) Spares(suspect Suspect, clockMs int64) bool {
	call := suspect.Call
	if call.TakesMark() && call.Key == "" {
		return true
	}
	if call.Handler == "Send" || call.Handler == "Propose" {
		known := v.keyed(new(idOf(call.Service(), call.Key)), call.Service(), call.Key)
		return known.saved()
	}
	p, err := v.find(namedPair(call.Pair))
	if err != nil {
		return false
	}
	switch call.Handler {
	case "Execute", "Prepare":
		return call.Index <= p.done || v.barred(p) || clockMs > suspect.DeadlineMs ||
			v.remark(p, call.Index).doom == contract.Cancelled
	case "Callback", "Rollback":
		// A deal can end at its source before its first leg has a receipt.
		if call.Index > max(p.received, p.outbound) {
			return false
		}
		late, _ := v.pendingCall(p, call.Index)
		return late.waived || v.remark(p, call.Index).waived ||
			v.callStatus(p, call.Index).GetStage() == ferryv1.Stage_STAGE_SETTLED
	case "Abandon", "Commit", "Abort":
		d, pending := v.deferred(p, call.Index)
		return call.Index <= p.done && (!pending || d.isLeg() && v.leg(d.deal).waived)
	}
	return false
}

// SkippedSince reports whether a block from some height on has obeyed an order against a call.
func (v *View) SkippedSince(call skip.Call, height uint64) bool {
	for number := v.logLength(); number > 0; number-- {
		// An entry's height only rises, so none is below that of a skip before it.
		if entry := v.logEntry(number); entry.Height < height || entry.Skip == call.String() {
			return entry.Height >= height
		}
	}
	return false
}
