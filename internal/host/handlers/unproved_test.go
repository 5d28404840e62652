package handlers

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
)

func TestManySendsThatProveSlowAtOnceCostAFewBlocks(t *testing.T) {
	const services, each, few = 40, 125 * time.Millisecond, 8 * time.Second
	h, took := newTimed(t), time.Duration(0)
	for call := range 2 * provingRuns * services {
		service := fmt.Sprint(call % services)
		if h.allow(1, broker.Work{Service: service, Send: true}) != broker.Spent {
			h.ran(1, service, "Send", 1, each)
			took += each
		}
	}
	if took > few {
		t.Errorf("a block of a second takes %v", took)
	}
}

func TestManyQuickSendsWhoseFirstRunsAreLongAreNotRefused(t *testing.T) {
	const services = 40
	h := newTimed(t)
	for call := range 40 * services {
		service, each, height := fmt.Sprint(call%services), time.Microsecond, uint64(1+call/(20*services))
		if call < services {
			each = 40 * time.Millisecond
		}
		if h.allow(height, broker.Work{Service: service, Send: true}) == broker.Spent {
			t.Fatalf("call %d is refused", call)
		}
		h.ran(height, service, "Send", 1, each)
	}
}

func TestABlockThatIsCutAgainForASlowSendLimitsThoseThatHaveNeverRun(t *testing.T) {
	h := newTimed(t)
	const sendOfTwo = 5
	h.ran(1, "one", "Send", 2*provingRuns, 100*time.Millisecond)
	h.blames(1, nil, "one")
	if again, next := h.limits(timedServices, 0), h.limits(timedServices, 1); again[sendOfTwo].Runs != crowdRuns ||
		next[sendOfTwo] != (broker.Limit{}) {
		t.Errorf("its limits are %v, and those of the next block %v", again, next)
	}
}
