package handlers

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/ferry/internal/transport/wake"
)

// thread is one of this process's threads.
type thread int

func thisThread() thread { return thread(unix.Gettid()) }

func (t thread) cpuTime() time.Duration {
	// This is the clock that pthread_getcpuclockid gives.
	const perThreadSchedulerClock = 6
	return wake.ReadClock(int32(^t<<3 | perThreadSchedulerClock))
}

// interruptions counts the times that the calling thread has had its core taken away.
func interruptions() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // fails only for a wrong argument
	return int64(usage.Nivcsw)                     //nolint:unconvert // It has 32 bits on some machines.
}

// heldUp reports whether the thread is on a core, or waits for one or for a disk, as when its memory is swapped out.
func (t thread) heldUp() bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/stat", t)) // unless it is known to be, it is not
	state := stat[bytes.LastIndexByte(stat, ')')+1:]
	return bytes.HasPrefix(state, []byte(" R")) || bytes.HasPrefix(state, []byte(" D"))
}
