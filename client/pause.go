package client

import (
	"errors"
	"syscall"
	"time"
)

// A gateway that refuses the connection is down, so asking again adds to no load. The pause then grows by only one part
// in downParts, and a gateway that restarts is found within about that part of the time for which it was away.
const downParts = 8

func nextPause(pause time.Duration, err error) time.Duration {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return min(pause+pause/downParts, maxPause)
	}
	return min(2*pause, maxPause)
}
