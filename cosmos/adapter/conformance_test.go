package adapter_test

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/chain/chaintest"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/stake"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/netfile"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The chain has a validator and a second full node, which prune all but their recent states. The suite is served
// from beside the second. For its rotation, that node takes nearly all the power.
func TestConformance(t *testing.T) {
	chaintest.Run(t, chaintest.Engine{Start: func(t *testing.T, spec chain.Spec) chaintest.Ledger {
		spec.Interval = 50 * time.Millisecond
		configs := configure(t, spec, 2)
		var running []*local.Node
		start := func() {
			for _, config := range configs {
				node, err := local.Start(config)
				must(t, err)
				running = append(running, node)
			}
		}
		stop := func() {
			for _, node := range running {
				must(t, node.Stop())
			}
			running = nil
		}
		start()
		t.Cleanup(stop)

		second := configs[1]
		opened, err := adapter.Open(t.Context(), local.ForAdapter(second))
		must(t, err)
		t.Cleanup(func() { must(t, opened.Close()) })
		rotate := func() {
			settings := second.Nodes[1].Settings
			node, err := link.Dial(settings[adapter.SettingRPC], settings[adapter.SettingGRPC])
			must(t, err)
			defer node.Close()
			must(t, stake.Stand(t.Context(), node, second.Key))
			account, err := local.Account(t.Context(), node, second.Key)
			must(t, err)
			must(t, stake.Back(t.Context(), account, 1000*local.Power, second.Nodes[1].Key))
		}
		return chaintest.Ledger{Nodes: []chain.Chain{opened}, Restart: func() { stop(); start() }, Rotate: rotate, VaryingAttestations: true}
	}})
}

// configure describes a chain whose first node is its validator.
func configure(t *testing.T, spec chain.Spec, count int) (configs []chain.Config) {
	// A network file is the way to ports that no other test has.
	spare := netfile.Plan{Name: "spare", Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "spare"}, GatewayCount: 3 * count}}}
	network, err := netfile.Generate(netfile.In(t.TempDir()), spare)
	must(t, err)
	nodes := make([]chain.Node, count)
	for i := range nodes {
		key, ports := identity.NewKey(), network.Ledgers[0].Gateways[3*i:]
		nodes[i] = chain.Node{Name: fmt.Sprint("node", i), Key: key.Public().(ed25519.PublicKey), Settings: map[string]string{
			adapter.SettingRPC: ports[0].Address, adapter.SettingGRPC: ports[1].Address, local.SettingP2P: ports[2].Address,
			adapter.SettingGasPrice: local.GasPrice,
		}}
		if i == 0 {
			spec.Genesis.Root = local.Root("test", []ed25519.PublicKey{nodes[0].Key}, local.DefaultUnbonding)
		}
		configs = append(configs, chain.Config{
			Spec: spec, Nodes: nodes, Index: i, Key: key, KeysDir: t.TempDir(), DataDir: t.TempDir(),
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("process", nodes[i].Name),
		})
	}
	return configs
}
