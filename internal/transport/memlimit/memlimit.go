// Package memlimit says how much is left of the memory that a process has been given, in GOMEMLIMIT. With none given,
// or until Keep is called, there is always plenty.
//
// What is in use is measured after each garbage collection, and the runtime collects as it nears the limit. So that
// covers all that the process keeps, whether or not any account knows of it. See journal/accounts-of-memory.md.
package memlimit

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// These are percentages of the limit. What is kept may reach keptPercent, and the runtime collects so as to stay under
// runtimePercent. If it falls behind and passes brakePercent, input is slowed. The rest is for the program's code, and
// the kernel's buffers.
const keptPercent, runtimePercent, brakePercent = 55, 72, 75

// leastRestBytes is that rest, where the limit is small.
const leastRestBytes = 96 << 20

var (
	given = debug.SetMemoryLimit(-1)
	// kept is the live heap and the stacks, as the last collection left them.
	kept atomic.Int64

	mu       sync.Mutex
	watchers = map[*func()]bool{}
)

// Keep begins to measure, for the rest of the process.
var Keep = sync.OnceFunc(func() {
	if given < math.MaxInt64 {
		debug.SetMemoryLimit(max(percent(keptPercent), min(percent(runtimePercent), given-leastRestBytes)))
		measure(struct{}{})
	}
})

func percent(count int64) int64 { return given / 100 * count }

// Given returns the limit, or zero if there is none.
func Given() int {
	if given == math.MaxInt64 {
		return 0
	}
	return Part(1, math.MaxInt)
}

// Part returns one of so many parts of the limit, or most if that is less.
func Part(parts, most int) int { return int(min(given/int64(parts), int64(most))) }

// Spare is how many more bytes the process can keep.
func Spare() int64 { return max(0, percent(keptPercent)-kept.Load()) }

// WhenShort calls shed after each collection that leaves nothing spare, until stop has returned. It must not block.
func WhenShort(shed func()) (stop func()) {
	mu.Lock()
	defer mu.Unlock()
	watchers[&shed] = true
	return func() {
		mu.Lock()
		defer mu.Unlock()
		delete(watchers, &shed)
	}
}

func measure(struct{}) {
	live, stacks := read("/gc/heap/live:bytes", "/memory/classes/heap/stacks:bytes")
	kept.Store(live + stacks)
	// Nothing refers to this object, so the next collection runs its cleanup.
	runtime.AddCleanup(new(*byte), measure, struct{}{})
	if Spare() > 0 {
		return
	}
	mu.Lock()
	defer mu.Unlock()
	for shed := range watchers {
		(*shed)()
	}
}

func read(first, second string) (int64, int64) {
	samples := []metrics.Sample{{Name: first}, {Name: second}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
}
