package threads

import (
	"testing"
	"time"
)

func TestAGaugeRisesWithARushAndNotWithOneBlock(t *testing.T) {
	const ms = time.Millisecond
	var g gauge
	for i, step := range []struct {
		used, elapsed time.Duration
		heavy         bool
	}{
		{30 * ms, 30 * ms, false},
		{80 * ms, 2000 * ms, false},
		{120 * ms, 150 * ms, true},
		{150 * ms, 2500 * ms, true}, // the pause between two large blocks
		{900 * ms, 1500 * ms, true},
		{100 * ms, 4000 * ms, false},
	} {
		if g.observe(step.used, step.elapsed); g.heavy != step.heavy {
			t.Fatalf("step %d: heavy is %v", i, g.heavy)
		}
	}
}
