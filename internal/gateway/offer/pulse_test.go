package offer

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/txn"
)

const testBeat = 50 * time.Millisecond

// beating has a run in hand, and has just left a gap between two heartbeats.
func beating(t *testing.T, gap time.Duration) (*roster, time.Time) {
	r, now := besideTheDead(t, 1, true), time.Now()
	r.desk.pulse.every = testBeat
	r.handOut(r.waiting, now.Add(-gap))
	r.desk.hear(now)
	return r, now
}

func TestACopyThatMissesItsHeartbeatsGivesWayToALiveOneAndSummonsNoOtherW5(t *testing.T) {
	r, now := beating(t, testBeat)
	if ops := r.ifSilent(now.Add(5 * testBeat)); len(ops) > 0 {
		t.Errorf("with no other copy known to live, the stream submits %v", ops)
	}
	r.crew.hear(otherCopy, r.block)
	if ops := r.ifSilent(now.Add(3 * testBeat)); len(ops) > 0 {
		t.Errorf("after two missed heartbeats the stream submits %v", ops)
	}
	var leaving []uint32
	for _, op := range r.ifSilent(now.Add(5 * testBeat)) {
		if op.Kind == txn.Leave {
			leaving = append(leaving, txn.NameOf(op.Round))
		}
	}
	if len(leaving) != 1 || leaving[0] != ownCopy {
		t.Errorf("the stream takes out %v", leaving)
	}
}

func TestACopyIsAllowedTwiceTheGapsThatItHasLatelyLeftW5(t *testing.T) {
	r, now := beating(t, 6*testBeat)
	r.crew.hear(otherCopy, r.block)
	if ops := r.ifSilent(now.Add(11 * testBeat)); len(ops) > 0 {
		t.Errorf("the stream submits %v", ops)
	}
	for range 3 * pulseMemory / testBeat {
		now = now.Add(testBeat)
		r.desk.hear(now)
	}
	if got := r.desk.pulse.patience(); got != 4*testBeat {
		t.Errorf("after steady heartbeats it is allowed %v", got)
	}
}
