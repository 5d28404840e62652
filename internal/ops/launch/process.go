package launch

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// Process is one run of a Spec.
type Process struct {
	Spec

	cmd       *exec.Cmd
	ready     chan struct{}
	done      chan struct{}
	telemetry string
	// logFrom is where this run's part of the log begins.
	logFrom atomic.Int64
	told    atomic.Bool
}

func start(spec Spec, exited func(*Process)) (*Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(spec.Log), 0o700); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(spec.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	logFrom, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}

	cmd := exec.Command(cmp.Or(spec.Binary, self), spec.Args...)
	cmd.Env = append(append(os.Environ(), spec.Env...), childVariable+"=1")
	cmd.Stderr = log
	// The command keeps this pipe open until the child has ended.
	if _, err := cmd.StdinPipe(); err != nil {
		return nil, err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := spawn(cmd, spec.Role); err != nil {
		return nil, err
	}
	p := &Process{Spec: spec, cmd: cmd, ready: make(chan struct{}), done: make(chan struct{})}
	p.logFrom.Store(logFrom)
	go func() {
		p.listen(stdout)
		_ = cmd.Wait() // the result is in ProcessState
		close(p.done)
		if exited != nil && !p.told.Load() {
			exited(p)
		}
	}()
	return p, nil
}

// listen reads the child's standard output to its end, which spares a thread blocked in Wait for each child.
func (p *Process) listen(stdout io.Reader) {
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if address, ok := strings.CutPrefix(lines.Text(), readyPrefix); ok {
			p.telemetry = address
			close(p.ready)
			break
		}
	}
	_, _ = io.Copy(io.Discard, stdout)
}

// Pid is the process's id.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Signal sends a signal.
func (p *Process) Signal(signal os.Signal) error { return p.cmd.Process.Signal(signal) }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// State returns how the process ended, with its use of CPU and memory, or nil while it runs.
func (p *Process) State() *os.ProcessState {
	select {
	case <-p.done:
		return p.cmd.ProcessState
	default:
		return nil
	}
}

// WaitReady waits until the process says that it serves, and fails if it ends first.
func (p *Process) WaitReady(ctx context.Context) error {
	select {
	case <-p.ready:
		return nil
	case <-p.done:
		return p.Failure()
	case <-ctx.Done():
		return fmt.Errorf("%s is not ready, see %s: %w", p.Name, p.Log, context.Cause(ctx))
	}
}

// Telemetry is the address of the process's metrics and profiles, or "" before it is ready.
func (p *Process) Telemetry() string {
	select {
	case <-p.ready:
		return p.telemetry
	default:
		return ""
	}
}

// Kill ends the process at once, as a crash would, and waits for it.
func (p *Process) Kill() {
	p.told.Store(true)
	_ = p.cmd.Process.Kill() // fails only if it has ended
	<-p.done
}

// Stop asks the process to shut down, paused or not, and kills it if it takes too long. It returns an
// error if a process that was running did not end cleanly.
func (p *Process) Stop() error {
	if p.State() != nil {
		return nil
	}
	p.told.Store(true)
	_ = p.Signal(syscall.SIGTERM)
	_ = p.Signal(syscall.SIGCONT)
	select {
	case <-p.done:
	case <-time.After(stopGrace):
		p.Kill()
		return fmt.Errorf("%s did not stop within %v and was killed, see %s", p.Name, stopGrace, p.Log)
	}
	// One that is stopped as it starts, or as it starts afresh, has no handler for the signal yet.
	unhandled := p.State().Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM
	if !p.State().Success() && !unhandled && p.Telemetry() != "" {
		return p.Failure()
	}
	return nil
}

// Failure describes the end of a process, with the last lines of its log.
func (p *Process) Failure() error {
	const tailBytes, tailLines = 4096, 4
	var tail []byte
	if log, err := os.Open(p.Log); err == nil {
		defer log.Close()
		if at, _ := log.Seek(-tailBytes, io.SeekEnd); at < p.logFrom.Load() {
			_, _ = log.Seek(p.logFrom.Load(), io.SeekStart)
		}
		tail, _ = io.ReadAll(log)
	}
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return fmt.Errorf("%s ended (%v); %s ends:\n  %s", p.Name, p.State(), p.Log,
		strings.Join(lines[max(0, len(lines)-tailLines):], "\n  "))
}
