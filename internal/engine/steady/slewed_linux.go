package steady

import (
	"time"

	"golang.org/x/sys/unix"
)

// Slewed is what the monotonic clock has gained on the hardware's since the boot. A slew of the machine's clock
// hurries both the wall clock and the monotonic one, so only this shows it.
func Slewed() time.Duration {
	var slewed, raw unix.Timespec
	// Every kernel that Go runs on has both.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &slewed)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &raw)
	return time.Duration(slewed.Nano() - raw.Nano())
}
