package rolling_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/rolling"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestMain(m *testing.M) { testnet.Main(m, rolling.Present()) }

var (
	presentRules = fmt.Sprint("rules ", broker.NewestRules)
	nextRules    = fmt.Sprint("rules ", broker.NewestRules+1)
)

// nextChanges make one more version of the rules. Under it echo answers twice, and a route's record has a part that the
// present program cannot read.
var nextChanges = map[string]map[string]string{
	"versions.go": {
		"= registry.NewestRules": "= registry.NewestRules + 1",
		"return call.Payload, nil": `if versions.Rules == NewestRules {
				return slices.Concat(call.Payload, call.Payload), nil
			}
			return call.Payload, nil`,
	},
	"state.go": {
		"r.id), r.append(b.value[:0])": `r.id), append(r.append(b.value[:0]),
			map[uint32]string{NewestRules: newPart}[b.settings.versions.Rules]...)`,
		"func (s *state) routesWith": `const newPart = "\xff\xff\xff\xff"
			func (s *state) routesWith`,
		"\tr.read(&in)": `if end := len(stored) - len(newPart); string(stored[end:]) == newPart {
				in = codec.NewReader(stored[:end])
			}
			r.read(&in)`,
	},
}

// buildNext compiles a program whose broker has nextChanges.
func buildNext(t *testing.T) string {
	dir, patched := t.TempDir(), map[string]string{}
	for name, changes := range nextChanges {
		original, err := filepath.Abs("../../broker/" + name)
		must(t, err)
		source, err := os.ReadFile(original)
		must(t, err)
		for old, changed := range changes {
			if bytes.Count(source, []byte(old)) != 1 {
				t.Fatalf("%s does not have %q once", original, old)
			}
			source = bytes.Replace(source, []byte(old), []byte(changed), 1)
		}
		patched[original] = filepath.Join(dir, name)
		must(t, os.WriteFile(patched[original], source, 0o600))
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "ferry")
	replacing, err := json.Marshal(map[string]any{"Replace": patched})
	must(t, err)
	must(t, os.WriteFile(overlay, replacing, 0o600))
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", binary,
		"./testdata/node").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Only customs upgrades. Its peer, the relay and its admin's command line stay on the present build throughout.
func TestAMemberUpgradesAloneUnderLoad(t *testing.T) {
	next := buildNext(t)

	t.Run("comet", func(t *testing.T) {
		n := start(t, "comet")
		n.install(next, "customs.node0")
		n.install(next, "customs.node1")
		n.Eventually("admin show customs", "in force "+presentRules+", contract counter 1",
			"contract counter [1 2], contract newcomer [1]", "customs.node3 rules")
		n.Eventually("admin upgrade customs", "customs.node2 lacks "+nextRules+", contract counter 2",
			"customs.node3 lacks")
		n.Expect("admin upgrade customs --without customs.node2,customs.node3", 1, "would halt")
		n.Eventually("admin service add customs/new newcomer", "customs.node2 lacks contract newcomer 1")

		n.install(next, "customs.node2")
		n.install(next, "customs.gateway0")
		height := n.upgrade("--without", "customs.node3")
		n.expectStop("customs.node3", height)
		n.settleSome()
		// It says the same if it misses that block, and copies a later state.
		n.Must(os.RemoveAll(n.Layout.NodeData("customs.node3")))
		n.Expect("ledger customs.node3", 1, "of customs needs "+nextRules, "which this program lacks: install")

		// The ledger then needs the node that had stopped.
		n.install(next, "customs.node3")
		n.Stop("customs.node0")
		n.Expect("calls customs/echo --from "+n.Layout.NodeData("customs.node0"), 1, "is under "+nextRules, "install")
		n.settleSome()
		n.install(next, "customs.node0")
		n.finish(height)
	})

	t.Run("sim", func(t *testing.T) {
		n := start(t, "sim")
		n.Expect("admin upgrade customs", 0, "already so")
		n.Expect("admin upgrade customs --contract counter=2", 1, "customs.node0 lacks contract counter 2")
		n.expectRefusalByTheNode()
		n.install(next, "customs.node0")
		n.Expect("admin upgrade customs --at 1", 1, "block 1 is past")
		n.Expect("admin upgrade customs --at 1000000", 0, "from_height: 1000000")
		n.Expect("admin upgrade customs --at 1000000", 0, "already so")
		n.Expect("admin show customs", 0, "from block 1000000 "+nextRules)
		n.launch("", "customs.node0")
		n.Eventually("doctor", "outdated node: customs.node0", "in block 1000000, since it lacks "+nextRules)
		n.install(next, "customs.node0")
		n.Expect("admin upgrade customs --cancel", 0, "final at")

		// The present build may come back, and runs up to the block that it cannot run.
		var status struct{ Ledgers []struct{ Height uint64 } }
		n.Decode(n.OK("status", "customs", "port", "--json"), &status)
		height := n.upgrade("--at", fmt.Sprint(max(status.Ledgers[0].Height, status.Ledgers[1].Height)+30))
		n.launch("", "customs.node0")
		n.expectStop("customs.node0", height)
		n.install(next, "customs.node0")
		n.finish(height)
	})
}

// network is two ledgers, with calls from port to the counter on customs.
type network struct {
	*testnet.Operator
	stopCalling func()
	settled     atomic.Int64
	// results are those of each caller.
	results [8][]string
}

