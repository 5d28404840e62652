package threads

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// slack is how much longer than it asked a thread may sleep. The runtime's monitor naps for 20 µs at a time
// after any system call, and an idle thread for 3 µs before it takes another's work. With the kernel's usual
// 50 µs those naps are half of a node's wake-ups. A Go timer is already up to a millisecond late, and what
// a message or a finished write wakes is not delayed. More slack saves little, and slows a block's votes.
const slack = time.Millisecond

// Slacken lets the kernel stretch the short sleeps of all this process's threads. Go cannot reach them all
// in a binary that uses cgo, which must inherit the setting, from SlackenChildren or systemd's TimerSlackNSec.
// A refusal costs only CPU.
func Slacken() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

// SlackenChildren does the same for the calling thread, and so for every process that it starts.
func SlackenChildren() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) }
