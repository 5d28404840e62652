package threads

import (
	"context"
	"runtime"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// A node's work comes in bursts, and a call waits for each. So it keeps to one thread only under lightCores, where
	// a burst is short and waking threads is a fifth of its cost. See journal/cheaper-block.md.
	lightCores = 0.2
	// Its load is judged once it has used leastWork, or after longestWindow.
	leastWork     = 100 * time.Millisecond
	longestWindow = 2 * wake.Beat
)

// A gauge tells a light load from a heavy one. Its zero value is light.
type gauge struct {
	heavy        bool
	used, window time.Duration
}

// observe takes the CPU time that was used in the time since its last call.
func (g *gauge) observe(used, elapsed time.Duration) {
	g.used, g.window = g.used+used, g.window+elapsed
	if g.window >= longestWindow || !g.heavy && g.used >= leastWork {
		*g = gauge{heavy: g.used.Seconds() >= lightCores*g.window.Seconds()}
	}
}

// FitLight is Fit for a node. It looks at each beat, and after each garbage collection.
func FitLight() (stop func()) { return start(followGauge) }

func followGauge(ctx context.Context, collected wake.Signal) {
	threads := map[bool]int{false: 1, true: runtime.GOMAXPROCS(0)}
	defer use(threads[true])
	g := gauge{heavy: true} // A start is a rush of work.
	for began, used := time.Now(), cpuTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-collected:
		case <-time.After(wake.NextBeat()):
		}
		now, total := time.Now(), cpuTime()
		g.observe(total-used, now.Sub(began))
		use(threads[g.heavy])
		began, used = now, total
	}
}
