package threads

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// readEvery bounds the cost of a CoreWait, which reads a file for each thread.
const readEvery = 400 * time.Millisecond

// A CoreWait measures how long this process's threads wait for a core once they can run. That rises whatever takes the
// cores: other processes, a container's quota or its own work. The zero value is ready, for one goroutine.
type CoreWait struct {
	read time.Time
	// The threads had then waited so many nanoseconds, for so many turns.
	waited, turns uint64
	mean          time.Duration
}

// Mean is the wait for one turn since the reading before. It is zero where the kernel does not say.
func (c *CoreWait) Mean() time.Duration {
	if time.Since(c.read) < readEvery {
		return c.mean
	}
	var waited, turns uint64
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			waited, turns = waited+stat.WaitingNanoseconds, turns+stat.RunTimeslices
		}
	}
	// A thread that has ended takes its counts with it.
	if !c.read.IsZero() && waited >= c.waited && turns > c.turns {
		c.mean = time.Duration((waited - c.waited) / (turns - c.turns))
	}
	c.read, c.waited, c.turns = time.Now(), waited, turns
	return c.mean
}
