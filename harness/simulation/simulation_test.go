package simulation_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/harness/simulation"
)

var (
	seeds = flag.Uint64("seeds", 2000, "how many seeds TestSeeds plays")
	first = flag.Uint64("first", 1, "the first of them")
	seed  = flag.Uint64("seed", 0, "play this seed alone, and print what happens")
)

// R1 to R16.
func TestSeeds(t *testing.T) {
	if *seed != 0 {
		if _, err := simulation.Run(*seed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	var (
		played, failed atomic.Uint64
		group          sync.WaitGroup
		mu             sync.Mutex
		seen           = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for n := played.Add(1); n <= *seeds && failed.Load() < 5; n = played.Add(1) {
				result, err := simulation.Run(*first+n-1, nil)
				if err != nil {
					failed.Add(1)
					t.Errorf("%v\nreplay: go test ./harness/simulation -run TestSeeds -seed %d", err, *first+n-1)
				}
				mu.Lock()
				for what, count := range result.Seen {
					seen[what] += count
				}
				mu.Unlock()
			}
		})
	}
	if group.Wait(); t.Failed() {
		return
	}
	for _, what := range slices.Sorted(maps.Keys(seen)) {
		t.Log(fmt.Sprintf("%10d", seen[what]), what)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	digests := map[[32]byte]bool{}
	for seed := range uint64(40) {
		once, _ := simulation.Run(seed, nil)
		again, _ := simulation.Run(seed, nil)
		if once.Digest != again.Digest || !maps.Equal(once.Seen, again.Seen) {
			t.Errorf("seed %d ran in two ways", seed)
		}
		digests[once.Digest] = true
	}
	if len(digests) != 40 {
		t.Errorf("40 seeds gave %d histories", len(digests))
	}
}
