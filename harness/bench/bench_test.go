package bench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/check"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/harness/report"
	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/ops/cli"
	"tidewater.example/ferry/internal/testkit/turn"
)

// asFerry makes the test binary act as the ferry command, and its children after it.
const asFerry = "FERRY_TEST_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(asFerry) != "" {
		cli.Main(cli.Options{
			Contracts: map[string]contract.Contract{app.Name: app.Contract(), deal.Name: deal.Contract()},
			Commands:  []*cobra.Command{Command(), check.Command()},
		})
	}
	os.Exit(m.Run())
}

// machine runs ferry commands with a temporary directory of their own.
type machine struct {
	*testing.T
	temp string
}

// newMachine fails the test if its commands leave a file or a process behind.
func newMachine(t *testing.T) machine {
	turn.Wait(t, 24)
	m := machine{t, t.TempDir()}
	t.Cleanup(func() {
		for deadline := time.Now().Add(time.Minute); m.leftovers() != nil; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("left behind: %q", m.leftovers())
			}
		}
	})
	return m
}

func (m machine) leftovers() []string {
	left, _ := filepath.Glob(filepath.Join(m.temp, "*"))
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if args, _ := process.CmdLine(); strings.Contains(strings.Join(args, " "), m.temp) {
			left = append(left, strings.Join(args, " "))
		}
	}
	return left
}

func (m machine) ferry(args ...string) *exec.Cmd {
	command := exec.CommandContext(m.Context(), os.Args[0], args...)
	command.Env = append(os.Environ(), asFerry+"=1", "TMPDIR="+m.temp)
	return command
}

// output runs a command that must succeed.
func (m machine) output(args ...string) []byte {
	m.Helper()
	command := m.ferry(args...)
	var progress bytes.Buffer
	command.Stderr = &progress
	out, err := command.Output()
	if err != nil {
		m.Errorf("ferry %s: %v\n%s\n%s", args, err, &progress, out)
	}
	return out
}

// report runs a bench command that must find every promise kept.
func (m machine) report(args ...string) (r report.Report) {
	m.Helper()
	if err := json.Unmarshal(m.output(append(args, "--json")...), &r); err != nil {
		m.Fatal(err)
	}
	if r.Offered == 0 || r.Saved+r.Refused != r.Offered || r.Executed+r.RolledBack != r.Saved ||
		r.Violations+r.Unresolved != 0 {
		m.Fatalf("counts %+v, %d violations", r.Counts, r.Violations)
	}
	return r
}

// tiny writes a short scenario with the given extra fields.
func (m machine) tiny(extra string) string {
	path := filepath.Join(m.TempDir(), "tiny.toml")
	if err := os.WriteFile(path, []byte(`name = "tiny"
load_s = 2
ledgers = [ { group = "port", count = 3, block_ms = 100, finality_ms = 50 } ]
relays = { count = 3 }
routes = [ { name = "mesh", from = "all", to = "all", routes = 6, pairs = 60, share = 1.0 } ]
rate = [ [0, 300] ]
app = { follow_on = 0.1 }
`+extra), 0o600); err != nil {
		m.Fatal(err)
	}
	return path
}

func shipped(name string) string { return filepath.Join("..", "..", "scenarios", name+".toml") }

func TestSmoke(t *testing.T) {
	m, keep := newMachine(t), filepath.Join(t.TempDir(), "kept")
	r := m.report("bench", shipped("smoke"), "--keep", keep, "--profile", "relay-0,load")
	if r.RolledBack == r.Expired || r.Expired == 0 || r.Clear == 0 || r.StepsPerCall < 3 ||
		r.CPU.Relay == 0 && runtime.GOOS == "linux" {
		t.Errorf("figures are missing from %+v", r.Section)
	}
	var again check.Report
	if err := json.Unmarshal(m.output("check", keep, "--json"), &again); err != nil || again.Executed != r.Executed {
		t.Errorf("the kept record has %d calls executed and the run %d: %v", again.Executed, r.Executed, err)
	}
	if profiles, _ := filepath.Glob(filepath.Join(keep, "profiles", "*.cpu.pprof")); len(profiles) != 2 {
		t.Errorf("the profiles are %q", profiles)
	}
}

// R1 to R7, R11 to R14 and R16 under every kind of fault.
func TestShortStorm(t *testing.T) {
	r := newMachine(t).report("bench", shipped("short-storm"))
	s, err := scenario.Read(shipped("short-storm"))
	if err != nil {
		t.Fatal(err)
	}
	for _, fault := range s.Faults {
		if _, ok := r.CatchUpS[fault.Name]; !ok {
			t.Errorf("fault %s did not happen", fault.Name)
		}
	}
	refusedDisk := slices.ContainsFunc(r.Faults, func(f report.Fault) bool {
		return f.Name == "rewind" && len(f.Notes) == 1
	})
	if !refusedDisk || r.Check.Waived == 0 || r.Check.FollowOns == 0 || r.Load.Resent == 0 {
		t.Errorf("old disk refused: %v; %d waived, %d follow-on calls, %d resent", refusedDisk, r.Check.Waived,
			r.Check.FollowOns, r.Load.Resent)
	}
}

// W1 to W4, on workers that share a counter between their pairs.
func TestWorkerStorm(t *testing.T) {
	r := newMachine(t).report("bench", shipped("worker-storm"))
	if len(r.CatchUpS) < 5 || r.Expired == 0 || r.Executed == 0 {
		t.Errorf("faults %v, %d calls expired and %d executed", r.CatchUpS, r.Expired, r.Executed)
	}
}

