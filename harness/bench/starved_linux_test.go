package bench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tidewater.example/ferry/harness/report"
)

// confine holds every thread of a process's children to one core.
func confine(t *testing.T, parent int) {
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err != nil || stat.PPID != parent {
			continue
		}
		threads, _ := procfs.AllThreads(process.PID)
		for _, thread := range threads {
			_ = unix.SchedSetaffinity(thread.PID, &one) // It may have ended.
		}
	}
}

// The network is offered several times what its one core carries, and has only that core to catch up with.
func TestAStarvedNetworkCatchesUp(t *testing.T) {
	m, path := newMachine(t), filepath.Join(t.TempDir(), "starved.toml")
	if err := os.WriteFile(path, []byte(`name = "starved"
load_s = 6
drain_s = 600
ledgers = [ { group = "port", count = 6, block_ms = 250, finality_ms = 100, validators = 4 } ]
relays = { count = 12 }
routes = [ { name = "mesh", from = "all", to = "all", routes = 30, pairs = 3000, share = 1.0 } ]
rate = [ [0, 10000] ]
app = { execute_us = 200 }
clients = { retry_after_s = 2 }
`), 0o600); err != nil {
		t.Fatal(err)
	}
	command := m.ferry("bench", path, "--json")
	var out bytes.Buffer
	command.Stdout = &out
	progress, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); t.Log(lines.Text()) {
		if strings.Contains(lines.Text(), "offering the load") {
			confine(t, command.Process.Pid)
		}
	}
	var r report.Report
	if err := command.Wait(); err != nil || json.Unmarshal(out.Bytes(), &r) != nil {
		t.Fatalf("%v: %s", err, &out)
	}
	if r.Executed == 0 || r.Executed+r.RolledBack != r.Saved || r.Violations+r.Unresolved != 0 {
		t.Errorf("counts %+v, %d violations", r.Counts, r.Violations)
	}
}
