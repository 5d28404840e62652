package handlers

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// leastPause is the shortest run whose time is worth checking against that of its thread.
	leastPause = 500 * time.Microsecond
	// pausesApart is how many runs lie between two pauses of a busy machine, at the least. A handler that is off
	// its core more often is waiting for something.
	pausesApart = 16
	// A goroutine hardly ever changes threads between two runs that are under sameThreadWithin apart. Asking which
	// it is on costs a third as much as a quick run.
	sameThreadWithin = 10 * time.Microsecond
)

// stopwatch times one run of a handler, and tells what the handler took from what a busy machine did.
// See journal/bugs/starved-machine-misjudges-handlers.md.
type stopwatch struct {
	// The run began, and the last one stopped, so long after origin. That spares them readings of the wall clock.
	origin           time.Time
	started, stopped time.Duration
	// thread had used so much CPU time at readAt, which is at most leastPause before the run, and at the last look.
	thread               thread
	readAt, cpu, lookCPU time.Duration
	// interruptions is the thread's count at readAt.
	interruptions int64
	// kept is how long the looks have found the run kept from a core, or waiting for the state.
	kept time.Duration
	// reads is odd while the broker may be waiting for the state, and lookReads is what it was at the last look.
	reads     atomic.Uint64
	lookReads uint64
	// isStarved reports whether the machine keeps a thread from a core just now.
	isStarved func(thread) bool
}

func isStarved(t thread) bool { return t.heldUp() || goroutinesWait() }

// start holds the goroutine to its thread until stop.
func (s *stopwatch) start() {
	runtime.LockOSThread()
	s.started, s.kept = time.Since(s.origin), 0
	if s.readAt == 0 || s.started-s.readAt > leastPause ||
		s.started-s.stopped > sameThreadWithin && thisThread() != s.thread {
		s.thread = thisThread()
		s.readAt, s.cpu, s.interruptions = s.started, s.thread.cpuTime(), interruptions()
	}
	s.lookCPU, s.lookReads = s.cpu, 0
	if s.reads.Load() != 0 {
		s.reads.Store(0)
	}
}

// stalled reports whether one read of the state has lasted since the last look.
func (s *stopwatch) stalled() bool { return s.lookReads%2 == 1 && s.reads.Load() == s.lookReads }

// look is for another goroutine, once in each lookEvery.
func (s *stopwatch) look() {
	before := s.lookCPU
	s.lookCPU = s.thread.cpuTime()
	if s.lookReads = s.reads.Load(); s.lookReads%2 == 1 || s.isStarved(s.thread) {
		s.kept += max(0, lookEvery-(s.lookCPU-before))
	}
}

// goroutinesWait reports whether any goroutine waits for the runtime to run it. A thread whose goroutine does so
// looks asleep.
func goroutinesWait() bool {
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(waiting)
	return waiting[0].Value.Uint64() > 0
}

// stop returns how long the run lasted, how much of that its thread was on a core, and whether the kernel took that
// core away.
func (s *stopwatch) stop() (lasted, computed time.Duration, interrupted bool) {
	defer runtime.UnlockOSThread()
	s.stopped = time.Since(s.origin)
	if lasted = s.stopped - s.started; lasted < leastPause {
		return lasted, lasted, false
	}
	if thisThread() != s.thread {
		return lasted, 0, true // The readings are another thread's, so this one run passes for a pause.
	}
	return lasted, min(lasted, s.thread.cpuTime()-s.cpu), interruptions() != s.interruptions
}

// waits sorts the times for which one kind of work's runs were off their cores into its own waits, and pauses.
type waits struct {
	// doubtful is the last such time, while it stands alone, and quiet counts down the runs after it.
	doubtful time.Duration
	quiet    int
}

// interrupt comes before own for a run that had its core taken away. A starved machine does that often, and a
// handler that sleeps may meet it too. So the time counts only if the very run before was off its core as well.
func (w *waits) interrupt() {
	if w.quiet < pausesApart {
		w.quiet = 0
	}
}

// own returns the time that a run counts for.
func (w *waits) own(lasted, computed time.Duration) time.Duration {
	w.quiet = max(0, w.quiet-1)
	if computed >= lasted/2 {
		return computed
	}
	recurs, earlier := w.quiet > 0, w.doubtful
	if *w = (waits{quiet: pausesApart}); recurs {
		return lasted + earlier
	}
	w.doubtful = lasted - computed
	return computed
}
