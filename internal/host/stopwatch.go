package host

import (
	"runtime"
	"time"
)

const (
	// leastPause is the shortest run whose time is worth checking against that of its thread.
	leastPause = 500 * time.Microsecond
	// pausesApart is how many runs lie between two pauses of a busy machine, at the least. A handler that is off
	// its core more often is waiting for something.
	pausesApart = 16
)

// stopwatch times one run of a handler, and tells what the handler took from what a busy machine did.
// See journal/bug-starved-machine-misjudges-handlers.md.
type stopwatch struct {
	// The run began so long after origin, which spares it a reading of the wall clock.
	origin  time.Time
	started time.Duration
	// thread had used so much CPU time at readAt, which is at most leastPause before the run, and at the last look.
	thread               thread
	readAt, cpu, lookCPU time.Duration
	// kept is how long the looks have found the thread ready to run, and kept from a core.
	kept time.Duration
}

// start holds the goroutine to its thread until stop.
func (s *stopwatch) start() {
	runtime.LockOSThread()
	s.started, s.kept = time.Since(s.origin), 0
	if now := thisThread(); now != s.thread || s.started-s.readAt > leastPause {
		s.thread, s.readAt, s.cpu = now, s.started, now.cpuTime()
	}
	s.lookCPU = s.cpu
}

// look is for another goroutine, once in each lookEvery.
func (s *stopwatch) look() {
	before := s.lookCPU
	s.lookCPU = s.thread.cpuTime()
	if s.thread.runnable() {
		s.kept += max(0, lookEvery-(s.lookCPU-before))
	}
}

// stop returns how long the run lasted, and how much of that its thread was on a core.
func (s *stopwatch) stop() (lasted, computed time.Duration) {
	defer runtime.UnlockOSThread()
	lasted = time.Since(s.origin) - s.started
	if lasted < leastPause {
		return lasted, lasted
	}
	return lasted, min(lasted, s.thread.cpuTime()-s.cpu)
}

// waits sorts the times for which one kind of work's runs were off their cores into its own waits, and pauses.
type waits struct {
	// doubtful is the last such time, while it stands alone, and quiet counts down the runs after it.
	doubtful time.Duration
	quiet    int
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
