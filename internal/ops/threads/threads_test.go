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

func TestOnlyAnIdleProcessOnOneThreadLooksSeldom(t *testing.T) {
	one, all := governor{}, governor{all: true}
	if quiet := one.pause(0); quiet <= idlePeriod {
		t.Errorf("it pauses for %v when quiet", quiet)
	}
	if idle, working, wide := one.pause(0.02), one.pause(0.3), all.pause(0.02); idle != idlePeriod ||
		working != period || wide != period {
		t.Errorf("it pauses for %v when idle, %v at work and %v on all threads", idle, working, wide)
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
	defer running.Wait()
	stop := Fit()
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
	if runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("it left %d threads", runtime.GOMAXPROCS(0))
	}
}
