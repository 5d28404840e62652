package main

import (
	"bytes"
	"context"
	"fmt"
	"go/build"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/harness/audit/drive"
	"tidewater.example/ferry/harness/audit/judge"
	"tidewater.example/ferry/harness/audit/network"
)

// asFerry makes the test binary act as the program, for the processes that the test starts.
const asFerry = "FERRY_AUDIT_CHILD"

func TestMain(m *testing.M) {
	if os.Getenv(asFerry) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

// TestPromises runs the whole audit on real processes of both engines (P1 to P7, R1 to R16, W1 to W4).
// Each fault lasts for some blocks of a ledger that it does not touch.
func TestPromises(t *testing.T) {
	t.Setenv(asFerry, "1")
	m := newMachine(t)
	load := drive.Load{Stories: 20, RotateEvery: 8 * time.Second, Settle: 2 * time.Minute, Progress: t.Output(),
		Peaks: []string{"sim-0", "comet-0"}, PeakFor: 15 * time.Second, HotRate: 100, SpreadRate: 20}
	h, err := drive.Run(t.Context(), m.network, load, func(watch *drive.Watch) {
		blocks := func(ledger string, count uint64) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := watch.Blocks(ctx, ledger, count); err != nil {
				t.Errorf("no progress: %v", err)
			}
		}
		blocks("comet-0", 8)

		t.Log("killing a simulated ledger, a gateway and all relays but one")
		lost := []string{"sim-0.node0", "comet-0.gateway0", "relay-0", "relay-1"}
		m.kill(lost...)
		blocks("sim-1", 6)
		m.start(lost...)
		blocks("sim-0", 4)

		t.Log("wiping a validator, and pausing a ledger and a gateway")
		m.kill("comet-0.node1")
		m.wipe("comet-0.node1")
		m.start("comet-0.node1")
		m.signal(syscall.SIGSTOP, "sim-1.node0", "sim-0.gateway1")
		blocks("sim-0", 10)
		m.signal(syscall.SIGCONT, "sim-1.node0", "sim-0.gateway1")
		blocks("comet-0", 4)

		t.Log("rotating validators while every relay is paused")
		m.signal(syscall.SIGSTOP, "relay-0", "relay-1", "relay-2")
		resumed := watch.Relayless()
		for _, ledger := range []string{"sim-0", "comet-0"} {
			if err := watch.Rotate(t.Context(), ledger); err != nil {
				t.Error(err)
			}
		}
		resumed()
		m.signal(syscall.SIGCONT, "relay-0", "relay-1", "relay-2")
		blocks("comet-0", 4)

		t.Log("killing every validator at once, and a ledger with both its gateways")
		lost = []string{"comet-0.node0", "comet-0.node1", "comet-0.node2", "comet-0.node3",
			"sim-1.node0", "sim-1.gateway0", "sim-1.gateway1"}
		m.kill(lost...)
		blocks("sim-0", 3)
		m.start(lost...)
		blocks("comet-0", 6)

		t.Log("replacing every validator in turn with an empty one")
		for _, name := range lost[:4] {
			m.kill(name)
			m.wipe(name)
			m.start(name)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			if err := watch.Answers(ctx, "comet-0", name); err != nil {
				t.Errorf("%s does not catch up: %v", name, err)
			}
			cancel()
		}

		// A starved machine needs longer to bring about all that the judge requires.
		for began := time.Now(); time.Since(began) < load.Settle; blocks("sim-0", 10) {
			ctx, cancel := context.WithTimeout(t.Context(), load.Settle)
			missing := judge.Judge(watch.Sketch(ctx)).Unprovoked()
			cancel()
			if len(missing) == 0 {
				break
			}
			t.Logf("the load goes on, for %q", missing)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	report := judge.Judge(h)
	t.Log("\n", report)
	if err := report.Err(); err != nil {
		t.Error(err)
	}
	m.kill(m.names...)
	for _, name := range m.names {
		if log, _ := os.ReadFile(m.log(name)); bytes.Contains(log, []byte("signed two conflicting votes")) {
			t.Errorf("%s saw a validator vote twice", name)
		}
	}
}

func TestTheAuditImportsOnlyPublicPackages(t *testing.T) {
	allowed := []string{"api", "client", "contract", "node", "harness/audit"}
	err := filepath.WalkDir(".", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || entry.Name() == "testdata" {
			return err
		}
		pkg, err := build.ImportDir(dir, 0)
		for _, path := range slices.Concat(pkg.Imports, pkg.TestImports, pkg.XTestImports) {
			rest, own := strings.CutPrefix(path, "tidewater.example/ferry/")
			if own && !slices.ContainsFunc(allowed, func(root string) bool {
				return strings.HasPrefix(rest+"/", root+"/")
			}) {
				t.Errorf("%s imports %s", dir, path)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// machine runs each process of a network as a child of the test.
type machine struct {
	t       *testing.T
	network *network.Network
	names   []string
	roles   map[string]string
	running map[string]*exec.Cmd
}

func newMachine(t *testing.T) *machine {
	local := []string{"127.0.0.1"}
	buckettest.UseCredentials()
	bucket, err := buckettest.Start(t.TempDir(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bucket.Close)
	n, err := network.Create(t.Context(), t.TempDir(), network.Plan{Sims: 2, Comets: 1, Relays: 3,
		NodeHosts: local, GatewayHosts: local, RelayHosts: local, OwnHost: local[0], Archive: bucket.URL, Rotations: 1,
		Port: freePorts(t)})
	if err != nil {
		t.Fatal(err)
	}
	m := &machine{t: t, network: n, roles: map[string]string{}, running: map[string]*exec.Cmd{}}
	add := func(role string, processes []network.Process) {
		for _, p := range processes {
			m.names, m.roles[p.Name] = append(m.names, p.Name), role
		}
	}
	for _, ledger := range n.Ledgers {
		add("ledger", ledger.Nodes)
		add("gateway", ledger.Gateways)
	}
	add("relay", n.Relays)
	t.Cleanup(func() {
		for _, cmd := range m.running {
			_ = cmd.Wait() // The test's context has ended, which kills it.
		}
		for _, name := range m.names {
			if log, _ := os.ReadFile(m.log(name)); t.Failed() {
				t.Logf("the end of the log of %s:\n%s", name, log[max(0, len(log)-3000):])
			}
		}
	})
	m.start(m.names...)
	return m
}

// freePorts stays below the ports that the kernel gives to connections, which could take one while
// its process is down.
func freePorts(t *testing.T) func() int {
	port := 20000 + rand.IntN(10000)
	return func() int {
		for port++; port < 32768; port++ {
			if listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil {
				listener.Close()
				return port
			}
		}
		t.Fatal("no port is free")
		return 0
	}
}

func (m *machine) log(name string) string { return filepath.Join(m.network.Dir, name+".log") }

func (m *machine) start(names ...string) {
	for _, name := range names {
		log, err := os.OpenFile(m.log(name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		if err != nil {
			m.t.Fatal(err)
		}
		cmd := m.network.Command(m.t.Context(), m.roles[name], name)
		cmd.Stdout, cmd.Stderr = log, log
		err = cmd.Start()
		log.Close()
		if err != nil {
			m.t.Fatal(err)
		}
		m.running[name] = cmd
	}
}

func (m *machine) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		if err := m.running[name].Process.Signal(signal); err != nil {
			m.t.Errorf("signalling %s: %v", name, err)
		}
	}
}

// kill also finds out a process that had ended by itself.
func (m *machine) kill(names ...string) {
	m.signal(syscall.SIGKILL, names...)
	for _, name := range names {
		cmd := m.running[name]
		if err := cmd.Wait(); cmd.ProcessState.Exited() {
			m.t.Errorf("%s had ended before it was killed: %v", name, err)
		}
		delete(m.running, name)
	}
}

func (m *machine) wipe(name string) {
	data := filepath.Join(m.network.Dir, "data", name)
	if _, err := os.Stat(data); err != nil {
		m.t.Fatal(err)
	}
	if err := os.RemoveAll(data); err != nil {
		m.t.Fatal(err)
	}
}
