package simulation_test

import (
	"flag"
	"io"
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
func TestSeeds(t *testing.T) { playSeeds(t, simulation.Run, *seeds, mustSee) }

func playSeeds(t *testing.T, run func(uint64, io.Writer) (simulation.Result, error), count uint64, mustSee []string) {
	if *seed != 0 {
		if _, err := run(*seed, os.Stdout); err != nil {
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
			for n := played.Add(1); n <= count && failed.Load() < 5; n = played.Add(1) {
				result, err := run(*first+n-1, nil)
				if err != nil {
					failed.Add(1)
					t.Errorf("%v\nreplay: go test ./harness/simulation -run %s -seed %d", err, t.Name(), *first+n-1)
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
		t.Logf("%10d %s", seen[what], what)
	}
	// Seeds that no longer reach a fault or a rule would pass for the wrong reason.
	for _, what := range mustSee {
		if seen[what] == 0 && *seeds >= 1000 {
			t.Errorf("no seed brought about %q", what)
		}
	}
}

var mustSee = []string{
	"reorg", "ledger crashes", "ledger stays away", "halt", "clock skew", "signer restarts", "eviction", "stale read",
	"message lost", "message repeated", "message overtaken", "relay crashes", "relay pauses",
	"partition", "relay tampers",
	"smuggled into a block", "relay is summoned", "delivery duplicate", "delivery after a gap",
	"delivery without room",
	"send: known", "send: conflict", "send: barred", "send: after missing", "send: backpressure", "send: peer frozen",
	"withdraw: done", "withdraw: known", "cancel: done", "cancel: too late", "vote: too late",
	"worker's votes are void", "join: done", "leave: done", "kept pair outlasts its lot",
	"second verdict: executed", "second verdict: refused", "second verdict: expired", "second verdict: cancelled",
	"verdict: executed", "verdict: refused", "verdict: expired", "verdict: cancelled", "verdict: stalled",
	"verdict: failed",
	"verdict: unknown service", "verdict: not allowed", "worker's call executed", "follow-on calls checked",
	"outcome waived",
	"HOLD_NOT_READY", "HOLD_WORKER", "HOLD_UNACKED", "HOLD_HANDLER", "rotation", "terms raised",
	"service registered again",
	"worker restarts", "second worker starts", "worker loses the baton", "call given up for a late worker",
	"freeze", "thaw", "evidence is replayed after a thaw",
	"ledger is restored from a backup", "liar invents", "liar overfills a window",
	"liar acks another link",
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
