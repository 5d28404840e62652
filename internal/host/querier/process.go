package querier

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/kv"
)

// ErrCrashed means that the handler ended its process.
var ErrCrashed = errors.New("overflowed its stack, or ended its process in another way")

const (
	startWithin = 30 * time.Second
	// idleFor is how long a process waits for another query.
	idleFor = time.Minute
)

// program says whether queries can have processes. Each runs all that its program does before Main again, which may
// fail, as at a port or a lock that the node has. Once one has started, a failure is the machine's and will pass.
var program atomic.Int32

const (
	single = iota
	untried
	proven
)

// idle has the processes that wait, the last used last.
var idle struct {
	mu        sync.Mutex
	processes []*process
}

// A Run answers one query, and must be called. Once ctx ends it is stopped, if it has a process. It panics with a
// kv.Failure if the state cannot be read, or the process is lost through no fault of the handler's.
type Run func(ctx context.Context, state kv.Reader, service string, input []byte) ([]byte, error)

// Prepare returns a Run that can begin at once. In a program that has not called Main, or that cannot reach it a second
// time, it is one in this process.
func Prepare(b *broker.Broker) (Run, error) {
	if program.Load() == single {
		return runHere(b), nil
	}
	if p := takeIdle(); p != nil {
		return p.run, nil
	}
	p, err := start()
	if err != nil {
		return nil, fmt.Errorf("cannot start a process for queries: %w", err)
	}
	// It is not given up with its request, or a node that is slower than the others would never have one.
	giveUp := time.AfterFunc(startWithin, p.kill)
	err = p.in.Decode(new(toNode))
	late := !giveUp.Stop()
	if err == nil {
		program.Store(proven)
		return p.run, nil
	}
	if (p.exited() || late) && program.CompareAndSwap(untried, single) {
		return nil, errors.New("a second process of this program does not reach node.Main, so queries run in the " +
			"node's own, which one that overflows its stack ends; call node.Main first")
	}
	return nil, fmt.Errorf("a process for queries did not start: %v", p.cmd.ProcessState)
}

type process struct {
	cmd *exec.Cmd
	in  *gob.Decoder
	out *gob.Encoder
	// ended is closed once cmd has its ProcessState.
	ended  chan struct{}
	expiry *time.Timer
}

func start() (*process, error) {
	// An upgrade replaces the program's file while the node still runs the old one.
	path := "/proc/self/exe"
	_, err := os.Stat(path)
	if err != nil {
		if path, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	theirIn, out, errOut := os.Pipe()
	in, theirOut, errIn := os.Pipe()
	defer theirIn.Close()
	defer theirOut.Close()
	cmd := &exec.Cmd{
		// The name tells it from its node in a list of processes.
		Path: path, Args: append([]string{arguments[0] + ":queries"}, arguments[1:]...),
		Env: append(os.Environ(), marker+"=1"), Stdout: os.Stderr, Stderr: os.Stderr,
		ExtraFiles: []*os.File{theirIn, theirOut},
	}
	// cmd keeps this open until the process has ended.
	_, errInput := cmd.StdinPipe()
	if err = errors.Join(errOut, errIn, errInput); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		_, _ = in.Close(), out.Close()
		return nil, err
	}
	p := &process{cmd: cmd, in: gob.NewDecoder(in), out: gob.NewEncoder(out), ended: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // ProcessState has the result.
		takeOut(p)
		_, _ = in.Close(), out.Close()
		close(p.ended)
	}()
	return p, nil
}

func (p *process) kill() { _ = p.cmd.Process.Kill() } // It may have ended.

// exited ends the process, and reports whether it had done so itself.
func (p *process) exited() bool {
	p.kill()
	<-p.ended
	return p.cmd.ProcessState != nil && p.cmd.ProcessState.Exited()
}

func takeIdle() *process {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	last := len(idle.processes) - 1
	if last < 0 {
		return nil
	}
	p := idle.processes[last]
	idle.processes = slices.Delete(idle.processes, last, last+1)
	p.expiry.Stop()
	return p
}

// takeOut reports whether the process was idle.
func takeOut(p *process) bool {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	before := len(idle.processes)
	idle.processes = slices.DeleteFunc(idle.processes, func(other *process) bool { return other == p })
	return len(idle.processes) < before
}

func (p *process) rest() {
	idle.mu.Lock()
	defer idle.mu.Unlock()
	idle.processes = append(idle.processes, p)
	p.expiry = time.AfterFunc(idleFor, func() {
		if takeOut(p) {
			p.kill()
		}
	})
}

func (p *process) run(ctx context.Context, state kv.Reader, service string, input []byte) ([]byte, error) {
	spare := context.AfterFunc(ctx, p.kill)
	var unreadable error
	answer, err := p.exchange(toQuerier{Service: service, Data: input})
	for err == nil && answer.Key != nil {
		record := read(state, answer.Key, &unreadable)
		answer, err = p.exchange(toQuerier{Data: record, Found: record != nil, Unreadable: unreadable != nil})
	}
	if spare() && err == nil {
		p.rest()
	}
	switch {
	case err != nil:
		if p.exited() {
			return nil, ErrCrashed
		}
		panic(kv.Failure{Err: fmt.Errorf("the query's process has ended: %v", p.cmd.ProcessState)})
	case unreadable != nil:
		panic(unreadable)
	case answer.NoQuery:
		return nil, broker.ErrNoQuery
	case answer.Refused:
		return nil, errors.New(answer.Refusal)
	}
	return answer.Output, nil
}

func (p *process) exchange(message toQuerier) (answer toNode, err error) {
	if err = p.out.Encode(message); err == nil {
		err = p.in.Decode(&answer)
	}
	return answer, err
}

func read(state kv.Reader, key []byte, unreadable *error) []byte {
	defer kv.Catch(unreadable)
	return state.Get(key)
}
