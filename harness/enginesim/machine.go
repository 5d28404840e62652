package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/harness/enginesim/seeded"
)

// machine runs one program, as a process that can crash and be started again.
type machine struct {
	world   *world
	name    string
	program func(context.Context) error
	disk    *disk
	backup  *vfs.MemFS

	// process is 0 while it is down.
	process seeded.Process
	// terminate asks the process to end, and exited is closed when it has.
	terminate context.CancelFunc
	exited    chan struct{}
	// busy says that a fault has the machine, and will leave it running.
	busy bool
	// collects says that the other validators wait for it to pass on their votes.
	collects bool
	// awaited has a channel for each moment that a fault waits for.
	awaited map[moment]chan struct{}
}

// moment is a point in a process's work, at which a fault may strike.
type moment string

const (
	anyTime       moment = "any time"
	syncing       moment = "a sync"
	proposing     moment = "its proposal"
	collecting    moment = "a vote that it passes on"
	prevoting     moment = "its prevote"
	precommitting moment = "its precommit"
	signing       moment = "its signature of a block"
)

func (w *world) newMachine(name string, addresses ...string) *machine {
	m := &machine{world: w, name: name, awaited: map[moment]chan struct{}{}}
	m.disk = newDisk(m)
	for _, address := range addresses {
		w.machineAt[address] = m
	}
	w.machines = append(w.machines, m)
	return m
}

func (m *machine) start() {
	w := m.world
	w.say("%s starts", m.name)
	ctx, terminate := context.WithCancel(context.Background())
	m.terminate, m.exited = terminate, make(chan struct{})
	m.process = seeded.Start(func() {
		err := m.program(ctx)
		endedAsAsked := ctx.Err() != nil && err == nil
		if !endedAsAsked && !errors.Is(err, syscall.EIO) {
			w.check(fmt.Errorf("%s exited: %w", m.name, err))
		}
		close(m.exited)
	})
	w.machineOf[m.process] = m
}

// kill leaves what the kernel has: unsynced writes, and bytes on their way.
func (m *machine) kill() { m.end(true) }

func (m *machine) cutPower() {
	m.end(false)
	m.disk.mount(m.disk.image())
}

func (m *machine) shutDown() {
	m.terminate()
	select {
	case <-m.exited:
		m.kill()
	case <-time.After(patience):
		m.world.check(fmt.Errorf("%s does not stop", m.name))
	}
}

func (m *machine) end(kernelLives bool) {
	m.process.Stop()
	if m.collects {
		m.world.count("a dead collector")
	}
	m.process, m.collects = 0, false
	m.world.network.release(m, kernelLives)
	m.disk.unlock()
	if holdsVotes := !slices.Contains(m.world.others, m); holdsVotes {
		m.world.ballots.LoseMemory()
	}
}

// await returns when the process next reaches a moment, or a while later if it does not.
func (m *machine) await(at moment) {
	if at == anyTime {
		return
	}
	m.awaited[at] = make(chan struct{})
	select {
	case <-m.awaited[at]:
	case <-time.After(4 * m.world.shape.interval):
	}
}

func (m *machine) reach(at moment) {
	if waiter := m.awaited[at]; waiter != nil {
		close(waiter)
		delete(m.awaited, at)
	}
}

// logger writes to the trace.
func (m *machine) logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(m, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

func (m *machine) Write(line []byte) (int, error) {
	m.world.say("%s logs %s", m.name, bytes.TrimSpace(line))
	if bytes.Contains(line, []byte("copying from the other nodes")) {
		m.world.count("a copy of the state")
	}
	if bytes.Contains(line, []byte("a handler is not deterministic")) {
		m.world.count("a blamed run")
	}
	if bytes.Contains(line, []byte("a quorum's contracts did something else")) {
		m.world.count("an outvoted node")
	}
	if bytes.Contains(line, []byte("no quorum has told of one result")) && fickleServices() == nil {
		m.world.check(fmt.Errorf("%s has waited in vain for the results of a sound contract", m.name))
	}
	if bytes.Contains(line, []byte("two conflicting votes")) {
		m.world.hearAccusation(string(line))
	}
	return len(line), nil
}
