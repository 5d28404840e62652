package host_test

import (
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// A name that is not UTF-8 cannot be encoded, so it would break every watcher's stream and every survey.
func TestAnotherNodeCannotSpoilNoticesWithACarriersName(t *testing.T) {
	f := newFixture(t)
	stream := f.watch(f.relay)
	if admission, detail := f.Host.Offer(f.peer.Call("echo", "a"),
		"\xff"); admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
		t.Fatalf("the delivery is %s: %s", admission, detail)
	}
	if _, err := f.relay.Survey(f.ctx, &ledgerv1.SurveyRequest{}); err != nil {
		t.Errorf("survey: %v", err)
	}
	if _, cursors := f.news(stream); len(cursors) != 1 || cursors[0].GetPending() != 1 ||
		cursors[0].GetCarrier() != "" {
		t.Errorf("a watcher heard %v", cursors)
	}
}
