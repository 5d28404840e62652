package wire

import (
	"bytes"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// Outcome reads an outcome record of the source. A short one gives fields that match no call.
func Outcome(source string, record []byte) (event history.Event) {
	r := reader{bytes.NewBuffer(record)}
	text := func() string { return string(r.sized()) }
	octet := func() byte { b, _ := r.ReadByte(); return b }

	peer := text()
	event.Pair = escrow.Pair{From: source + "/" + text(), To: peer + "/" + text(), Lane: uint32(octet())}
	event.Index, event.Key = r.number(), text()
	r.hash()
	event.SavedHeight, event.Reason = r.number(), ferryv1.Reason(octet())
	flags := octet()
	if flags&4 != 0 {
		r.number()
		r.number()
	}
	if flags&8 != 0 {
		r.sized()
	}
	event.Waived, event.Result = flags&1 != 0, r.String()
	if event.Verdict = ferryv1.Verdict_VERDICT_ROLLED_BACK; event.Reason == ferryv1.Reason_REASON_UNSPECIFIED {
		event.Verdict = ferryv1.Verdict_VERDICT_EXECUTED
	}
	return event
}
