package adapter_test

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/chain/chaintest"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/example/stake"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/internal/adapter/adaptertest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func must(t testing.TB, err error) {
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
		configs := configure(t, spec, 1, 2)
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
		return chaintest.Ledger{
			Nodes: []chain.Chain{opened}, Restart: func() { stop(); start() }, Rotate: rotate,
			VaryingAttestations: true,
		}
	}})
}

// A node that is cut off, or back on an old disk, may have a recent block and not know that it is behind.
func TestANewAdapterWaitsForANewBlock(t *testing.T) {
	spec := adaptertest.SpecOf(ledgertest.NewWorld().Spec)
	spec.Interval = 50 * time.Millisecond
	configs := configure(t, spec, 2, 2)
	start := func(config chain.Config) (stop func()) {
		node, err := local.Start(config)
		must(t, err)
		stop = sync.OnceFunc(func() { must(t, node.Stop()) })
		t.Cleanup(stop)
		return stop
	}
	open := func() *adapter.Chain {
		opened, err := adapter.Open(t.Context(), local.ForAdapter(configs[0]))
		must(t, err)
		t.Cleanup(func() { must(t, opened.Close()) })
		return opened
	}
	answers := func(opened *adapter.Chain) bool {
		_, err := opened.Await(t.Context(), chain.Progress{})
		return err == nil
	}
	awaitAnswer := func(opened *adapter.Chain) {
		for ticks, limit := time.Tick(spec.Interval), time.Now().Add(time.Minute); !answers(opened); <-ticks {
			if time.Now().After(limit) {
				t.Fatal("the adapter does not answer")
			}
		}
	}
	start(configs[0])
	stopOther := start(configs[1])
	awaitAnswer(open())

	stopOther()
	late := open()
	if answers(late) {
		t.Fatal("a new adapter answers from a node that is cut off")
	}
	start(configs[1])
	awaitAnswer(late)
}

// configure describes a chain whose first nodes are its validators.
func configure(t testing.TB, spec chain.Spec, validators, count int) (configs []chain.Config) {
	// A network file is the way to ports that no other test has.
	spare := netfile.LedgerPlan{Ledger: netfile.Ledger{Name: "spare"}, GatewayCount: 3 * count}
	plan := netfile.Plan{Name: "spare", Ledgers: []netfile.LedgerPlan{spare}}
	network, err := netfile.Generate(netfile.In(t.TempDir()), plan)
	must(t, err)
	testnet.KeepPorts(t, network)
	nodes, keys := make([]chain.Node, count), make([]ed25519.PublicKey, count)
	for i := range nodes {
		key, ports := identity.NewKey(), network.Ledgers[0].Gateways[3*i:]
		keys[i] = key.Public().(ed25519.PublicKey)
		nodes[i] = chain.Node{Name: fmt.Sprint("node", i), Key: keys[i], Settings: map[string]string{
			adapter.SettingRPC: ports[0].Address, adapter.SettingGRPC: ports[1].Address,
			local.SettingP2P: ports[2].Address, adapter.SettingGasPrice: local.GasPrice,
		}}
		configs = append(configs, chain.Config{
			Nodes: nodes, Index: i, Key: key, KeysDir: t.TempDir(), DataDir: t.TempDir(),
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("process", nodes[i].Name),
		})
	}
	spec.Genesis.Root = local.Root("test", keys[:validators], local.DefaultUnbonding)
	for i := range configs {
		configs[i].Spec = spec
	}
	return configs
}
