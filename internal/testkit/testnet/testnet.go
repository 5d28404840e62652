// Package testnet runs a network of real processes for a test. An Operator drives it by the command line, as a person
// would, and a Net adds the clients with which programs do. The test binary stands in for ferry, so its TestMain must
// call Main.
package testnet

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"testing"
	"time"

	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/testkit/turn"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/registry"
)

// lifetime turns a test that hangs into one that fails.
const lifetime = 2 * time.Minute

// Ledger plans a simulated ledger with quick blocks, an echo service and the given others, each as its
// name and its contract. Anyone may call them.
func Ledger(name string, services ...[2]string) netfile.LedgerPlan {
	plan := netfile.LedgerPlan{Ledger: netfile.Ledger{Name: name, BlockMS: 40, FinalityMS: 20}}
	plan.Rules = broker.NewestRules
	for _, service := range append(services, [2]string{"echo", "echo"}) {
		plan.Services = append(plan.Services,
			netfile.Service{Name: service[0], Contract: service[1], Callers: []string{"*"}})
	}
	return plan
}

// Net is a running network. Its processes are named like port.node0, port.gateway0 and relay-0.
type Net struct {
	*Operator
	Network *netfile.Network
	// Ctx ends with the test, or when the test has hung.
	Ctx context.Context
}

// Start runs the ledgers with their gateways and one relay until the test ends.
func Start(t testing.TB, ledgers ...netfile.LedgerPlan) *Net {
	t.Helper()
	return StartWith(t, nil, ledgers...)
}

// StartWith is Start with an Operator's Flags.
func StartWith(t testing.TB, flags func(netfile.Process) []string, ledgers ...netfile.LedgerPlan) *Net {
	t.Helper()
	processes := 1
	for _, l := range ledgers {
		if processes += 1 + max(l.GatewayCount, 1); l.Engine == netfile.Comet {
			processes += max(l.ValidatorCount, 4) - 1
		}
	}
	turn.Wait(t, max(processes, usualProcesses))
	ctx, cancel := context.WithTimeout(context.Background(), lifetime)
	n := &Net{Operator: New(t), Ctx: ctx}
	n.Flags = flags
	t.Cleanup(cancel)
	t.Cleanup(n.LogOnFailure)
	var err error
	n.Network, err = netfile.Generate(n.Layout, netfile.Plan{Name: "test", Ledgers: ledgers, Relays: 1})
	n.Must(err)
	n.Must(process.Found(n.Network, ""))
	n.Start()
	return n
}

// Process returns the latest process of a name.
func (n *Net) Process(name string) *launch.Process { return n.Group.Process(name) }

// Revive kills a process if it runs, and returns when it serves again.
func (n *Net) Revive(name string) {
	n.Helper()
	p, err := n.Group.Restart(name)
	n.Must(err)
	n.Must(p.WaitReady(n.Ctx))
}

// Token returns the token that covers all of a ledger's services.
func (n *Net) Token(ledger string) string {
	n.Helper()
	token, err := identity.LoadToken(n.Layout.Token(ledger, netfile.AppToken))
	n.Must(err)
	return token
}

// Gateways returns a ledger's gateways.
func (n *Net) Gateways(ledger string) []client.Gateway {
	n.Helper()
	gateways, err := client.Gateways(n.Layout.File, ledger)
	n.Must(err)
	return gateways
}

// Client returns a client for all of a ledger's services.
func (n *Net) Client(ledger string) *client.Client {
	n.Helper()
	c, err := client.Open(n.Layout.File, ledger, n.Token(ledger))
	n.Must(err)
	n.Cleanup(c.Close)
	return c
}

// Link returns the bare API of a ledger's first gateway.
func (n *Net) Link(ledger, token string) *client.Link {
	n.Helper()
	link, err := client.Dial(n.Gateways(ledger)[0], token)
	n.Must(err)
	n.Cleanup(link.Close)
	return link
}

func (n *Net) adminKey(ledger string) ed25519.PrivateKey {
	n.Helper()
	key, err := identity.LoadKey(n.Layout.AdminKey(ledger))
	n.Must(err)
	return key
}

// Admin makes a change, and returns the height at which it took effect.
func (n *Net) Admin(name string, change registry.Change) uint64 {
	n.Helper()
	c := n.DialLedger(name)
	defer c.Close()
	height, err := c.Admin(n.Ctx, change)
	n.Must(err)
	return height
}

// DialLedger returns a client of a ledger's nodes, with its admin's key. The caller closes it.
func (n *Net) DialLedger(name string) *ledger.Client {
	n.Helper()
	c, err := ledger.Dial(ledger.Config{
		Network: n.Network.Name, Name: name, Key: n.adminKey(name), Logger: slog.New(slog.DiscardHandler),
		Nodes: ledger.NodesOf(n.Network.Ledger(name)),
	})
	n.Must(err)
	return c
}

// Control returns the fault controls of a simulated ledger.
func (n *Net) Control(ledger string) simv1connect.ControlServiceClient {
	n.Helper()
	node := n.Network.Ledger(ledger).Nodes[0]
	link, err := rpc.NewClient(rpc.ClientConfig{Address: node.Address, Server: node.Key, Key: n.adminKey(ledger)})
	n.Must(err)
	n.Cleanup(link.Close)
	return simv1connect.NewControlServiceClient(link.Client)
}

// Until returns once the condition holds.
func (n *Net) Until(what string, holds func() bool) {
	n.Helper()
	for !holds() {
		select {
		case <-n.Ctx.Done():
			n.Fatalf("gave up waiting until %s", what)
		case <-time.After(10 * time.Millisecond):
		}
	}
}
