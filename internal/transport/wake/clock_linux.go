package wake

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadClock reads one of the kernel's clocks, or returns zero if there is no such clock. That never blocks, so the
// scheduler is not told. Telling it wakes the runtime's monitor, which costs many times as much as the reading.
func ReadClock(clock int32) time.Duration {
	var reading unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}
