package threads

import (
	"testing"
	"time"
)

func TestAGaugeRisesWithARushAndNotWithOneBlock(t *testing.T) {
	const ms = time.Millisecond
	g := gauge{threads: 1}
	for i, step := range []struct {
		used, elapsed time.Duration
		threads       int
	}{
		{30 * ms, 30 * ms, 1},
		{80 * ms, 2000 * ms, 1},
		{120 * ms, 180 * ms, 4},
		{150 * ms, 2500 * ms, 4}, // the pause between two large blocks
		{900 * ms, 1500 * ms, 2},
		{1500 * ms, 1000 * ms, 8},
		{100 * ms, 4000 * ms, 1},
	} {
		if g.observe(step.used, step.elapsed); g.threads != step.threads {
			t.Fatalf("step %d: %d threads", i, g.threads)
		}
	}
}
