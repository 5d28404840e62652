package launch_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/ops/launch"
)

// reports holds what a child of each name says in place of its address.
var reports = map[string]func() string{}

func TestMain(m *testing.M) {
	if !launch.IsChild() {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	launch.WatchParent(stop)
	report := "address"
	switch os.Args[1] {
	case "fail":
		fmt.Fprintln(os.Stderr, "the disk is empty")
		os.Exit(3)
	case "afresh":
		signal.Reset(syscall.SIGTERM)
	case "mute":
		<-ctx.Done()
	case "parent":
		child, err := new(launch.Group).Start(launch.Spec{Name: "child", Args: []string{"serve"}, Log: os.Args[2]})
		if err != nil || child.WaitReady(ctx) != nil {
			os.Exit(1)
		}
		report = strconv.Itoa(child.Pid())
	}
	if find := reports[os.Args[1]]; find != nil {
		report = find()
	}
	launch.ReportReady(report)
	<-ctx.Done()
}

func spec(t *testing.T, args ...string) launch.Spec {
	return launch.Spec{Name: args[0], Args: args, Log: filepath.Join(t.TempDir(), "log")}
}

func started(t *testing.T, spec launch.Spec) (*launch.Group, *launch.Process) {
	t.Helper()
	group := new(launch.Group)
	t.Cleanup(func() { _ = group.Stop() })
	if err := group.StartAll(t.Context(), []launch.Spec{spec}); err != nil {
		t.Fatal(err)
	}
	return group, group.Process(spec.Name)
}

func TestAProcessThatIsStartingAfreshStopsCleanly(t *testing.T) {
	if group, _ := started(t, spec(t, "afresh")); group.Stop() != nil {
		t.Error("its end is taken for a failure")
	}
}

func TestRestartAndStopWhilePaused(t *testing.T) {
	group, first := started(t, spec(t, "serve"))
	if _, err := group.Start(first.Spec); err == nil {
		t.Error("a running process was started again")
	}
	second, err := group.Restart("serve")
	if err != nil || second.WaitReady(t.Context()) != nil || first.State() == nil || second.Telemetry() != "address" {
		t.Fatalf("restart: %v, the first ended with %v", err, first.State())
	}
	if err := errors.Join(second.Signal(syscall.SIGSTOP), group.Stop()); err != nil || !second.State().Success() {
		t.Errorf("stop: %v, %v", err, second.State())
	}
	if _, err := group.Start(first.Spec); err == nil {
		t.Error("a stopped group started a process")
	}
}

func TestFailureToStartSaysWhy(t *testing.T) {
	var group launch.Group
	t.Cleanup(func() { _ = group.Stop() })
	err := group.StartAll(t.Context(), []launch.Spec{spec(t, "mute"), spec(t, "fail")})
	if err == nil || !strings.Contains(err.Error(), "exit status 3") ||
		!strings.Contains(err.Error(), "the disk is empty") {
		t.Errorf("got %v", err)
	}
}

func TestSuperviseStartsAgain(t *testing.T) {
	group, first := started(t, spec(t, "serve"))
	first.Kill()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var events []string
	group.Supervise(ctx, true, func(event string) {
		if events = append(events, event); len(events) == 2 {
			cancel()
		}
	})
	if next := group.Process("serve"); next == first || next.WaitReady(t.Context()) != nil ||
		!strings.Contains(events[0], "killed") {
		t.Errorf("events: %q", events)
	}
}

func TestNoChildOutlivesAKilledParent(t *testing.T) {
	_, parent := started(t, spec(t, "parent", filepath.Join(t.TempDir(), "child.log")))
	pid, err := strconv.Atoi(parent.Telemetry())
	if err != nil || syscall.Kill(pid, syscall.SIGSTOP) != nil {
		t.Fatalf("no child to pause: %v", err)
	}
	parent.Kill()
	for deadline := time.Now().Add(time.Minute); syscall.Kill(pid, 0) == nil; time.Sleep(10 * time.Millisecond) {
		// Where nothing reaps orphans, one that has ended stays a zombie.
		if stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)); strings.Contains(string(stat), ") Z ") {
			return
		}
		if time.Now().After(deadline) {
			_ = syscall.Kill(pid, syscall.SIGKILL)
			t.Fatal("the child is still there")
		}
	}
}

func TestSuperviseMovesALongLogAside(t *testing.T) {
	long, earlier := spec(t, "fail"), strings.Repeat("an earlier run\n", 2<<20)
	if err := os.WriteFile(long.Log, []byte(earlier), 0o600); err != nil {
		t.Fatal(err)
	}
	group := new(launch.Group)
	if group.StartAll(t.Context(), []launch.Spec{long}) == nil {
		t.Fatal("it did not fail")
	}
	ctx, cancel := context.WithCancel(t.Context())
	group.Supervise(ctx, false, func(string) { cancel() })
	cancel()
	old, _ := os.ReadFile(long.Log + ".1")
	if present, err := os.ReadFile(long.Log); err != nil || len(present) > 0 ||
		string(old) != earlier+"the disk is empty\n" {
		t.Errorf("the log has %d bytes and the old one %d: %v", len(present), len(old), err)
	}
}
