// Package headroom sets how much garbage a process's heap may hold between two collections.
//
// A fixed GOGC suits one size of heap. A ledger's heap follows the size of its blocks, and is nearly
// all bytes without pointers, so a large one is little more work to collect than a small one.
package headroom

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// usualBytes of garbage are allowed, so long as that is between these shares of the live heap.
	usualBytes             = 128 << 20
	minPercent, maxPercent = 20, 200
	// A goal falls by one part in fadeParts at each collection. If it followed the live heap down, the
	// runtime would give back pages that the next block needs, and faulting them in costs more than collecting.
	fadeParts = 128
)

// Limit adjusts the collector after each collection, for the rest of the process, and puts the heap in huge
// pages. A GOGC in the environment turns both off.
var Limit = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		useHugePages()
		adjust(0)
	}
})

// Fix sets the collector's target, as a percentage of the live heap. A GOGC in the environment overrides it.
func Fix(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

func adjust(lastGoal uint64) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	live := max(sample[0].Value.Uint64(), 1)
	goal := max(live+usualBytes, lastGoal-lastGoal/fadeParts)
	percent := min(maxPercent, max(minPercent, 100*(goal-live)/live))
	debug.SetGCPercent(int(percent))
	// Nothing refers to this object, so the next collection runs its cleanup.
	runtime.AddCleanup(new(*byte), adjust, live+live*percent/100)
}
