package handlers

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// R9: the runtime lets a thread sleep that has just lost its core, and the handler's sleep here stands for that.
func TestRunsThatOftenLoseTheirCoreCountNoWait(t *testing.T) {
	h, run := watched(t)
	h.share, h.watchdog = time.Hour, new(time.Timer)
	var one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &one); err != nil {
		t.Fatal(err)
	}
	for core := 0; one.Count() > 1; core++ {
		one.Clear(core)
	}
	// Each thread ends with its goroutine.
	shareCore := func() { runtime.LockOSThread(); _ = unix.SchedSetaffinity(0, &one) }
	ctx, stop := context.WithCancel(t.Context())
	var threads sync.WaitGroup
	threads.Go(func() {
		for shareCore(); ctx.Err() == nil; {
			interruptions()
		}
	})
	threads.Go(func() {
		defer stop()
		shareCore()
		began := thisThread().cpuTime()
		for range 2 {
			run("one", func() {
				for before, lost := interruptions(), false; !lost; {
					lost = interruptions() != before
				}
				time.Sleep(50 * time.Millisecond)
			})
			h.timed.waits.own(0, 0) // a quick run, which no busy machine can pause
		}
		if took, computed := h.timed.latest.took, thisThread().cpuTime()-began; took > computed {
			t.Errorf("it computed for %v, and was charged %v", computed, took)
		}
	})
	threads.Wait()
}

// R9
func TestARunIsNotTimedByAnotherThreadsClock(t *testing.T) {
	s := stopwatch{origin: time.Now(), isStarved: isStarved}
	s.start()
	other := make(chan thread)
	go func() { other <- thisThread() }()
	s.thread, s.cpu = <-other, -time.Hour // as if the goroutine had just come from a busy thread
	time.Sleep(2 * leastPause)
	if _, computed, _ := s.stop(); computed != 0 {
		t.Errorf("a run that slept counts as computing for %v", computed)
	}
	s.start()
	compute()
	if _, computed, _ := s.stop(); computed < 10*time.Millisecond {
		t.Errorf("the next run counts as computing for %v", computed)
	}
}
