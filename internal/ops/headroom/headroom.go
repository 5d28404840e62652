// Package headroom sets how much garbage a process's heap may hold between two collections.
//
// More room means fewer collections, so it is worth most where garbage comes fast and a collection has much to scan.
// The two costs together are least when the room is the square root of those. A quiet process then holds a few
// megabytes of garbage, however large its heap. See journal/quiet-memory.md.
package headroom

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/transport/carriage"
)

const (
	// worthSeconds weighs CPU against memory, at about a core for 8 GiB.
	worthSeconds = 80
	// The room is within these bounds, and never over maxPercent of the live heap.
	leastBytes, mostBytes = 4 << 20, 128 << 20
	maxPercent            = 200
	// A lean process has leanPercent in place of that, or the garbage of leanSeconds if that is more. A relay of large
	// segments would otherwise collect for each of them.
	leanPercent, leanSeconds = 50, 1
	// Any other has at most scannedPercent of what a collection scans on top of that. Payloads cost a collection
	// nothing, and so earn no more. See journal/light-blocks.md.
	scannedPercent = 150
	// A busy heap that is too large for mostBytes may have largePercent, or twice what a collection scans.
	largePercent = 20
	// The rate of garbage is remembered for about fadeTime. If the room followed it down at once, the runtime would
	// give back pages that the next block needs, and faulting them in costs more than collecting.
	fadeTime = 10 * time.Second
	// Passing a document on makes up to bulkCopies times its size in garbage. While that may be all the garbage, the
	// room is bulkBytes at most, or bulkScans times what a collection scans.
	bulkCopies, bulkBytes, bulkScans = 8, 16 << 20, 4
)

// Limit adjusts the collector after each collection, for the rest of the process. A GOGC in the environment turns
// that off.
func Limit() { start(false) }

// LimitLean is Limit for a process that keeps nothing, and of which a machine may have hundreds.
func LimitLean() { start(true) }

var started sync.Once

func start(lean bool) {
	if os.Getenv("GOGC") == "" {
		started.Do((&governor{lean: lean, at: time.Now(), allocated: readHeap().allocated}).adjust)
	}
}

// heap is in bytes. Its allocated, and the documents that have passed, count from the process's start.
type heap struct{ live, scanned, allocated, passed float64 }

func readHeap() heap {
	s := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(s)
	return heap{
		float64(max(s[0].Value.Uint64(), 1)), float64(s[1].Value.Uint64()), float64(s[2].Value.Uint64()),
		float64(carriage.Passed.Load()),
	}
}

// A governor is as the last collection left it.
type governor struct {
	lean              bool
	at                time.Time
	allocated, passed float64
	// rate is in bytes a second.
	rate float64
	// lull collects if the work has stopped, since the runtime would keep a burst's memory for minutes.
	lull   *time.Timer
	lulled atomic.Bool
}

// observe takes the heap after a collection, and returns the room for garbage.
func (g *governor) observe(now time.Time, h heap) float64 {
	elapsed := max(now.Sub(g.at), time.Millisecond).Seconds()
	rate, memory := (h.allocated-g.allocated)/elapsed, fadeTime
	if rate > g.rate {
		memory = time.Second
	}
	isBulk := (h.passed-g.passed)*bulkCopies > h.allocated-g.allocated
	g.passed = h.passed
	g.at, g.allocated, g.rate = now, h.allocated, rate+(g.rate-rate)*math.Exp(-elapsed/memory.Seconds())
	room := max(leastBytes, math.Sqrt(g.rate*h.scanned*worthSeconds))
	if room > mostBytes {
		room = max(mostBytes, h.live*largePercent/100, 2*h.scanned)
	}
	if isBulk {
		room = min(room, max(bulkBytes, bulkScans*h.scanned))
	}
	lean := max(h.live*leanPercent/100, g.rate*leanSeconds)
	if g.lean {
		return min(room, lean)
	}
	return min(room, max(leastBytes, lean+h.scanned*scannedPercent/100), h.live*maxPercent/100)
}

func (g *governor) giveBack() {
	g.lulled.Store(true)
	runtime.GC() // Pools keep their buffers through one collection.
	debug.FreeOSMemory()
}

func (g *governor) adjust() {
	h := readHeap()
	if g.lulled.Swap(false) {
		g.rate = 0
	}
	room := g.observe(time.Now(), h)
	debug.SetGCPercent(int(math.Ceil(100 * room / h.live)))
	if g.lull != nil {
		g.lull.Stop()
	}
	if room > 2*leastBytes {
		filled := time.Duration(room / g.rate * float64(time.Second))
		g.lull = time.AfterFunc(max(fadeTime, 3*filled), g.giveBack)
	}
	// Nothing refers to this object, so the next collection runs its cleanup.
	runtime.AddCleanup(new(*byte), (*governor).adjust, g)
}
