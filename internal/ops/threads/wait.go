package threads

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"
)

// readEvery bounds the cost of a CoreWait, which reads a file for each thread.
const readEvery = 400 * time.Millisecond

// A CoreWait measures how long this process's threads wait for a core once they can run. That rises whatever takes the
// cores: other processes, a container's quota or its own work. The zero value is ready, for one goroutine.
type CoreWait struct {
	read time.Time
	mean time.Duration
	// threads are by the names of their files, which stay open: to open one costs five times as much as to read it.
	threads map[string]*thread
	// listed is the runtime's count of threads when they were last listed.
	listed int
}

// A thread had waited so many nanoseconds, for so many turns, when its file was last read.
type thread struct {
	file          *os.File
	waited, turns uint64
}

// Mean is the wait for one turn since the reading before. It is zero where the kernel does not say.
func (c *CoreWait) Mean() time.Duration {
	if time.Since(c.read) < readEvery {
		return c.mean
	}
	c.list()
	var waited, turns uint64
	for name, t := range c.threads {
		before := *t
		if t.update() {
			waited, turns = waited+t.waited-before.waited, turns+t.turns-before.turns
			continue
		}
		_ = t.file.Close() // Its thread has ended, and another may have taken its place in the count.
		delete(c.threads, name)
		c.listed = 0
	}
	if !c.read.IsZero() && turns > 0 {
		c.mean = time.Duration(waited / turns)
	}
	c.read = time.Now()
	return c.mean
}

// list opens the files of threads that are new.
func (c *CoreWait) list() {
	count, _ := runtime.ThreadCreateProfile(nil)
	if count == c.listed {
		return
	}
	if c.listed = count; c.threads == nil {
		c.threads = map[string]*thread{}
	}
	names, _ := filepath.Glob("/proc/self/task/*/schedstat") // Only a bad pattern fails.
	for _, name := range names {
		if c.threads[name] != nil {
			continue
		}
		if file, err := os.Open(name); err == nil {
			c.threads[name] = &thread{file: file}
		}
	}
}

// update reads the file, which has the time that the thread has run, and then those two figures.
func (t *thread) update() (ok bool) {
	var line [3 * 21]byte
	length, _ := t.file.ReadAt(line[:], 0) // The line is shorter, and one that is missing has no figures.
	figures := bytes.Fields(line[:length])
	if len(figures) != 3 {
		return false
	}
	waited, waitedErr := strconv.ParseUint(string(figures[1]), 10, 64)
	turns, turnsErr := strconv.ParseUint(string(figures[2]), 10, 64)
	t.waited, t.turns = waited, turns
	return waitedErr == nil && turnsErr == nil
}
