package offer

import (
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func TestACallIsTimedOnlyAsItsWorkerListsItW6(t *testing.T) {
	r, sent := besideTheDead(t, 0, true), time.Now()
	r.handOut(r.waiting, sent)
	h, now := r.waiting.current, sent.Add(time.Minute)
	for _, c := range []struct {
		what   string
		listed *ferryv1.RunInHand
		want   time.Duration
	}{
		{"another call", &ferryv1.RunInHand{Index: 2, HeldMs: 9000}, 0},
		{"the call", &ferryv1.RunInHand{Index: 1, HeldMs: 9000}, 9 * time.Second},
		{"the call, since before it was sent", &ferryv1.RunInHand{Index: 1, HeldMs: 1 << 63}, time.Minute},
	} {
		c.listed.Pair = r.pairOf(r.waiting)
		r.desk.takeHands(&ferryv1.Hands{Runs: []*ferryv1.RunInHand{c.listed}}, now)
		if held := r.desk.held(h, now); held != c.want {
			t.Errorf("after a list with %s, it has been held for %v", c.what, held)
		}
	}
	r.desk.takeHands(new(ferryv1.Hands), now)
	if held := r.desk.held(h, now.Add(time.Hour)); held != time.Hour {
		t.Errorf("after an hour of silence, it has been held for %v", held)
	}
}
