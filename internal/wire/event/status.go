package event

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
)

// Status is the record of a call whose outcome a ledger applied in the given block. It shares the outcome's bytes.
func (o *Outcome) Status(ledger string, height uint64, timeMs int64) *ferryv1.CallStatus {
	savedMs := timeMs - o.AgeMs
	status := &ferryv1.CallStatus{
		Stage: ferryv1.Stage_STAGE_SETTLED, Key: o.Key, Index: o.Index, ContentDigest: o.Digest[:],
		Pair: &ferryv1.Pair{
			From: ledger + "/" + o.Pair.From, To: o.Peer + "/" + o.Pair.To, Lane: uint32(o.Pair.Lane),
		},
		SavedHeight: o.SavedHeight, SavedUnixMs: savedMs, DeadlineUnixMs: savedMs + o.TimeoutMs,
		CancelSent:    o.CancelSent,
		SettledHeight: height, SettledUnixMs: timeMs, Waived: o.Waived, Parent: ParentOf(ledger, o.Parent),
		Token:   o.Token,
		Verdict: ferryv1.Verdict_VERDICT_ROLLED_BACK, Reason: ferryv1.Reason(o.Reason), Result: o.Result,
		Deal: o.Deal.Status(), Agreed: o.Agreed,
	}
	status.Attachments, status.ResultAttachments = ShowAttachments(o.Attachments, status.Deal),
		o.ResultAttachments.Status()
	if o.Reason == contract.Executed {
		status.Verdict = ferryv1.Verdict_VERDICT_EXECUTED
	}
	return status
}
