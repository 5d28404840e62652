package released_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/testkit/turn"
)

// Port and bank run on CometBFT, and carrier is simulated.
var members = []string{"port", "bank", "carrier"}

func TestTheLastRelease(t *testing.T) {
	t.Parallel()
	released := testnet.BuildLastRelease(t, "examples/trade/ferry-trade")
	t.Run("upgrades under load", func(t *testing.T) { upgradeUnderLoad(t, released) })
	t.Run("is told what to install", func(t *testing.T) { leaveOneOut(t, released) })
	t.Run("serves under the newest rules", func(t *testing.T) { overlookItsGateway(t, released) })
	t.Run("leaves older rules", func(t *testing.T) { leaveOlderRules(t, released) })
	t.Run("verifies a recovered ledger", func(t *testing.T) { recoverBesideIt(t, released) })
	t.Run("signs nothing from newer rules", func(t *testing.T) { signWithIt(t, released) })
	t.Run("serves a new PostgreSQL connector", func(t *testing.T) { drawAKeyBesideIt(t, released) })
	t.Run("serves a new Go worker", func(t *testing.T) { hangAVoteBesideIt(t, released) })
	t.Run("serves a shared copy that hangs", func(t *testing.T) { hangASharedCopyBesideIt(t, released) })
}

// The steps are those of docs/operate/upgrades.md. Every call's outcome is checked as it comes, and again by each
// review.
func upgradeUnderLoad(t *testing.T, released string) {
	t.Parallel()
	archive, bucket := serveArchive(t)
	archived := fmt.Sprintf("[[ledgers]]\narchive = '%s'\narchive_versioned = true\n", bucket)
	n := foundOn(t, released, func(file string) string {
		return strings.ReplaceAll(file, "[[ledgers]]\n", archived)
	})
	load := n.startLoad()
	load.leaveCallsOpen()
	load.exportProofs(n.old)
	for _, member := range members {
		n.old.OK("admin", "rotate", member, "--replace", "1")
	}
	load.leaveFirstBlocksToTheArchive()
	load.exportProofs(n.old)

	t.Log("bank tries this build, and puts the old one back")
	tried := []string{"bank.relay-0", "bank.gateway0", "bank.node0", "bank.node1", "bank.node2"}
	load.replace(n.Operator, crash, tried...)
	n.Eventually("admin upgrade bank", "bank.node3 lacks rules")
	spans := spansIn(archive + "/bank")
	n.OK("admin", "rotate", "bank", "--replace", "2")
	n.old.OK("admin", "rotate", "bank", "--replace", "2")
	load.exportProofs(n.Operator)
	n.until("both builds have seen a span archived", func() bool { return spansIn(archive+"/bank") > spans })
	load.replace(n.old, wipe, "bank.node3")
	n.readEveryBlock("bank.node3")
	load.replace(n.old, shutDown, tried[:3]...)
	load.replace(n.old, crash, tried[3:]...)

	t.Log("port upgrades, and loses a disk on the way")
	load.replace(n.Operator, shutDown, "port.relay-0", "port.gateway0", "port.node0")
	load.replace(n.Operator, wipe, "port.node1")
	n.readEveryBlock("port.node1")
	n.OK("admin", "reencrypt", "port")
	load.replace(n.Operator, crash, "port.node2", "port.node3")
	n.raiseRules("port")
	load.exportProofs(n.Operator)
	load.review()

	t.Log("carrier upgrades at its second try, and bank after all its nodes have crashed")
	load.replace(n.Operator, crash, "carrier.node0")
	load.replace(n.old, crash, "carrier.node0")
	load.replace(n.Operator, shutDown, "carrier.gateway0", "carrier.node0")
	n.raiseRules("carrier")
	n.restart(n.Operator, crash, "bank.node0", "bank.node1", "bank.node2", "bank.node3")
	load.replace(n.Operator, crash, "bank.relay-0", "bank.gateway0", "bank.gateway1")
	n.raiseRules("bank")

	t.Log("port changes its keys, and every machine")
	n.OK("admin", "rotate", "port", "--replace", "1")
	load.replace(n.Operator, keepOnlyKeys, "port.node0", "port.node1", "port.node2", "port.node3")
	load.finishOpenCalls()
	load.exportProofs(n.Operator)
	load.stop()
	load.review()
	load.checkDestinations()
	load.verifyProofs()
	n.Eventually("doctor", "Found 0 problems")
	n.checkLogs()
}

// upgrading is a running network. Its operator has this build, and old is the same operator with the release.
type upgrading struct {
	*testnet.Operator
	old     *testnet.Operator
	ctx     context.Context
	clients map[string]*client.Client
}

