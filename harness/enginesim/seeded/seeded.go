// Package seeded runs ordinary Go code so that a seed decides all that it does.
//
// It works only in a program that was built with Edits, which change Go's runtime for that one build. In a Run:
//   - One goroutine runs at a time, until it does something that can block. The seed picks the next.
//   - The seed decides select, the order of maps, math/rand and crypto/rand. No key that is made here is secret.
//   - Time is simulated. It jumps when every goroutine is blocked.
//   - Each goroutine belongs to a Process, which can be stopped wherever it is, and has its own wall clock.
//   - Nothing can dial a real socket.
package seeded

import (
	"context"
	"net"
	"time"
)

// Dial takes the place of every net.Dialer.
type Dial func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error)

// These are set by testdata/link.go, which only the edited build has.
var (
	run     func(seed uint64, dial Dial, main func())
	current func() *int32
	hold    func(process int32, held bool)
	skew    func(process int32, nanoseconds int64)
)

// Run returns when main does, and leaves the other goroutines as they are. A program may call it once, and must have
// been started with Environment.
func Run(seed uint64, dial Dial, main func()) {
	if run == nil {
		panic("this program was not built with seeded.Edits")
	}
	run(seed, dial, main)
}

// Environment keeps the runtime's own threads and its collector out of a run.
var Environment = []string{"GOMAXPROCS=1", "GOGC=off", "TZ=UTC"}

// Process is a goroutine with all that descend from it, through timers too. Run's main is process 0.
type Process int32

var last Process

// Start runs main as a new process.
func Start(main func()) Process {
	last++
	defer func(parent int32) { *current() = parent }(*current())
	*current() = int32(last)
	go main()
	return last
}

// Current is the caller's process.
func Current() Process { return Process(*current()) }

// Stop keeps its goroutines from running. To crash a process, never resume it.
func (p Process) Stop() { hold(int32(p), true) }

// Resume undoes Stop.
func (p Process) Resume() { hold(int32(p), false) }

// SetSkew says how far ahead its wall clock is. Its monotonic clock and its timers are not affected.
func (p Process) SetSkew(ahead time.Duration) { skew(int32(p), int64(ahead)) }
