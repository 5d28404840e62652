package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/cli"
	"tidewater.example/ferry/internal/launch"
	"tidewater.example/ferry/internal/netfile"
)

// With this variable set the test binary is ferry, and so are the processes that it starts.
const asFerry = "FERRY_TEST_AS_FERRY"

// patience bounds each wait, so that a test fails with its own message and does not hang.
const patience = 90 * time.Second

func TestMain(m *testing.M) {
	if launch.IsChild() || os.Getenv(asFerry) != "" {
		cli.Main(cli.Options{Contracts: map[string]contract.Contract{
			"stuck": {Execute: func(contract.Context, contract.Call) ([]byte, error) {
				return nil, errors.Join(errors.New("no \x1b[31mpapers"), contract.ErrNotReady)
			}},
			"broken": {Callback: func(contract.Context, contract.Outcome) error { return errors.New("the books are closed") }},
		}})
	}
	os.Exit(m.Run())
}

// operator runs commands in one directory, as a person would.
type operator struct {
	*testing.T
	layout netfile.Layout
	group  launch.Group
}

func newOperator(t *testing.T) *operator {
	o := &operator{T: t, layout: netfile.In(t.TempDir())}
	t.Cleanup(func() {
		if err := o.group.Stop(); err != nil {
			t.Error(err)
		}
	})
	return o
}

var quick = []string{"--block-ms", "100", "--finality-ms", "20"}

// running starts a network of the ledgers port and customs.
func running(t *testing.T, flags ...string) *operator {
	t.Parallel()
	o := newOperator(t)
	o.ok(slices.Concat([]string{"init", "--relays", "1"}, quick, flags)...)
	o.start()
	return o
}

func (o *operator) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, os.Args[0], args...)
	cmd.Env = append(os.Environ(), asFerry+"=1", "FERRY_DIR="+o.layout.Dir, "FERRY_TOKEN=")
	return cmd
}

func (o *operator) try(args ...string) (stdout, stderr string, code int) {
	o.Helper()
	ctx, cancel := context.WithTimeout(o.Context(), patience)
	defer cancel()
	var out, errs bytes.Buffer
	cmd := o.command(ctx, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Run(); ctx.Err() != nil || cmd.ProcessState == nil {
		o.Fatalf("ferry %q: %v\n%s", args, err, &errs)
	}
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

func (o *operator) ok(args ...string) string {
	o.Helper()
	stdout, stderr, code := o.try(args...)
	if code != 0 {
		o.Fatalf("ferry %q: exit code %d\n%s%s", args, code, stdout, stderr)
	}
	return stdout
}

// expect runs a command line, and checks its exit code and what it prints.
func (o *operator) expect(line string, wantCode int, want ...string) {
	o.Helper()
	stdout, stderr, code := o.try(strings.Fields(line)...)
	if output := stdout + stderr; code != wantCode || !containsAll(output, want) || strings.Contains(output, "\x1b") {
		o.Fatalf("ferry %s: exit code %d, want %d with %q and no escape codes:\n%s", line, code, wantCode, want, output)
	}
}

// eventually runs a command line until it prints what is wanted.
func (o *operator) eventually(line string, want ...string) {
	o.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		stdout, stderr, _ := o.try(strings.Fields(line)...)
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

func (o *operator) decode(text string, value any) {
	o.Helper()
	o.must(json.Unmarshal([]byte(text), value))
}

func (o *operator) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o *operator) network() *netfile.Network {
	o.Helper()
	network, err := netfile.Load(o.layout.File)
	o.must(err)
	return network
}

// start starts each process whose key the operator has and that is not running.
func (o *operator) start() {
	o.Helper()
	o.must(o.group.StartAll(o.Context(), launch.Specs(o.layout, slices.DeleteFunc(o.network().Processes(), func(p netfile.Process) bool {
		_, err := os.Stat(o.layout.ProcessKey(p.Name))
		old := o.group.Process(p.Name)
		return err != nil || old != nil && old.State() == nil
	}))))
}

func (o *operator) stop(names ...string) {
	o.Helper()
	for _, name := range names {
		o.must(o.group.Process(name).Stop())
	}
}
