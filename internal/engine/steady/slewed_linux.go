package steady

import (
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/ferry/internal/transport/wake"
)

// Slewed is what the monotonic clock has gained on the hardware's since the boot. A slew of the machine's clock
// hurries both the wall clock and the monotonic one, so only this shows it.
func Slewed() time.Duration {
	return wake.ReadClock(unix.CLOCK_MONOTONIC) - wake.ReadClock(unix.CLOCK_MONOTONIC_RAW)
}
