package main

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"runtime/pprof"
	"slices"
	"time"
)

// trace is all that happens in a run. It is always made in full, so that reading it cannot change the run.
type trace struct {
	// traffic covers every byte that has been sent on the network, with its time. Each line has it, so two runs that
	// differ in anything show where.
	traffic uint32
	counts  map[string]int
}

func (t *trace) mix(at time.Duration, data []byte) {
	t.traffic = crc32.Update(t.traffic, crc32.IEEETable, binary.BigEndian.AppendUint64(nil, uint64(at)))
	t.traffic = crc32.Update(t.traffic, crc32.IEEETable, data)
}

func (w *world) say(format string, args ...any) {
	fmt.Printf("%10.6f %08x %s\n", w.now().Seconds(), w.trace.traffic, fmt.Sprintf(format, args...))
}

// count notes that the run has reached something that it is meant to.
func (w *world) count(what string) { w.trace.counts[what]++ }

// check ends the run if a promise is broken.
func (w *world) check(broken error) {
	if broken != nil {
		w.say("FAILED: %v", broken)
		w.finish()
		// A node that hangs shows here. Those of processes that have crashed are "runnable".
		must(pprof.Lookup("goroutine").WriteTo(os.Stdout, 2))
		os.Exit(1)
	}
}

func (w *world) finish() {
	for _, what := range slices.Sorted(maps.Keys(w.trace.counts)) {
		fmt.Printf("reached %d %s\n", w.trace.counts[what], what)
	}
}