// R8.
func TestFullWindowsRefuseAndClear(t *testing.T) {
	r := newMachine(t).report("bench", shipped("backpressure"))
	if pair, route := r.Windows[0], r.Windows[1]; pair.Refused == 0 || route.Refused == 0 ||
		uint64(r.Refusals["backpressure"].Attempts) != r.Refused {
		t.Errorf("%d refused at the pair's window and %d at the route's; refusals %+v", pair.Refused,
			route.Refused, r.Refusals)
	}
}

func TestUnresolvedCallsFailTheRun(t *testing.T) {
	m := newMachine(t)
	out, err := m.ferry("bench", "--json", m.tiny(`drain_s = 1
faults = [ { name = "end", kind = "kill", target = "ledger:port/0", at_s = 0.5 } ]`)).Output()
	var r report.Report
	if decodeErr := json.Unmarshal(out, &r); decodeErr != nil || err == nil || r.Unresolved == 0 || r.Violations != 0 {
		t.Errorf("exit %v, %d unresolved, %d violations, %v", err, r.Unresolved, r.Violations, decodeErr)
	}
	logs, _ := filepath.Glob(filepath.Join(m.temp, "ferry-failed-*", "logs", "port-0.node0*"))
	if len(logs) != 1 {
		t.Fatalf("the failed run kept %q of its node's log", logs)
	}
	if err := os.RemoveAll(filepath.Dir(filepath.Dir(logs[0]))); err != nil {
		t.Fatal(err)
	}
}

// awaitLine starts a command, and returns once its standard error has shown the text.
func (m machine) awaitLine(command *exec.Cmd, text string) {
	m.Helper()
	progress, err := command.StderrPipe()
	if err = errors.Join(err, command.Start()); err != nil {
		m.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); !strings.Contains(lines.Text(), text); {
		if !lines.Scan() {
			m.Fatalf("it ended without saying %q", text)
		}
	}
	go func() { _, _ = io.Copy(io.Discard, progress) }()
}

func TestNothingOutlivesAStoppedRun(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			if signal == syscall.SIGKILL && runtime.GOOS != "linux" {
				t.Skip("only Linux kills a paused child with its parent")
			}
			m := newMachine(t)
			command := m.ferry("bench", m.tiny(`drain_s = 600
faults = [ { name = "sleep", kind = "pause", target = "relays:all", at_s = 0 }, { name = "mark", kind = "halt", target = "ledger:port/0", at_s = 0.5 } ]`))
			m.awaitLine(command, "fault mark")
			if m.leftovers() == nil {
				t.Error("a running bench has no files")
			}
			if err := command.Process.Signal(signal); err != nil || command.Wait() == nil {
				t.Errorf("it exited 0, or could not be signalled: %v", err)
			}
		})
	}
}

func TestSeveralHostsMakeOneReport(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has several loopback addresses")
	}
	m := newMachine(t)
	subnet := "127.77." + strconv.Itoa(rand.IntN(256))
	hosts, apart := []string{subnet + ".1", subnet + ".2"}, subnet+".3"
	file := m.tiny("drain_s = 120\n" +
		`faults = [ { name = "cut", kind = "partition", a = "ledger:port/1", b = "relays:all", at_s = 0.5, for_s = 1 } ]`)
	s, err := scenario.Read(file)
	if err != nil {
		t.Fatal(err)
	}
	s.Seed = 5 // Only prepare is told.
	plan := scenario.NewPlan(s)
	run := func(dir, leader string, followers ...string) {
		followed := make(chan []byte)
		for _, host := range followers {
			go func() { followed <- m.output("bench", "join", file, "--dir", dir, "--host", host, "--up") }()
		}
		r := m.report("bench", "join", file, "--dir", dir, "--host", leader, "--up")
		if want := len(plan.Calls(0)) + len(plan.Calls(1)) + len(plan.Calls(2)); r.Offered != uint64(want) {
			t.Errorf("%d calls of %d were offered", r.Offered, want)
		}
		if r.Seed != s.Seed {
			t.Errorf("the run took seed %d", r.Seed)
		}
		for i, host := range followers {
			if len(<-followed) != 0 || r.Hosts[i+1].Name != host || r.Hosts[i+1].RoundTripMS <= 0 {
				t.Errorf("a follower printed a report, or %s was not measured in %+v", host, r.Hosts)
			}
		}
	}
	first, second := t.TempDir(), t.TempDir()
	m.output("bench", "prepare", file, "--dir", first, "--hosts", strings.Join(hosts, ","), "--seed", "5")
	out, err := m.ferry("bench", "join", file, "--dir", first, "--host", hosts[0], "--seed", "6").CombinedOutput()
	if err == nil || !bytes.Contains(out, []byte("prepared with seed 5")) {
		t.Errorf("a join with another seed ended with %v: %s", err, out)
	}
	copied := t.TempDir()
	if out, err := exec.Command("cp", "-pR", first+"/.", copied).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	run(copied, hosts[0], hosts[1])
	// A run on another copy has left no trace. The second run here meets the first one's history and keys.
	for range 2 {
		run(first, hosts[0], hosts[1])
	}
	m.output("bench", "prepare", file, "--dir", second, "--hosts", strings.Join(hosts, ","), "--leader", apart,
		"--seed", "5")
	run(second, apart, hosts...)
}
