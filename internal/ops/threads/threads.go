// Package threads runs a process on one thread for as long as one is enough.
//
// A request passes through a chain of goroutines. While threads are idle, the runtime wakes one at each
// link of the chain, and the waking costs more than the request. One thread runs the chain straight through.
package threads

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// period is how long a burst can be kept to one thread. A look wakes two threads, which a process under
	// idleCores would notice in its cost, so that one looks only once in idlePeriod. Under quietCores it waits for
	// the beat, or for a collection.
	period     = 50 * time.Millisecond
	idlePeriod = 250 * time.Millisecond
	idleCores  = 0.1
	quietCores = 0.02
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

// pause is the time until the next look, after a period that used so many cores.
func (g *governor) pause(cores float64) time.Duration {
	switch {
	case g.all || cores >= idleCores:
		return period
	case cores >= quietCores:
		return idlePeriod
	}
	now := time.Now()
	return wake.BeatAfter(now.Add(idlePeriod)).Sub(now)
}

// Fit moves the process between one thread and as many as it has now. When stop returns it has them all again,
// so a later Fit finds them.
func Fit() (stop func()) { return start(govern) }

// start runs a governor, and tells it of each garbage collection, which any rush of work soon brings.
func start(govern func(context.Context, wake.Signal)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	collected := wake.NewSignal()
	var watch func(struct{})
	watch = func(struct{}) {
		if wake.Raise(collected); ctx.Err() == nil {
			runtime.AddCleanup(new(*byte), watch, struct{}{})
		}
	}
	watch(struct{}{})
	var running sync.WaitGroup
	running.Go(func() { govern(ctx, collected) })
	return func() {
		cancel()
		running.Wait()
	}
}

func govern(ctx context.Context, collected wake.Signal) {
	most := runtime.GOMAXPROCS(0)
	if most == 1 {
		return
	}
	defer use(most)
	timer := time.NewTimer(period)
	defer timer.Stop()
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	var g governor
	var rush wake.Signal // nil unless the process is quiet
	for began, used := time.Now(), cpuTime(); ; {
		if g.all {
			use(most)
		} else {
			use(1)
		}
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-rush:
			began, used, rush = time.Now(), cpuTime(), nil
			timer.Reset(period)
			continue
		}
		now, total := time.Now(), cpuTime()
		metrics.Read(waiting)
		cores := float64(total-used) / float64(now.Sub(began))
		if rush == nil { // At a beat, every chore waits at once.
			g.observe(cores, waiting[0].Value.Uint64())
		}
		pause := g.pause(cores)
		timer.Reset(pause)
		if began, used, rush = now, total, nil; pause > idlePeriod {
			rush = collected
		}
	}
}

func use(threads int) {
	wake.SetAlone(threads == 1)
	runtime.GOMAXPROCS(threads)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
