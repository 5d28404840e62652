package threads

import (
	"context"
	"runtime"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// A node's work comes in bursts, and a call waits for each. So it has a further thread for each threadCores that it
	// uses. On one thread a burst is then short, and waking others would be a fifth of its cost. See
	// journal/cheaper-block.md and journal/hub-turn.md.
	threadCores = 0.2
	// It gains threads once it has used leastWork, and loses them only after longestWindow.
	leastWork     = 100 * time.Millisecond
	longestWindow = 2 * wake.Beat
)

// A gauge tells how many threads a load needs.
type gauge struct {
	threads      int
	used, window time.Duration
}

// observe takes the CPU time that was used in the time since its last call.
func (g *gauge) observe(used, elapsed time.Duration) {
	g.used, g.window = g.used+used, g.window+elapsed
	if g.window < longestWindow && g.used < leastWork {
		return
	}
	needed := 1 + int(g.used.Seconds()/g.window.Seconds()/threadCores)
	if g.window >= longestWindow || needed > g.threads || g.threads == 1 {
		*g = gauge{threads: needed}
	}
}

// FitLight is Fit for a node. It looks at each beat, and after each garbage collection.
func FitLight() (stop func()) { return start(followGauge) }

func followGauge(ctx context.Context, collected wake.Signal) {
	most := runtime.GOMAXPROCS(0)
	defer use(most)
	g := gauge{threads: most} // A start is a rush of work.
	for began, used := time.Now(), cpuTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-collected:
		case <-time.After(wake.NextBeat()):
		}
		now, total := time.Now(), cpuTime()
		g.observe(total-used, now.Sub(began))
		use(min(g.threads, most))
		began, used = now, total
	}
}
