package memlimit

import "time"

const (
	// A connection may bring brakeBytes between two looks at the memory. So one with little to say is hardly slowed.
	brakeBytes = 64 << 10
	// It then waits in steps of brakeStep, and for longestBrake at most, since its requests may be what frees memory.
	brakeStep, longestBrake = 20 * time.Millisecond, time.Second
)

// A Brake slows a connection while the collector is behind. HTTP/2 takes in a window's worth before any handler has
// run, so many connections together can outrun every account. The zero value is ready, for one goroutine.
type Brake struct{ bytes int }

// Pass takes so many bytes that have been read.
func (b *Brake) Pass(bytes int) {
	if b.bytes += bytes; b.bytes < brakeBytes {
		return
	}
	b.bytes = 0
	for waited := time.Duration(0); waited < longestBrake && isOver(); waited += brakeStep {
		time.Sleep(brakeStep)
	}
}

func isOver() bool {
	if kept.Load() == 0 {
		return false
	}
	mapped, released := read("/memory/classes/total:bytes", "/memory/classes/heap/released:bytes")
	return mapped-released > percent(brakePercent)
}
