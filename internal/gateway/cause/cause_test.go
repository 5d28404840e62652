package cause_test

import (
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/event"
)

func TestAPeerThatHasNamedNoFeaturesGivesBackpressureL1(t *testing.T) {
	for _, advised := range []time.Duration{0, 200 * time.Millisecond} {
		got := cause.OfRefusal(&event.Result{Code: event.Unsupported, RetryAfter: advised})
		if got.Cause != ferryv1.Cause_CAUSE_BACKPRESSURE || got.Retry != ferryv1.Retry_RETRY_SAME_KEY ||
			got.RetryAfterMs == 0 {
			t.Errorf("if the ledger advises a pause of %v, the app gets %v", advised, got)
		}
	}
}