// foundOn starts a network on a released program, once edit has changed its file.
func foundOn(t *testing.T, released string, edit func(file string) string) *upgrading {
	turn.Wait(t, 16)
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	t.Cleanup(cancel)
	n := &upgrading{Operator: testnet.New(t), ctx: ctx, clients: map[string]*client.Client{}}
	n.old = &testnet.Operator{TB: t, Layout: n.Layout, Binary: released}
	t.Cleanup(n.LogOnFailure)

	assemble := []string{"member", "assemble"}
	for member, flags := range map[string]string{
		"port":    "--engine comet --relays 1 --service gate=echo --service clearance=customs --service desk=worker",
		"bank":    "--engine comet --relays 1 --gateways 2 --service payments=bank --service later=worker",
		"carrier": "--engine sim --relays 0 --service cargo=carrier --service desk=worker",
	} {
		n.old.OK(slices.Concat([]string{"member", "init", member}, testnet.Quick, strings.Fields(flags))...)
		assemble = append(assemble, filepath.Join(n.Layout.Dir, member+".member.toml"))
	}
	n.old.OK(assemble...)
	file, err := os.ReadFile(n.Layout.File)
	n.Must(err)
	n.Must(os.WriteFile(n.Layout.File, []byte(edit(string(file))), 0o600))

	n.startAllOn(n.old)
	for _, service := range []string{"port/clearance", "port/desk", "bank/later", "carrier/cargo", "carrier/desk"} {
		n.old.OK("admin", "caller", "add", service, "*")
		n.old.OK("admin", "service", "set", service, "--stall-limit", "1h")
	}
	for _, member := range members {
		token, err := identity.LoadToken(n.Layout.Token(member, netfile.AppToken))
		n.Must(err)
		n.clients[member], err = client.Open(n.Layout.File, member, token)
		n.Must(err)
		t.Cleanup(n.clients[member].Close)
	}
	return n
}

func (n *upgrading) startAllOn(build *testnet.Operator) {
	testnet.KeepPorts(n, n.Network())
	specs := launch.Specs(n.Layout, n.Network().Processes())
	for i := range specs {
		specs[i].Binary = build.Binary
	}
	n.Must(n.Group.StartAll(n.ctx, specs))
}

func (n *upgrading) clientOf(service string) *client.Client {
	ledger, _, _ := strings.Cut(service, "/")
	return n.clients[ledger]
}

// until waits for a condition.
func (n *upgrading) until(what string, holds func() bool) {
	n.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) || n.Failed() {
			n.Fatalf("gave up waiting until %s", what)
		}
	}
}

// spansIn counts those in a member's archive.
func spansIn(archive string) int {
	manifests, _ := filepath.Glob(filepath.Join(archive, "*", "*.manifest"))
	return len(manifests)
}

// An ending is how a process goes before another build takes its place.
type ending func(*upgrading, *launch.Process)

func shutDown(n *upgrading, p *launch.Process) { n.Must(p.Stop()) }

func crash(_ *upgrading, p *launch.Process) { p.Kill() }

func wipe(n *upgrading, p *launch.Process) {
	p.Kill()
	n.Must(os.RemoveAll(n.Layout.NodeData(p.Name)))
}

// keepOnlyKeys leaves a node what a new one is given under the newest rules.
func keepOnlyKeys(n *upgrading, p *launch.Process) {
	wipe(n, p)
	entries, err := os.ReadDir(n.Layout.ProcessKeys(p.Name))
	n.Must(err)
	for _, entry := range entries {
		if name := entry.Name(); name != "identity.key" && name != "validators" {
			n.Must(os.RemoveAll(filepath.Join(n.Layout.ProcessKeys(p.Name), name)))
		}
	}
}

// restart ends processes together, and runs them again with an operator's build.
func (n *upgrading) restart(build *testnet.Operator, end ending, names ...string) {
	n.Helper()
	var specs []launch.Spec
	for _, name := range names {
		p := n.Group.Process(name)
		if p.State() != nil {
			n.Fatal(p.Failure())
		}
		end(n, p)
		spec := p.Spec
		spec.Binary = build.Binary
		specs = append(specs, spec)
	}
	n.Must(n.Group.StartAll(n.ctx, specs))
}

func (n *upgrading) awaitReady(names ...string) {
	n.Helper()
	for _, name := range names {
		n.until(name+" is ready", func() bool { return isReady(n.ctx, n.Group.Process(name)) })
	}
}

func isReady(ctx context.Context, p *launch.Process) bool {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.Telemetry()+"/readyz", nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (n *upgrading) raiseRules(member string) { n.raiseFrom(testnet.LastRules, member) }

func (n *upgrading) raiseFrom(rules int, member string) {
	n.Helper()
	n.Expect("admin show "+member, 0, fmt.Sprint("in force rules ", rules))
	// A node that has just started may still be catching up, and the command would then rightly send nothing.
	for _, node := range n.Network().Ledger(member).Nodes {
		n.readEveryBlock(node.Name)
	}
	n.Expect("admin upgrade "+member, 0)
	n.Eventually("admin show "+member, fmt.Sprint("in force rules ", broker.NewestRules))
}

// trouble is what a ledger outlasts with no sign to its apps: a double vote, or data that one build cannot use.
var trouble = regexp.MustCompile("conflicting vote|different data|it is damaged|of another history than the ledger")

func (n *upgrading) checkLogs() {
	for _, p := range n.Group.Processes() {
		log, err := os.ReadFile(p.Log)
		n.Must(err)
		for line := range strings.Lines(string(log)) {
			if trouble.MatchString(line) {
				n.Error(line)
			}
		}
	}
}
