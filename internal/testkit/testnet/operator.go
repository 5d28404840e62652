package testnet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/cli"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/testkit/turn"
)

// With this variable set the test binary is ferry, and so are the processes that it starts.
const asFerry = "FERRY_TEST_AS_FERRY"

// patience bounds each wait, so that a test fails with its own message and does not hang.
const patience = 90 * time.Second

// startPatience is for a start, which may be that of a whole network.
const startPatience = 4 * patience

// Troublesome has the contracts with which a test stages failures.
func Troublesome() map[string]contract.Contract {
	return map[string]contract.Contract{
		"stuck": {Execute: func(contract.Context, contract.Call) ([]byte, error) {
			return nil, errors.Join(errors.New("no \x1b[31mpapers"), contract.ErrNotReady)
		}},
		"broken": {
			Prepare:  func(contract.Context, contract.Call) error { return nil },
			Commit:   func(contract.Context, contract.Call) error { return errors.New("the till is jammed") },
			Callback: func(contract.Context, contract.Outcome) error { return errors.New("the books are closed") },
		},
		"refuses": {Execute: func(contract.Context, contract.Call) ([]byte, error) {
			return nil, errors.New("the seal is broken")
		}},
	}
}

// Main is the body of TestMain. It runs the tests or, in a process that a test started, the command line.
func Main(m *testing.M, contracts map[string]contract.Contract) {
	MainOf(m, func() { cli.Main(cli.Options{Contracts: contracts}) })
}

// MainOf is Main for tests that bring their own binary's main function.
func MainOf(m *testing.M, main func()) {
	if launch.IsChild() || os.Getenv(asFerry) != "" {
		main()
	}
	os.Exit(withOwnMemory(m.Run))
}

// Operator runs commands in one directory, as a person would.
type Operator struct {
	testing.TB
	Layout netfile.Layout
	Group  launch.Group
	// Binary runs the commands, in place of the test's own if it is set.
	Binary string
	// OwnMemory has the nodes that Start runs remember apart from other tests' nodes, which may have the same keys.
	OwnMemory bool
	// Flags, if set, gives further ones for each process that Start runs.
	Flags func(netfile.Process) []string
	// Env, if set, gives further variables for a process, or with "" for commands.
	Env       func(process string) []string
	keepPorts sync.Once
}

// usualProcesses is what a test waits for if its network is not yet known.
const usualProcesses = 8

// New waits for the test's turn. It returns an operator with an empty directory, whose processes stop with the test.
func New(t testing.TB) *Operator {
	turn.Wait(t, usualProcesses)
	o := &Operator{TB: t, Layout: netfile.In(t.TempDir())}
	t.Cleanup(func() {
		if err := o.Group.Stop(); err != nil {
			t.Error(err)
		}
	})
	return o
}

// Quick are the flags of `init` for ledgers that keep tests short.
var Quick = []string{"--engine", "sim", "--block-ms", "100", "--finality-ms", "20"}

// Running starts the ledgers port and customs and the relay relay-0, and marks the test as parallel.
// The flags go to `init`.
func Running(t *testing.T, flags ...string) *Operator {
	t.Parallel()
	o := New(t)
	o.OK(slices.Concat([]string{"init", "--relays", "1"}, Quick, flags)...)
	o.Start()
	return o
}

// Command returns ferry with these arguments, not yet started.
func (o *Operator) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, cmp.Or(o.Binary, os.Args[0]), args...)
	cmd.Env = append(os.Environ(), asFerry+"=1", "FERRY_DIR="+o.Layout.Dir, "FERRY_TOKEN=")
	if o.Env != nil {
		cmd.Env = append(cmd.Env, o.Env("")...)
	}
	return cmd
}

