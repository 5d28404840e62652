package gateway

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/transport/pace"
)

func TestOnlyAnEagerStreamDozesAndNeverNearACut(t *testing.T) {
	q, start := newQueue(Limits{}), time.Now()
	d := dozer{queue: q}
	if d.received(start, false); d.received(start, false) != 0 {
		t.Error("it dozed without knowing the next cut")
	}
	cut := start.Add(time.Second)
	q.plan.Learn(start, start, []int64{time.Second.Microseconds()})
	if d.received(start.Add(eagerGap), false) != 0 {
		t.Error("it dozed for messages that come seldom")
	}
	for now := d.last; now.Before(cut); now = now.Add(2 * time.Millisecond) {
		doze, spare := d.received(now, false), cut.Sub(now)-pace.AppGuard
		if (doze > 0) != (spare > 0) || doze > max(spare, 0) {
			t.Fatalf("with %v to spare it dozed for %v", spare, doze)
		}
	}
	paced := dozer{queue: q}
	if paced.received(start, true); paced.received(start, false) != 0 {
		t.Error("it dozed for an app that holds its own calls")
	}
}
