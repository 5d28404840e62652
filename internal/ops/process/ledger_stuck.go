package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"

	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/host/handlers"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/wake"
)

// abandonIfStuck runs a node, but does not wait for it to stop while a handler has not returned. Nothing can
// interrupt that handler, so the process ends as in a crash, which loses no finalized block. If the node asks for
// that itself, the process begins again under the same id.
func abandonIfStuck(ctx context.Context, p *process, node func() error) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	dir := p.Layout.NodeState(p.Name)
	crash, report, err := keepCrashes(filepath.Join(dir, "crash"), program)
	if err != nil {
		return afterLedger(err)
	}
	defer func() {
		// Only a stop that was asked for lets the next process begin afresh.
		if ctx.Err() != nil {
			_ = report.Truncate(0) // If this fails, the next process is only the warier.
		}
		report.Close()
	}()
	takeUpLife(p)
	var stuck atomic.Value
	changed, restart, tell := make(chan struct{}, 1), make(chan string, 1), p.Stuck.Tell
	p.Stuck = host.Stuck{
		Dir: dir, Crash: crash, Restart: func(run string) { restart <- run },
		Overdue: haltsOf(p.Ledger, p.Halt),
		Tell: func(run string) {
			tell(run)
			stuck.Store(run)
			wake.Raise(changed)
		},
	}
	ended := make(chan error, 1)
	go func() { ended <- node() }()
	for stopping := ctx.Done(); ; {
		select {
		case err := <-ended:
			return err
		case <-stopping:
			stopping = nil
		case <-changed:
		case run := <-restart:
			if ctx.Err() == nil {
				p.Logger.Warn("starting afresh, to be rid of a handler", "handler", run)
				fmt.Fprint(report, stackHeading, handlers.BlockFrame)
				return hint.Next(fmt.Errorf("start afresh: %w", syscall.Exec(program, os.Args, passOnLife(p))),
					"start the node again")
			}
		}
		if run, _ := stuck.Load().(string); run != "" && ctx.Err() != nil {
			return hint.Next(fmt.Errorf("stopped without waiting for %s", run),
				"see \"Stuck handler\" in docs/on-call/runbook.md")
		}
	}
}

const (
	// stackHeading comes before each goroutine's stack in the report of a crash.
	stackHeading = "\ngoroutine "
	// noStack stands for that of a process which was killed, or which failed with an error.
	noStack = "no stack"
)

// keepCrashes opens a file, and has the runtime write a fatal error to it. It returns the stack of the goroutine that
// caused the one which was there, unless another program wrote it: that may be the one with the corrected contract.
func keepCrashes(path, program string) (stack string, file *os.File, err error) {
	built, err := os.Stat(program)
	if err != nil {
		return "", nil, err
	}
	heading := fmt.Sprintln(program, built.Size(), built.ModTime().UnixNano())
	last, _ := os.ReadFile(path) // a new node has none
	if report, same := strings.CutPrefix(string(last), heading); same {
		_, stack, _ = strings.Cut(report, stackHeading)
		stack, _, _ = strings.Cut(stack, "\n\n")
		stack = cmp.Or(stack, noStack)
	}
	// The report then has each goroutine's labels, by which the host knows a fatal Query.
	if err := os.Setenv("GODEBUG", os.Getenv("GODEBUG")+",tracebacklabels=1"); err != nil {
		return "", nil, err
	}
	if file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return "", nil, err
	}
	_, err = file.WriteString(heading)
	return stack, file, errors.Join(err, debug.SetCrashOutput(file, debug.CrashOptions{}))
}
