package testbed

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Confine holds a process to the last so many of the harness's own cores. Zero gives it all of them again.
func (t *Testbed) Confine(name string, cores int) error {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return err
	}
	for core := 0; cores > 0 && set.Count() > cores; core++ {
		set.Clear(core)
	}
	m := t.members[name]
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process == nil {
		return nil
	}
	// A new thread takes after the one that starts it, which may not have been moved yet.
	for moved, more := map[int]bool{}, true; more; {
		threads, _ := procfs.AllThreads(m.process.Pid) // The process or a thread may have ended.
		more = false
		for _, thread := range threads {
			more, moved[thread.PID] = more || !moved[thread.PID], true
			_ = unix.SchedSetaffinity(thread.PID, &set)
		}
	}
	return nil
}
