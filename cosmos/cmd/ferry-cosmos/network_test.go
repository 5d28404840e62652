package main

import (
	"context"
	"crypto/ed25519"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/link"
	ownadapter "tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/testkit/turn"
)

// asCommand makes the test binary the program, as being launched does.
const asCommand = "FERRY_COSMOS_TEST_COMMAND"

func TestMain(m *testing.M) {
	if launch.IsChild() || os.Getenv(asCommand) != "" {
		main()
	}
	m.Run()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// network is real processes, which stop when the test ends.
type network struct {
	testing.TB
	*netfile.Network
	// ctx ends if the test takes far too long.
	ctx    context.Context
	layout netfile.Layout
	group  *launch.Group
	// binary, if set, is what start runs in place of this build.
	binary string
}

// exampleChain plans a chain whose payment service anyone may call.
func exampleChain(name string, nodes, blockMS int, settings map[string]string) netfile.LedgerPlan {
	services := []netfile.Service{{Name: payment.Name, Contract: payment.Name, Callers: []string{"*"}}}
	return netfile.LedgerPlan{
		Ledger:         netfile.Ledger{Name: name, Engine: adapter.Name, BlockMS: blockMS, Services: services},
		ValidatorCount: nodes, Chain: settings,
	}
}

// generate writes the network, for the test to change before it calls start.
func generate(t testing.TB, plan netfile.Plan) *network {
	turn.Wait(t, 16)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	n := &network{TB: t, ctx: ctx, layout: netfile.In(t.TempDir()), group: new(launch.Group)}
	ownadapter.Plan(&plan, []chain.Engine{local.Engine()})
	var err error
	n.Network, err = netfile.Generate(n.layout, plan)
	must(t, err)
	testnet.KeepPorts(t, n.Network)
	return n
}

func (n *network) start() {
	must(n.TB, n.Write(n.layout.File))
	n.group.Exited = func(p *launch.Process) { n.Error(p.Failure()) }
	n.Cleanup(func() {
		if err := n.group.Stop(); err != nil {
			n.Error(err)
		}
		for _, p := range n.Processes() {
			if log := n.log(p.Name); n.Failed() {
				n.Logf("the end of the log of %s:\n%s", p.Name, log[max(0, len(log)-3000):])
			}
		}
	})
	specs := launch.Specs(n.layout, n.Processes())
	for i := range specs {
		specs[i].Binary = n.binary
	}
	must(n.TB, n.group.StartAll(n.ctx, specs))
}

func (n *network) log(process string) string {
	text, _ := os.ReadFile(n.layout.Log(process))
	return string(text)
}

// restart kills a process, unless it is dead, and starts it again.
func (n *network) restart(name string) {
	p, err := n.group.Restart(name)
	must(n.TB, err)
	must(n.TB, p.WaitReady(n.ctx))
}

func (n *network) ferry(args ...string) string {
	n.Helper()
	return ferry(n.TB, append(args, "--dir", n.layout.Dir)...)
}

// ferry runs a command, and returns what it printed.
func ferry(t testing.TB, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0], args...)
	command.Env = append(os.Environ(), asCommand+"=1")
	var problems strings.Builder
	command.Stderr = &problems
	output, err := command.Output()
	if err != nil {
		t.Fatalf("ferry %s: %v\n%s%s", strings.Join(args, " "), err, output, &problems)
	}
	return strings.TrimSpace(string(output))
}

func (n *network) client(ledger string) *client.Client {
	token, err := identity.LoadToken(n.layout.Token(ledger, netfile.AppToken))
	must(n.TB, err)
	c, err := client.Open(n.layout.File, ledger, token)
	must(n.TB, err)
	n.Cleanup(c.Close)
	return c
}

// fullNode returns once the node answers queries.
func (n *network) fullNode(ledger string, index int) *link.Node {
	settings := n.Ledger(ledger).Nodes[index].Chain
	node, err := link.Dial(settings[adapter.SettingRPC], settings[adapter.SettingGRPC])
	must(n.TB, err)
	n.Cleanup(func() { _ = node.Close() })
	n.await("a node of "+ledger, func() bool {
		_, err := local.Coins(n.ctx, node, payment.Till)
		return err == nil
	})
	return node
}

func (n *network) key(path string) ed25519.PrivateKey {
	key, err := identity.LoadKey(path)
	must(n.TB, err)
	return key
}

func (n *network) await(what string, done func() bool) {
	n.Helper()
	for !done() {
		select {
		case <-n.ctx.Done():
			n.Fatalf("gave up waiting for %s", what)
		case <-time.After(50 * time.Millisecond):
		}
	}
}
