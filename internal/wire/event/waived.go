package event

import "tidewater.example/ferry/contract"

// WaivedResult is the Result of a second verdict whose Commit, Abort or Abandon an admin gave up.
const WaivedResult = "waived"

// Waived reports whether the verdict has that result from the broker. A worker's completion may have any.
func (v *Verdict) Waived() bool {
	completed := v.Reason == contract.Refused || v.Reason == contract.Executed && v.Deal == nil
	return v.WasPending && !completed && string(v.Result) == WaivedResult
}
