package submit

import (
	"testing"
	"time"
)

func TestASurgeAtASlowWorkerIsRefusedBeforeItsCallsExpire(t *testing.T) {
	const timeout = 10 * time.Second
	m := newHurried(t)
	m.peerRoom = capacity
	m.spread("slow", 10, capacity/2, 1)
	m.spread("slow", 40, 5*capacity, 1)
	if m.refused["busy"] == 0 {
		t.Fatal("the surge met no limit")
	}
	if m.slowest > timeout {
		t.Errorf("a call was saved that then waited for %v", m.slowest)
	}
}
