package broker

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/skip"
)

// Spares reports whether a handler can no longer run for a call, once a block's clock has shown a time.
func (v *View) Spares(call skip.Call, clockMs int64) bool {
	if call.Handler == "Send" || call.Handler == "Propose" {
		known := v.keyed(new(idOf(call.Service(), call.Key)), call.Service(), call.Key)
		return known.saved()
	}
	p, err := v.find(&ferryv1.Pair{
		From: call.Pair.From.String(), To: call.Pair.To.String(), Lane: uint32(call.Pair.Lane),
	})
	// A deal can end at its source before its first leg has a receipt.
	if err != nil || call.Index > max(p.received, p.outbound) {
		return false
	}
	switch call.Handler {
	case "Execute", "Prepare":
		return call.Index <= p.done || v.barred(p) || clockMs > v.inbox(p, call.Index).DeadlineMs ||
			v.remark(p, call.Index).doom == contract.Cancelled
	case "Callback", "Rollback":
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
