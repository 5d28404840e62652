package steady

import (
	"testing"
	"time"
)

func TestR24SmallGainsAddUpToSteps(t *testing.T) {
	const tick = 20 * time.Millisecond
	for name, gain := range map[string]time.Duration{
		"no gain": 0, "a slew of a twelfth": tick / 12, "steps of 40 ms": 40 * time.Millisecond,
		"steps of 4 s": 4 * time.Second,
	} {
		var steps Steps
		var elapsed, gained, counted time.Duration
		start := time.Unix(1e9, 0)
		stamp := start
		steps.Note(start, 0)
		for block := range 300 {
			for range 10 {
				elapsed, gained = elapsed+tick, gained+gain
				steps.Note(start.Add(elapsed+gained), elapsed)
			}
			counted, stamp = counted+steps.Since(stamp), start.Add(elapsed+gained)
			if counted > gained || counted < gained-leastStep {
				t.Fatalf("%s: by block %d the clock has gained %v, and %v is counted", name, block, gained, counted)
			}
		}
	}
}
