package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/harness/enginesim/seeded"
	"tidewater.example/ferry/harness/overlay"
)

var (
	oneSeed = flag.Uint64("seed", 0, "run only this seed, and print its trace")
	first   = flag.Uint64("first", 1, "the first seed")
	seeds   = flag.Uint64("seeds", 200, "how many seeds to run")
	replays = flag.Uint64("replays", 5, "how many seeds to run twice")
)

// wanted are what the seeds must reach beside each kind of fault, or they would pass for doing little.
var wanted = []string{
	"a saved call", "a read", "a lock in a later round", "a copy of the state", "a two-faced message", "a forgery",
	"a false report", "a block in parts", "a dead collector", "a lying collector",
}

func TestSeeds(t *testing.T) {
	program := build(t)
	if *oneSeed != 0 {
		r := program.play(t, *oneSeed)
		fmt.Print(r.trace)
		if r.failure != "" {
			t.Fatal(r)
		}
		return
	}
	var mu sync.Mutex
	reached := map[string]int{}
	eachSeed(*seeds, func(seed uint64) bool {
		r := program.play(t, seed)
		if r.failure != "" {
			t.Error(r)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, line := range countLine.FindAllStringSubmatch(r.trace, -1) {
			count, _ := strconv.Atoi(line[1])
			reached[line[2]] += count
		}
		return true
	})
	t.Log(reached)
	for _, kind := range faults {
		wanted = append(wanted, string(kind))
	}
	for _, what := range wanted {
		if reached[what] == 0 {
			t.Errorf("no seed reached %s", what)
		}
	}
}

// To replay one of these seeds, set LIES=crowding for TestSeeds.
func TestSeedsWithALiarThatCrowdsTheOthers(t *testing.T) {
	t.Setenv("LIES", string(crowding))
	program := build(t)
	var floods, twins atomic.Int64
	eachSeed(*seeds/16, func(seed uint64) bool {
		r := program.play(t, seed)
		if r.failure != "" {
			t.Error(r)
		}
		floods.Add(int64(strings.Count(r.trace, "a flood of votes")))
		twins.Add(int64(strings.Count(r.trace, "a two-faced message")))
		return true
	})
	if floods.Load() == 0 || twins.Load() == 0 {
		t.Errorf("%d seeds reached a flood, and %d a twin", floods.Load(), twins.Load())
	}
}

// A trace has every log line and vote, and a checksum of each byte on the network with its time.
func TestASeedReplaysItsWholeTrace(t *testing.T) {
	program := build(t)
	eachSeed(*replays, func(seed uint64) bool {
		once := strings.Split(program.play(t, seed).trace, "\n")
		again := strings.Split(program.play(t, seed).trace, "\n")
		for i := range min(len(once), len(again)) {
			if once[i] != again[i] {
				t.Errorf("seed %d differs at line %d:\n%s\n%s", seed, i+1, once[i], again[i])
				break
			}
		}
		return true
	})
}

// program is the simulation, with what it is given beside a seed.
type program struct {
	path                   string
	arguments, environment []string
}

// build compiles the simulation on the seeded runtime, with any further edits.
func build(t *testing.T, edits ...overlay.Edit) program {
	t.Helper()
	goRoot, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	edits = append(edits, overlay.Edit{
		File: filepath.Join(module, engine, "parcels.go"),
		Old:  "const leastCollected = 25", New: fmt.Sprint("const leastCollected = ", largeSet),
	})
	dir := t.TempDir()
	edited, err := overlay.Write(dir, append(seeded.Edits(strings.TrimSpace(string(goRoot)), module), edits...))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "enginesim")
	command := exec.CommandContext(t.Context(), "go", "build", "-overlay", edited, "-o", path,
		"-trimpath", "-gcflags=all=-dwarf=false", "-ldflags=-w", ".")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	return program{path: path, environment: []string{"LIES=" + os.Getenv("LIES"), "FICKLE=" + os.Getenv("FICKLE")}}
}

var module, _ = filepath.Abs(filepath.Join("..", ".."))

// eachSeed uses every core, and stops early if a seed returns false.
func eachSeed(count uint64, goOn func(seed uint64) bool) {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *first; seed < *first+count && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			if !goOn(seed) {
				return context.Canceled
			}
			return nil
		})
	}
	_ = group.Wait() // The only error is the one above.
}

type result struct {
	seed           uint64
	trace, failure string
}

func (r result) String() string {
	return fmt.Sprintf("%.400s\n\tgo test ./harness/enginesim -run TestSeeds -seed %d", r.failure, r.seed)
}

var (
	countLine   = regexp.MustCompile(`(?m)^reached (\d+) (.*)$`)
	failureLine = regexp.MustCompile(`(FAILED|panic|fatal error): .*`)
)

// play gives each run a process of its own, so that nothing is left from another.
func (p program) play(t *testing.T, seed uint64) result {
	dir, err := os.MkdirTemp(filepath.Dir(p.path), "keys")
	if err != nil {
		t.Error(err)
	}
	defer os.RemoveAll(dir)
	// A goroutine that spins without blocking stops the whole run. SIGQUIT makes it show where.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, p.path, append([]string{fmt.Sprint(seed)}, p.arguments...)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	command.Dir, command.Env = dir, slices.Concat(p.environment, seeded.Environment)
	output, err := command.CombinedOutput()
	r := result{seed: seed, trace: string(output)}
	if err != nil {
		r.failure = fmt.Sprintf("%s (%v)", failureLine.Find(output), err)
	}
	return r
}
