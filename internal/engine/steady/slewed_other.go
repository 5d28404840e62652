//go:build !linux

package steady

import "time"

// Slewed is zero, since only Linux is asked what its monotonic clock has gained on the hardware's.
func Slewed() time.Duration { return 0 }
