package event_test

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
)

func TestTheFourthReleaseCannotMisreadALongCallsVerdicts(t *testing.T) {
	for _, v := range []event.Verdict{{}, {Reason: contract.Failed}, {Reason: contract.Pending}, {WasPending: true}} {
		section := codec.NewReader(v.AppendTo(nil))
		now := codec.NewReader(section.Bytes())
		then := now
		got := event.ReadVerdict(&now)
		if now.Done() != nil || got.Reason != v.Reason || got.WasPending != v.WasPending {
			t.Errorf("%+v is read as %+v", v, got)
		}
		_, _, _, _ = event.ReadPlace(&then), then.Byte(), then.Bytes(), then.Rest()
		if long := v.WasPending || v.Reason == contract.Pending; long != (then.Done() != nil) {
			t.Errorf("that release's decoder gives the error %v for %+v", then.Done(), v)
		}
	}
}