func start(t *testing.T, engine string) *network {
	t.Parallel()
	n := &network{Operator: testnet.New(t)}
	t.Cleanup(n.LogOnFailure)
	n.OK("init", "--engine", engine,
		"--relays", "1", "--block-ms", "200", "--finality-ms", "20", "--service", "customs/counter=counter")
	n.Start()
	token, err := identity.LoadToken(n.Layout.Token("port", netfile.AppToken))
	n.Must(err)
	c, err := client.Open(n.Layout.File, "port", token)
	n.Must(err)
	t.Cleanup(c.Close)

	var callers sync.WaitGroup
	var stopping atomic.Bool
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	n.stopCalling = func() { stopping.Store(true); callers.Wait(); cancel() }
	t.Cleanup(n.stopCalling)
	for lane := range n.results {
		callers.Go(func() {
			for !stopping.Load() {
				status, err := c.Call(ctx, client.Call{From: "echo", To: "customs/counter", Lane: uint8(lane)})
				if err != nil || status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
					t.Errorf("a call ended with %v and %v", status, err)
					return
				}
				n.results[lane] = append(n.results[lane], string(status.Result))
				n.settled.Add(1)
			}
		})
	}
	n.settleSome()
	return n
}

// settleSome returns once a call has been made and settled from start to end.
func (n *network) settleSome() {
	n.Helper()
	want := n.settled.Load() + int64(len(n.results)) + 1
	for deadline := time.Now().Add(time.Minute); n.settled.Load() < want; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.Fatal("no call settles")
		}
	}
}

// launch replaces a process with the binary, or with the present build if that is empty.
func (n *network) launch(binary, name string) {
	n.Helper()
	old := n.Group.Process(name)
	if old.State() == nil {
		n.Must(old.Stop())
	}
	spec := old.Spec
	spec.Binary = binary
	_, err := n.Group.Start(spec)
	n.Must(err)
}

func (n *network) install(binary, name string) {
	n.Helper()
	n.launch(binary, name)
	n.Must(n.Group.Process(name).WaitReady(n.Context()))
	if n.Network().Ledger("customs").Gateways[0].Name != name {
		n.Eventually("admin show customs", name+" rules")
	}
	n.settleSome()
}

// upgrade returns the first height of the new versions.
func (n *network) upgrade(flags ...string) uint64 {
	n.Helper()
	var result struct {
		Details struct {
			FromHeight uint64 `json:"from_height"`
		}
	}
	n.Expect("call port/echo customs/echo -- hi.", 0, `result "hi."`)
	n.Decode(n.OK(append([]string{"admin", "upgrade", "customs", "--json"}, flags...)...), &result)
	return result.Details.FromHeight
}

// expectRefusalByTheNode sends an upgrade without asking what the nodes have.
func (n *network) expectRefusalByTheNode() {
	n.Helper()
	link, err := admin.Dial(n.Network(), n.Layout, n.Network().Ledger("customs"))
	n.Must(err)
	defer link.Close()
	upgrade := registry.Upgrade{Versions: registry.Versions{Rules: broker.NewestRules + 1}}
	if _, err := link.Admin(n.Context(), registry.Change{Upgrade: &upgrade}); err == nil ||
		!strings.Contains(err.Error(), "this node lacks "+nextRules) {
		n.Fatalf("an upgrade that the node lacks gives %v", err)
	}
}

func (n *network) expectStop(name string, height uint64) {
	n.Helper()
	p := n.Group.Process(name)
	select {
	case <-p.Done():
	case <-time.After(time.Minute):
		n.Fatalf("%s goes on without the new versions", name)
	}
	log, err := os.ReadFile(p.Log)
	n.Must(err)
	want := fmt.Sprintf("block %d of customs needs %s, contract counter 2, which this program lacks: install",
		height, nextRules)
	if p.State().ExitCode() != 1 || !bytes.Contains(log, []byte(want)) {
		n.Fatalf("%s ended with %v, and should have said %q", name, p.State(), want)
	}
}

// finish checks that each call ran once, and under the version of its block.
func (n *network) finish(upgraded uint64) {
	n.Helper()
	n.Expect("call port/echo customs/echo -- hi.", 0, `result "hi.hi."`)
	n.Expect("admin service add customs/new newcomer --callers *", 0)
	n.Expect("call port/echo customs/new", 0, "executed")
	n.Expect("admin show customs", 0, "in force "+nextRules+", contract counter 2, contract newcomer 1")
	n.Expect("admin show port", 0, "in force "+presentRules)
	n.Expect("admin upgrade customs --contract counter=1", 1, "only rise")
	n.stopCalling()

	counts, versions := map[int64]bool{}, map[int]bool{}
	for _, results := range n.results {
		for _, result := range results {
			var version int
			var height uint64
			var count int64
			_, err := fmt.Sscan(result, &version, &height, &count)
			n.Must(err)
			if (version == 2) != (height >= upgraded) || counts[count] || count > n.settled.Load() {
				n.Errorf("version %d counted %d of %d in block %d, and the upgrade was at %d", version, count,
					n.settled.Load(), height, upgraded)
			}
			counts[count], versions[version] = true, true
		}
	}
	if len(versions) != 2 {
		n.Errorf("calls ran under the versions %v", versions)
	}
}
