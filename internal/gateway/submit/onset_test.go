package submit

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestASurgeAtASlowWorkerIsRefusedBeforeItsCallsExpire(t *testing.T) {
	const timeout = 10 * time.Second
	m := newModel(t)
	m.peerRoom = capacity
	m.spread("slow", 10, capacity/2, 1)
	m.spread("slow", 40, 5*capacity, 1)
	if m.refused["busy"] == 0 {
		t.Fatal("the surge met no limit")
	}
	var wrong error
	if m.slowest > timeout {
		wrong = fmt.Errorf("a call was saved that then waited for %v", m.slowest)
	}
	openbug.Shows(t, "The first seconds of a surge are saved, and may expire", wrong)
}
