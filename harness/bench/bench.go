// Package bench runs a scenario: it starts the network, offers the load, injects the faults, drains,
// checks every call and reports.
//
// A run is made of parts, one for each machine. Each part drives the ledgers whose gateway is on its
// machine, so a call's latency is measured on one clock. One part leads: it says when to start and
// stop, gathers the others' records, and reads the ledgers. A run on one machine is a leader alone.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/harness/report"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/netfile"
)

// DefaultTick adds a millisecond to the mean call, and spares the gateways a wake-up for each one.
const DefaultTick = 2 * time.Millisecond

// Options are the choices that do not change what a scenario means.
type Options struct {
	// Keep is a directory for the record, the report and the logs, or empty to keep nothing.
	Keep string
	// Profile has patterns for the names of the processes to profile, and ProfileDir takes the files.
	Profile    []string
	ProfileDir string
	// ProfileWindow names the window to profile. If it is empty, that is the first.
	ProfileWindow string
	Tick          time.Duration
	Progress      io.Writer
	// Engines are those that the binary adds to Ferry's own.
	Engines []chain.Engine
}

// Run runs a scenario on this machine. A report comes with an error if the run broke a promise, left a
// call unresolved or did not shut down cleanly.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (result *report.Report, err error) {
	if err := options.makeKeep(); err != nil {
		return nil, err
	}
	dir, remove, err := scratch("")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, remove()) }()
	layout, plan := netfile.In(dir), scenario.NewPlan(s)
	if _, err := testbed.Generate(plan, layout, testbed.Hosts{}, options.Engines...); err != nil {
		return nil, err
	}
	p := &part{Options: options, plan: plan, layout: layout, starts: true, team: new(team)}
	result, err = p.run(ctx)
	if stopped := ctx.Err() != nil; err != nil && !stopped && p.Keep == "" {
		err = errors.Join(err, p.rescueLogs())
	}
	return result, err
}

// rescueLogs keeps the logs of a failed run that was not asked to keep anything.
func (p *part) rescueLogs() (err error) {
	if _, err := os.Stat(p.logs()); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if p.Keep, err = os.MkdirTemp("", "ferry-failed-"); err != nil {
		return err
	}
	p.logf("the run failed; its logs are in %s", filepath.Join(p.Keep, "logs"))
	return p.keepLogs()
}

func (p *part) logs() string { return filepath.Dir(p.layout.Log("any")) }

// makeKeep fails before the run, and not after it, if its result would mix with other files.
func (o *Options) makeKeep() error {
	if o.Keep == "" {
		return nil
	}
	if entries, _ := os.ReadDir(o.Keep); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: give --keep a new directory", o.Keep)
	}
	return os.MkdirAll(o.Keep, 0o750)
}

func (p *part) keepLogs() error {
	if _, err := os.Stat(p.logs()); p.Keep == "" || errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return os.CopyFS(filepath.Join(p.Keep, "logs"), os.DirFS(p.logs()))
}

// progress prints lines that count the time from the start of the load, once that is known.
type progress struct {
	out   io.Writer
	mu    sync.Mutex
	start time.Time
}

func (p *progress) setStart(start time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.start = start
}

func (p *progress) logf(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stamp := ""
	if !p.start.IsZero() {
		stamp = fmt.Sprintf("%6.1f s  ", time.Since(p.start).Seconds())
	}
	fmt.Fprintln(p.out, stamp+fmt.Sprintf(format, args...))
}

func sleepUntil(ctx context.Context, until time.Time) error {
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
