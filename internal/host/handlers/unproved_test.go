package handlers

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/openbug"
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
	var wrong error
	if took > few {
		wrong = fmt.Errorf("a block of a second takes %v", took)
	}
	openbug.Shows(t, "Many slow Send handlers that begin together hold up their ledger once", wrong)
}
