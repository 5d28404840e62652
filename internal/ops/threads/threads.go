// Package threads keeps a process's threads from waking for nothing.
//
// A request passes through a chain of goroutines. While threads are idle, the runtime wakes one at each
// link of the chain, and the waking costs more than the request. One thread runs the chain straight through,
// which Fit arranges for as long as one is enough. Slacken spaces the wake-ups that the runtime makes by itself.
package threads

import (
	"context"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	// period is how long a burst can be kept to one thread.
	period = 50 * time.Millisecond
	// One thread is too few once it is this busy, or this many goroutines wait for it. The second
	// shows on a machine too busy to give the thread a whole core.
	busyCores = 0.8
	longQueue = 8
	// One thread is tried again after so many periods under calmCores. That is above busyCores because
	// the same work takes more CPU on several threads.
	calmCores   = 0.95
	calmPeriods = 20
)

// A governor decides between one thread and all of them. Its zero value is on one.
type governor struct {
	all bool
	// calm counts the periods in a row for which one thread would have done.
	calm int
}

// observe takes one period: the cores that were used, and the goroutines that waited at its end.
func (g *governor) observe(cores float64, waiting uint64) {
	switch {
	case waiting >= longQueue, cores >= calmCores, cores >= busyCores && !g.all:
		*g = governor{all: true}
	case g.all:
		g.calm++
		g.all = g.calm < calmPeriods
	}
}

// Fit moves the process between one thread and as many as it has now, until ctx ends.
func Fit(ctx context.Context) {
	most := runtime.GOMAXPROCS(0)
	if most == 1 {
		return
	}
	defer runtime.GOMAXPROCS(most)
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	var g governor
	for began, used := time.Now(), cpuTime(); ; {
		if g.all {
			runtime.GOMAXPROCS(most)
		} else {
			runtime.GOMAXPROCS(1)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, total := time.Now(), cpuTime()
		metrics.Read(waiting)
		g.observe(float64(total-used)/float64(now.Sub(began)), waiting[0].Value.Uint64())
		began, used = now, total
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
