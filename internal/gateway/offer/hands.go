package offer

import (
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/limit"
)

// The order of runs only shows that a worker could have begun one. A heartbeat may list those that it has, and for how
// long. No other is then timed (W6). See journal/calls-in-hand.md.

// takeHands sets the clock of each run by a worker's list. If the worker then falls silent, the clocks run on.
func (d *desk) takeHands(hands *ferryv1.Hands, now time.Time) {
	type call struct {
		from  caller
		index uint64
	}
	listed := make(map[call]uint64, min(len(hands.Runs), d.concurrency))
	for _, run := range hands.Runs[:min(len(hands.Runs), d.concurrency)] {
		listed[call{callerOf(run.Pair), run.Index}] = run.HeldMs
	}
	for _, h := range d.timed() {
		heldMs := listed[call{h.pair.from, h.open[0]}]
		held := time.Duration(min(heldMs, uint64(limit.Timeout.Milliseconds()))) * time.Millisecond
		if sent := max(now.Sub(h.sent), 0); d.overstays(h) {
			h.heldBefore = held - sent
		} else {
			h.begun, h.carrying = now.Add(-min(held, sent)), d.carrying
		}
	}
}

func (s *stream) takeHands(hands *ferryv1.Hands) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.desk != nil {
		s.desk.takeHands(hands, time.Now())
	}
}
