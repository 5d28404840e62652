// Package adaptertest runs the adapters of one ledger inside a test.
package adaptertest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/adapter"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// Adapters has one adapter for each node of a ledger.
type Adapters struct {
	Nodes []ledger.Node

	t       *testing.T
	configs []adapter.Config
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// SpecOf describes the suite's ledger to a chain.
func SpecOf(s ledgertest.Spec) chain.Spec {
	return chain.Spec{
		Network: s.Network, Ledger: s.Ledger, Genesis: s.Genesis, Contracts: s.Contracts, Verifiers: s.Verifiers,
		BlockSteps: s.BlockSteps, BlockBytes: s.BlockBytes, EmptyBlocks: true,
	}
}

// Start serves the chains until the test ends.
func Start(t *testing.T, spec chain.Spec, chains ...chain.Chain) *Adapters {
	a := &Adapters{t: t}
	for i, node := range chains {
		key, name := identity.NewKey(), fmt.Sprint("node", i)
		a.Nodes = append(a.Nodes, ledger.Node{Name: name, Address: ports.Reserve(t), Key: identity.Public(key)})
		a.configs = append(a.configs, adapter.Config{
			Spec: spec, Engine: "chain", Chain: node, Key: key, Keyring: keyring.Config{Dir: t.TempDir(), Key: key},
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("process", name),
		})
	}
	a.Start()
	t.Cleanup(a.Stop)
	return a
}

// Start serves again after Stop, at the same addresses.
func (a *Adapters) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	a.cancel = cancel
	for i := range a.configs {
		listener, err := rpcserver.Listen(ctx, a.Nodes[i].Address)
		if err != nil {
			a.t.Fatal(err)
		}
		a.configs[i].Listener = listener
	}
	for i, config := range a.configs {
		config.Keyring.Siblings = live.Of(slices.Delete(slices.Clone(a.Nodes), i, i+1))
		a.running.Go(func() {
			if err := adapter.Run(ctx, config); err != nil {
				a.t.Error(err)
			}
		})
	}
}

// Stop waits until every adapter has ended.
func (a *Adapters) Stop() {
	a.cancel()
	a.running.Wait()
}
