// Package launch runs a network's nodes as child processes of the running binary.
//
// No child outlives its parent, however the parent ends. Each holds a pipe from the
// parent and exits when that closes; on Linux the kernel also kills it, which reaches a paused child.
// Children are in process groups of their own, so Ctrl-C reaches the parent alone, which stops them in order.
package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/network/netfile"
)

// stopGrace is how long a process has to shut down before it is killed.
const stopGrace = 10 * time.Second

// Spec is how to run one process.
type Spec struct {
	Name string
	Role netfile.Role
	// Binary is the running one if empty.
	Binary string
	Args   []string
	// Env is added to the parent's environment, and overrides it.
	Env []string
	// Log is the file to which the process's output is appended.
	Log string
}

// Specs returns how to run processes that share this machine. Callers may add to Args and Env; a flag
// that is given twice takes its last value.
func Specs(layout netfile.Layout, processes []netfile.Process) []Spec {
	counts := map[netfile.Role]int{}
	for _, p := range processes {
		counts[p.Role]++
	}
	specs := make([]Spec, len(processes))
	for i, p := range processes {
		specs[i] = Spec{
			Name: p.Name,
			Role: p.Role,
			Args: []string{
				string(p.Role), p.Name, "--dir", layout.Dir, "--network", layout.File, "--keys", layout.Keys,
				"--data", layout.Data,
			},
			Env: runtimeEnv(p.Role, counts[p.Role], runtime.GOMAXPROCS(0)),
			Log: layout.Log(p.Name),
		}
	}
	return specs
}

// runtimeEnv sizes the Go runtime for one of count like processes. Left alone, each would take every
// core as its own: it would wake idle threads to look for work at each message, and start a collector
// worker for each core. What the operator has set is kept.
func runtimeEnv(role netfile.Role, count, cores int) (env []string) {
	// A hub's node may have more work than all others together. Each takes only the threads that its load needs.
	threads := min(cores, max(8, cores/count))
	if role == netfile.RoleRelay {
		threads = max(1, min(4, cores/count))
	}
	if role == netfile.RoleGateway {
		// So may its gateway, which keeps to one thread until it needs more.
		threads = min(cores, max(4, cores/count))
	}
	if os.Getenv("GOMAXPROCS") == "" {
		env = append(env, "GOMAXPROCS="+strconv.Itoa(threads))
	}
	return env
}

// Group is a set of named processes. The zero value is empty, and it is safe for concurrent use.
type Group struct {
	// Exited, if set, is called when a process ends that was not told to by Stop or Kill.
	Exited func(*Process)
	// Withdrawn, if set, reports whether a process that has ended is to stay so for now. It is called concurrently.
	Withdrawn func(Spec) bool

	mu        sync.Mutex
	processes map[string]*Process
	stopped   bool
}

// Start starts a process, or starts again one that has ended. It does not wait for readiness.
func (g *Group) Start(spec Spec) (*Process, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stopped {
		return nil, fmt.Errorf("start %s: the network is stopping", spec.Name)
	}
	if old := g.processes[spec.Name]; old != nil && old.State() == nil {
		return nil, fmt.Errorf("start %s: it is running", spec.Name)
	}
	p, err := start(spec, g.Exited)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", spec.Name, err)
	}
	if g.processes == nil {
		g.processes = map[string]*Process{}
	}
	g.processes[spec.Name] = p
	return p, nil
}

// StartAll starts the processes and waits until all are ready. Ledgers go first, so that the others
// need not retry. After an error the caller still owes the group a Stop.
func (g *Group) StartAll(ctx context.Context, specs []Spec) error {
	for _, ledgers := range []bool{true, false} {
		var started []*Process
		for _, spec := range specs {
			if (spec.Role == netfile.RoleLedger) != ledgers {
				continue
			}
			p, err := g.Start(spec)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			started = append(started, p)
		}
		if err := waitReady(ctx, started); err != nil {
			return err
		}
	}
	return nil
}

// waitReady returns at the first failure, since the rest may wait for ever for the one that failed.
func waitReady(ctx context.Context, processes []*Process) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range processes {
		group.Go(func() error { return p.WaitReady(ctx) })
	}
	return group.Wait()
}

// Process returns the latest process of that name, or nil.
func (g *Group) Process(name string) *Process {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.processes[name]
}

// Processes returns the latest process of each name, running or not, sorted by name.
func (g *Group) Processes() []*Process {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.SortedFunc(maps.Values(g.processes), func(a, b *Process) int { return cmp.Compare(a.Name, b.Name) })
}

// Restart kills a process if it is running, and starts it again.
func (g *Group) Restart(name string) (*Process, error) {
	old := g.Process(name)
	if old == nil {
		return nil, fmt.Errorf("restart %s: it was never started", name)
	}
	old.Kill()
	return g.Start(old.Spec)
}

// Stop stops every process, ledgers last, and reports those that did not shut down cleanly. The group
// starts nothing afterwards.
func (g *Group) Stop() error {
	g.mu.Lock()
	g.stopped = true
	g.mu.Unlock()
	processes := g.Processes()
	failures := make([]error, len(processes))
	for _, ledgers := range []bool{false, true} {
		var stopping sync.WaitGroup
		for i, p := range processes {
			if (p.Role == netfile.RoleLedger) == ledgers {
				stopping.Go(func() { failures[i] = p.Stop() })
			}
		}
		stopping.Wait()
	}
	return errors.Join(failures...)
}
