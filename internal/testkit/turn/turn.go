// Package turn caps the networks that tests run at once, in all packages together. Without a cap, `go test` on N cores
// runs N packages of N tests each, and the tests spend their time limits waiting for a core.
package turn

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

// processesPerCore is high because a test's processes mostly wait for blocks.
const processesPerCore = 12

var machine = sync.OnceValue(func() *turns {
	// Runs that are pinned to different cores do not wait for each other.
	status, _ := os.ReadFile("/proc/self/status")
	cores := crc32.ChecksumIEEE(regexp.MustCompile(`Cpus_allowed:.*`).Find(status))
	dir := filepath.Join(os.TempDir(), fmt.Sprintf("ferry-turns-%d-%x", os.Getuid(), cores))
	return newTurns(dir, processesPerCore*runtime.GOMAXPROCS(0), time.Minute)
})

// Wait returns when the machine has room for so many processes, and keeps that room until the test ends. Call it
// before any time limit starts, and after t.Parallel.
//
// A test waits only once. If it or a test above it already has a turn, Wait only counts the processes.
func Wait(t testing.TB, processes int) {
	t.Helper()
	machine().wait(t, processes)
}

// Add counts processes that a test starts. Its turn grows if they come to more than it waited for.
func Add(t testing.TB, processes int) {
	t.Helper()
	machine().add(t, processes)
}

// turns has the turns of one test binary.
type turns struct {
	room *room
	mu   sync.Mutex
	held map[string]*turn
}

// turn is one test's share of the room.
type turn struct {
	mu              sync.Mutex
	claim           *claim
	weight, started int
}

func newTurns(dir string, capacity int, patience time.Duration) *turns {
	return &turns{room: &room{dir: dir, capacity: capacity, patience: patience}, held: map[string]*turn{}}
}

func (ts *turns) wait(t testing.TB, processes int) {
	t.Helper()
	ts.grow(t, func(*turn) int { return processes })
}

func (ts *turns) add(t testing.TB, processes int) {
	t.Helper()
	ts.grow(t, func(own *turn) int {
		own.started += processes
		return own.started
	})
}

func (ts *turns) grow(t testing.TB, wanted func(*turn) int) {
	t.Helper()
	own, inherited := ts.of(t)
	own.mu.Lock()
	defer own.mu.Unlock()
	own.weight = max(own.weight, wanted(own))
	var err error
	switch {
	case own.claim != nil:
		err = own.claim.resize(own.weight)
	case inherited:
		own.claim, err = ts.room.take(own.weight)
	default:
		own.claim, err = ts.room.await(own.weight)
	}
	if err != nil {
		t.Fatalf("taking a turn: %v", err)
	}
}

// of returns a test's turn, which may be new, and whether a test above it has one.
func (ts *turns) of(t testing.TB) (own *turn, inherited bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for name := range ts.held {
		inherited = inherited || strings.HasPrefix(t.Name(), name+"/")
	}
	if own = ts.held[t.Name()]; own == nil {
		own = new(turn)
		ts.held[t.Name()] = own
		t.Cleanup(func() {
			ts.mu.Lock()
			defer ts.mu.Unlock()
			if delete(ts.held, t.Name()); own.claim != nil {
				own.claim.release()
			}
		})
	}
	return own, inherited
}
