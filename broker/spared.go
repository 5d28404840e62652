package broker

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/skip"
)

// Spares reports whether the handler that would decide a call can no longer run for it, once a block's clock has shown
// a time. The call is then decided, expired, cancelled or from a caller that is barred.
func (v *View) Spares(call skip.Call, clockMs int64) bool {
	if call.Handler != "Execute" && call.Handler != "Prepare" {
		return false
	}
	p, err := v.find(&ferryv1.Pair{
		From: call.Pair.From.String(), To: call.Pair.To.String(), Lane: uint32(call.Pair.Lane),
	})
	if err != nil || call.Index > p.received {
		return false
	}
	return call.Index <= p.done || v.barred(p) || clockMs > v.inbox(p, call.Index).DeadlineMs ||
		v.remark(p, call.Index).doom == contract.Cancelled
}
