package wake

import (
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A thread's slack is how much longer than it asked it may sleep. The runtime's monitor thread naps for 20 µs at
// a time after any system call, and with the kernel's usual slack those naps are half of a node's wake-ups. The
// monitor's slack is the runtime's own time slice. Goroutines can wait twice that behind one that is in a system call,
// so a node yields before each sync. See journal/cheaper-block.md.
const (
	usualSlack   = 50 * time.Microsecond
	monitorSlack = 10 * time.Millisecond
	// The runtime rounds its wait for a timer down to a millisecond, and then wakes to wait one more. With loneSlack
	// the first wait lasts as long as both. A thread among several cannot have that, as KeepTime explains.
	loneSlack = time.Millisecond
	// keepEvery spaces out the system calls of KeepTime, which would otherwise be a quarter of a process's.
	keepEvery = 25 * time.Millisecond
)

var (
	slackened, alone atomic.Bool
	// keepAt is the age of the process from which KeepTime next does anything.
	keepAt atomic.Int64
	born   = time.Now()
)

// SetAlone says whether the process runs its goroutines on one thread.
func SetAlone(is bool) {
	if alone.Swap(is) != is {
		keepAt.Store(0)
	}
}

// SlowMonitor stretches the naps of the runtime's monitor. No thread can be named without a privilege, so it gives
// all of them the slack, and the others drop it in KeepTime. Go cannot reach them all in a binary that uses cgo,
// which must inherit the slack, from SlowChildrensMonitors or systemd's TimerSlackNSec. A refusal costs only CPU.
func SlowMonitor() {
	slackened.Store(true)
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0)
}

// SlowChildrensMonitors gives the slack to the calling thread, and so to every process that it starts.
func SlowChildrensMonitors() { setSlack(monitorSlack) }

// KeepTime takes the slack from the calling thread. There it would make timers late, and leave a goroutine that
// has just been woken waiting for a thread that naps before it takes another's work. The monitor runs no goroutine,
// and starts threads that inherit its slack, so this is for a path that all others take often.
//
// Go does not say which thread is calling. So one caller in each keepEvery is looked at, and whenever its slack was
// wrong, so is the next.
func KeepTime() {
	if !slackened.Load() {
		return
	}
	age := time.Since(born)
	if int64(age) < keepAt.Load() {
		return
	}
	want := usualSlack
	if alone.Load() {
		want = loneSlack
	}
	if has, _, _ := syscall.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_TIMERSLACK, 0, 0); has == uintptr(want) {
		keepAt.Store(int64(age + keepEvery))
	} else {
		setSlack(want)
	}
}

// RestoreChildrensTimers undoes SlowChildrensMonitors, for a child that will not call KeepTime.
func RestoreChildrensTimers() { setSlack(usualSlack) }

func setSlack(slack time.Duration) {
	_, _, _ = syscall.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
