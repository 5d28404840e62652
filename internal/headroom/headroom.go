// Package headroom sets how much garbage a ledger's heap may hold between two collections.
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
)

// Limit adjusts the collector after each collection, for the rest of the process. A GOGC in the
// environment turns it off.
var Limit = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		adjust(struct{}{})
	}
})

func adjust(struct{}) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(percentFor(live[0].Value.Uint64()))
	// Nothing refers to this object, so the next collection runs its cleanup.
	runtime.AddCleanup(new(*byte), adjust, struct{}{})
}

func percentFor(liveBytes uint64) int {
	return int(min(maxPercent, max(minPercent, 100*usualBytes/max(liveBytes, 1))))
}
