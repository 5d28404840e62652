package event_test

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
)

func TestAWorkersResultDoesNotPassForAWaiver(t *testing.T) {
	for _, c := range []struct {
		verdict event.Verdict
		waived  bool
	}{
		{event.Verdict{WasPending: true, Deal: []byte("leg")}, true},
		{event.Verdict{WasPending: true, Reason: contract.Expired}, true},
		{event.Verdict{WasPending: true}, false},
		{event.Verdict{WasPending: true, Reason: contract.Refused, Deal: []byte("leg")}, false},
		{event.Verdict{Reason: contract.Failed}, false},
	} {
		if c.verdict.Result = []byte(event.WaivedResult); c.verdict.Waived() != c.waived {
			t.Errorf("%+v is waived: %v", c.verdict, !c.waived)
		}
	}
}
