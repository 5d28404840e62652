package handlers

import (
	"log/slog"
	"runtime"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/registry"
)

// watched is a watcher of blocks of 20 ms, whose handlers are timed by the real clocks.
func watched(t *testing.T) (h *Watcher, run func(service string, handler func())) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a thread's CPU time")
	}
	h = &Watcher{
		share: 10 * time.Millisecond, timings: map[broker.Work]*timing{},
		watch:  stopwatch{origin: time.Now(), isStarved: isStarved},
		logger: slog.New(slog.DiscardHandler), process: Stuck{Tell: func(string) {}},
		latest: func() (*registry.Registry, uint64) { return timedServices, 0 },
	}
	return h, func(service string, handler func()) {
		h.Started(broker.Run{Height: 1, Service: service, Handler: "Execute"})
		defer h.Ended()
		handler()
	}
}

func compute() {
	thread := thisThread()
	for began := thread.cpuTime(); thread.cpuTime()-began < 12*time.Millisecond; {
		runtime.Gosched()
	}
}

// R9
func TestARunCountsForTheTimeThatItsThreadComputed(t *testing.T) {
	h, run := watched(t)
	run("one", compute)
	run("echo", compute)
	for service, want := range map[string]broker.Allowance{"one": broker.Spent, "echo": broker.Unlimited} {
		if got := h.Allow(1)(broker.Work{Service: service}); got != want {
			t.Errorf("the allowance of %s is %v, want %v", service, got, want)
		}
	}
}

// R9
func TestARunThatLosesItsCoreOnceSpendsNoShare(t *testing.T) {
	h, run := watched(t)
	// With no watchdog, the test does not depend on how long the machine makes of this sleep.
	h.watchdog = new(time.Timer)
	pause := func() { time.Sleep(15 * time.Millisecond) }
	run("one", pause)
	if got := h.Allow(1)(broker.Work{Service: "one"}); got == broker.Spent {
		t.Error("one pause has spent the service's share")
	}
	run("one", pause)
	if got := h.Allow(1)(broker.Work{Service: "one"}); got != broker.Spent {
		t.Errorf("after two waits in a row the allowance is %v", got)
	}
}

func TestPausesCountOnlyIfTheyKeepComing(t *testing.T) {
	const pause, work = 40 * time.Millisecond, time.Microsecond
	for apart, want := range map[int]time.Duration{pausesApart - 1: 10 * pause, pausesApart: 10 * work} {
		var w waits
		var counted time.Duration
		for range 10 {
			counted += w.own(pause, work)
			for range apart - 1 {
				w.own(0, 0)
			}
		}
		if counted != want {
			t.Errorf("ten pauses, %d runs apart, count for %v, want %v", apart, counted, want)
		}
	}
}

// R9
func TestARunThatIsKeptFromItsCoreOverrunsNoBlock(t *testing.T) {
	h := newTimed(t)
	h.ran(1, "one", "Execute", 5000, time.Microsecond)
	h.looks, h.watch.kept = 20, 19*lookEvery
	h.blames(1, nil)
	h.watch.kept = 0
	h.blames(1, nil, "one")
}
