package main

import (
	"strings"
	"sync/atomic"
	"testing"
)

// To replay one of these seeds, set FICKLE=always for TestSeeds. With FICKLE=lucky, about one seed in fifty still
// leaves a block with no attestation: see journal/comparing-results.md.
func TestSeedsWithContractsThatAreNotDeterministic(t *testing.T) {
	t.Setenv("FICKLE", "always")
	program := build(t)
	var blamed atomic.Int64
	eachSeed(*seeds/10, func(seed uint64) bool {
		r := program.play(t, seed)
		if r.failure != "" {
			t.Error(r)
		}
		blamed.Add(int64(strings.Count(r.trace, "a blamed run")))
		return true
	})
	if blamed.Load() == 0 {
		t.Error("no seed reached a blamed run")
	}
}
