package gateway

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/transport/pace"
)

func TestOnlyAnEagerStreamDozesAndNeverNearACut(t *testing.T) {
	var plan pace.Plan
	hold := func(now time.Time) time.Duration {
		hold, _ := plan.Hold(now, pace.AppGuard)
		return hold
	}
	app, start := habit{}, time.Now()
	app.doze(start, false, hold)
	if app.doze(start, false, hold) != 0 {
		t.Error("it dozed without knowing the next cut")
	}
	cut := start.Add(time.Second)
	plan.Learn(start, start, []int64{time.Second.Microseconds()})
	if app.doze(start.Add(eagerGap), false, hold) != 0 {
		t.Error("it dozed for messages that come seldom")
	}
	for now := app.last; now.Before(cut); now = now.Add(2 * time.Millisecond) {
		doze, spare := app.doze(now, false, hold), cut.Sub(now)-pace.AppGuard
		if (doze > 0) != (spare > 0) || doze > max(spare, 0) {
			t.Fatalf("with %v to spare it dozed for %v", spare, doze)
		}
	}
	var paced habit
	paced.doze(start, true, hold)
	if paced.doze(start, false, hold) != 0 {
		t.Error("it dozed for an app that holds its own calls")
	}
}
