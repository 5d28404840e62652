package threads

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestGovernorRisesAtOnceAndFallsSlowly(t *testing.T) {
	var g governor
	for i, step := range []struct {
		periods int
		cores   float64
		waiting uint64
		all     bool
	}{
		{100, 0.7, longQueue - 1, false},
		{1, 0.9, 0, true},
		{calmPeriods - 1, 0.1, 0, true},
		{1, 3, 0, true},
		{calmPeriods - 1, 0.9, 0, true},
		{1, 0.9, 0, false},
		{2 * calmPeriods, 0.3, longQueue, true},
	} {
		for range step.periods {
			if g.observe(step.cores, step.waiting); g.all != step.all {
				t.Fatalf("step %d: all threads is %v", i, g.all)
			}
		}
	}
}

func TestFitFollowsTheWorkAndRestoresTheThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	patience, giveUp := context.WithTimeout(t.Context(), time.Minute)
	defer giveUp()
	await := func(threads int) {
		for runtime.GOMAXPROCS(0) != threads {
			if time.Sleep(time.Millisecond); patience.Err() != nil {
				t.Fatalf("still on %d threads, not %d", runtime.GOMAXPROCS(0), threads)
			}
		}
	}
	var running sync.WaitGroup
	fitting, stop := context.WithCancel(patience)
	running.Go(func() { Fit(fitting) })
	await(1)
	working, rest := context.WithCancel(patience)
	for range 2 * longQueue {
		running.Go(func() {
			for working.Err() == nil {
				runtime.Gosched()
			}
		})
	}
	await(3)
	rest()
	await(1)
	stop()
	if running.Wait(); runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("it left %d threads", runtime.GOMAXPROCS(0))
	}
}
