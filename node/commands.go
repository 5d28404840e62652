package node

import (
	"crypto/ed25519"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/cli"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/process"
)

// The groups under which help can list an added command.
const (
	GroupRun     = cli.GroupRun
	GroupInspect = cli.GroupInspect
	GroupAdmin   = cli.GroupAdmin
)

// Arguments accepts between least and most positional arguments, and exits as Ferry's own commands do otherwise.
func Arguments(least, most int) cobra.PositionalArgs { return cli.Arguments(least, most) }

// Print writes a command's result: value under --json, or else what text writes, with tabs aligned as columns.
func Print(cmd *cobra.Command, value any, text func(io.Writer)) error {
	return cli.Print(cmd, value, text)
}

// Next adds what to try next to a command's error, unless that is nil.
func Next(err error, advice string) error { return hint.Next(err, "%s", advice) }

// Ledger is one of the network file's, for a command to act on. Its Spec has no contracts or verifiers.
type Ledger struct {
	chain.Spec
	Nodes []chain.Node
	// AdminKey loads the admin key of its genesis, if that is on this machine.
	AdminKey func() (ed25519.PrivateKey, error)
	// StateDir gives a node's chain.Config.StateDir, which exists if the node is on this machine.
	StateDir func(node string) string
}

// Believed is the fewest of its adapters, or of their full nodes, among which one must be sound.
func (l *Ledger) Believed() int { return light.EnoughNamed(len(l.Nodes)) }

// LoadLedger finds a ledger of an engine, in the network that a command's global flags name.
func LoadLedger(cmd *cobra.Command, engine, name string) (*Ledger, error) {
	layout := cli.Layout(cmd)
	network, err := netfile.Load(layout.File)
	if err != nil {
		return nil, err
	}
	l := network.Ledger(name)
	if l == nil || l.Engine != engine {
		return nil, fmt.Errorf("%s has no %s ledger %q", layout.File, engine, name)
	}
	adminKey := func() (ed25519.PrivateKey, error) { return identity.LoadKeyFor(layout.AdminKey(name), l.Admin) }
	return &Ledger{adapter.SpecOf(network, l, nil, nil), adapter.NodesOf(l), adminKey, layout.NodeState}, nil
}

// Service is an app on a NewLedger, with the fields that it has in the network file.
type Service = netfile.Service

// NewLedger is a ledger for Init to make.
type NewLedger struct {
	Name, Engine string
	BlockMS      int
	Services     []Service
}

// Init is `ferry init` for a command that wants ledgers of different engines. It makes the network where the global
// flags say, and fails with fs.ErrExist if one is there.
func Init(cmd *cobra.Command, name string, relays int, ledgers []NewLedger, engines ...chain.Engine) error {
	plan := netfile.Plan{Name: name, Relays: relays}
	for _, l := range ledgers {
		plan.Ledgers = append(plan.Ledgers, netfile.LedgerPlan{Ledger: netfile.Ledger{
			Name: l.Name, Engine: l.Engine, BlockMS: l.BlockMS, Services: l.Services, Rules: broker.NewestRules,
		}})
	}
	adapter.Plan(&plan, engines)
	network, err := netfile.Generate(cli.Layout(cmd), plan)
	if err != nil {
		return err
	}
	return process.Found(network, "")
}