// Try runs a command to its end.
func (o *Operator) Try(args ...string) (stdout, stderr string, code int) {
	o.Helper()
	ctx, cancel := context.WithTimeout(o.Context(), patience)
	defer cancel()
	var out, errs bytes.Buffer
	cmd := o.Command(ctx, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Run(); ctx.Err() != nil || cmd.ProcessState == nil {
		o.Fatalf("ferry %q: %v\n%s", args, err, &errs)
	}
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

// OK runs a command that must succeed, and returns its result.
func (o *Operator) OK(args ...string) string {
	o.Helper()
	stdout, stderr, code := o.Try(args...)
	if code != 0 {
		o.Fatalf("ferry %q: exit code %d\n%s%s", args, code, stdout, stderr)
	}
	return stdout
}

// Expect runs a command line, and checks its exit code and what it prints.
func (o *Operator) Expect(line string, wantCode int, want ...string) {
	o.Helper()
	stdout, stderr, code := o.Try(strings.Fields(line)...)
	if output := stdout + stderr; code != wantCode || !containsAll(output, want) || strings.Contains(output, "\x1b") {
		o.Fatalf("ferry %s: exit code %d, want %d with %q and no escape codes:\n%s", line, code, wantCode, want, output)
	}
}

// Eventually runs a command line until it prints what is wanted.
func (o *Operator) Eventually(line string, want ...string) {
	o.Helper()
	o.repeat(line, want, func(int) bool { return true })
}

// Succeeds runs a command line until it exits with 0, and that run must print what is wanted.
func (o *Operator) Succeeds(line string, want ...string) {
	o.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		switch stdout, stderr, code := o.Try(strings.Fields(line)...); {
		case code == 0 && containsAll(stdout, want):
			return
		case code == 0 || time.Now().After(deadline):
			o.Fatalf("ferry %s: exit code %d, want 0 with %q:\n%s%s", line, code, want, stdout, stderr)
		}
	}
}

// RunsOut is Eventually for a command whose short --wait must run out each time. On a busy machine it may do so before
// the step that is meant to hold it up.
func (o *Operator) RunsOut(line string, want ...string) {
	o.Helper()
	o.repeat(line, want, func(code int) bool { return code == 1 })
}

func (o *Operator) repeat(line string, want []string, mayExit func(code int) bool) {
	o.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		stdout, stderr, code := o.Try(strings.Fields(line)...)
		if !mayExit(code) || strings.Contains(stdout+stderr, "\x1b") {
			o.Fatalf("ferry %s: a wrong exit code, %d, or escape codes:\n%s%s", line, code, stdout, stderr)
		}
		if containsAll(stdout+stderr, want) {
			return
		}
		if time.Now().After(deadline) {
			o.Fatalf("ferry %s never printed %q:\n%s%s", line, want, stdout, stderr)
		}
	}
}

func containsAll(text string, parts []string) bool {
	text = strings.Join(strings.Fields(text), " ")
	return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(text, part) })
}

// Decode reads a JSON result.
func (o *Operator) Decode(text string, value any) {
	o.Helper()
	o.Must(json.Unmarshal([]byte(text), value))
}

// Must ends the test on an error.
func (o *Operator) Must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

// Network loads the network file.
func (o *Operator) Network() *netfile.Network {
	o.Helper()
	network, err := netfile.Load(o.Layout.File)
	o.Must(err)
	return network
}

// Start starts each process whose key the operator has and that is not running, or only those named.
func (o *Operator) Start(only ...string) {
	o.Helper()
	o.keepPorts.Do(func() { KeepPorts(o.TB, o.Network()) })
	processes := slices.DeleteFunc(o.Network().Processes(), func(p netfile.Process) bool {
		_, err := os.Stat(o.Layout.ProcessKey(p.Name))
		old := o.Group.Process(p.Name)
		return err != nil || old != nil && old.State() == nil || len(only) > 0 && !slices.Contains(only, p.Name)
	})
	specs := launch.Specs(o.Layout, processes)
	for i := range specs {
		if o.Flags != nil {
			specs[i].Args = append(specs[i].Args, o.Flags(processes[i])...)
		}
		if o.Group.Process(specs[i].Name) == nil {
			turn.Add(o.TB, 1)
		}
		if o.Env != nil {
			specs[i].Env = append(specs[i].Env, o.Env(specs[i].Name)...)
		}
		if o.OwnMemory {
			specs[i].Env = append(specs[i].Env, "FERRY_MEMORY="+o.Layout.Dir)
		}
	}
	ctx, cancel := context.WithTimeout(o.Context(), startPatience)
	defer cancel()
	if err := o.Group.StartAll(ctx, specs); err != nil {
		o.Fatalf("start %d processes: %v", len(specs), err)
	}
}

// KeepPorts keeps other tests off a network's ports. The claim that comes with a new network lasts only a minute.
func KeepPorts(t testing.TB, network *netfile.Network) {
	for _, p := range network.Processes() {
		ports.Keep(t, p.Address)
	}
	for _, l := range network.Ledgers {
		for _, node := range l.Nodes {
			ports.Keep(t, node.ConsensusAddress)
			for _, setting := range node.Chain {
				ports.Keep(t, setting) // An attached chain's own addresses are among these.
			}
		}
	}
}

// Stop shuts processes down.
func (o *Operator) Stop(names ...string) {
	o.Helper()
	for _, name := range names {
		o.Must(o.Group.Process(name).Stop())
	}
}

// LogOnFailure shows the end of each process's log if the test has failed.
func (o *Operator) LogOnFailure() {
	if !o.Failed() {
		return
	}
	for _, p := range o.Group.Processes() {
		log, _ := os.ReadFile(p.Log)
		heading := p.Name
		if ended := p.State(); ended != nil {
			heading += ", which has ended with " + ended.String()
		}
		o.Logf("%s:\n%s", heading, log[max(0, len(log)-2000):])
	}
}
