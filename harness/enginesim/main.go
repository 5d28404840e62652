// Command enginesim runs Ferry's real programs, with CometBFT, the store and TLS, on simulated machines. It takes a
// seed, which decides the whole run, and prints the trace. Its tests build it, since it needs package seeded's runtime.
//
// The ledger "bank" meets a storm of faults while apps call "port" through it. Then the faults end, and every call
// must settle. Package judge checks all that the validators send and the apps are told.
//
// Only one goroutine runs at a time, so nothing here takes a lock. Start with world.go.
package main

import (
	"os"
	"slices"
	"strconv"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/harness/enginesim/seeded"
)

// Any arguments after the seed are the only kinds of fault to draw from, and $LIES names the lies of a liar that the
// run must have. The keys are written to the working directory, which must be empty.
func main() {
	seed, err := strconv.ParseUint(os.Args[1], 10, 64)
	must(err)
	if only := os.Args[2:]; len(only) > 0 {
		faults = slices.DeleteFunc(faults, func(kind fault) bool { return !slices.Contains(only, string(kind)) })
	}
	w := newWorld()
	defer w.finish()
	// A node keeps other files under the oldest rules.
	if w.rules = broker.NewestRules; seed%5 == 0 {
		w.rules = broker.OldestRules
	}
	seeded.Run(seed, w.network.dial, w.run)
}
