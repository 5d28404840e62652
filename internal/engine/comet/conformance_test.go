package comet_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/route"
)

// It runs alone, or its checks would queue behind the other tests while the cluster's time runs.
func TestConformance(t *testing.T) {
	ledgertest.Run(t, func(t *testing.T, spec ledgertest.Spec) ledgertest.Ledger {
		c := startCluster(t, 4, func(_ int, cfg *comet.Config) {
			root := cfg.Genesis.Root
			cfg.Network, cfg.Ledger, cfg.Genesis = spec.Network, spec.Ledger, spec.Genesis
			cfg.Genesis.Root, cfg.Contracts, cfg.Verifiers = root, spec.Contracts, spec.Verifiers
			cfg.BlockSteps, cfg.BlockBytes = spec.BlockSteps, spec.BlockBytes
			cfg.KeepRelays()
		})
		validators := slices.Clone(c.ledger.Validators)
		started := ledgertest.Ledger{
			NextRoot: func() route.TrustRoot {
				var err error
				if validators[0], err = c.layout.NewValidator(c.ledger, 0); err != nil {
					t.Error(err)
				}
				return c.network.TrustRoot(c.ledger, validators)
			},
			Restart: func() {
				c.stop(c.all()...)
				c.start(c.all()...)
			},
		}
		for _, node := range c.ledger.Nodes {
			started.Nodes = append(started.Nodes, ledger.Node{Name: node.Name, Address: node.Address, Key: node.Key})
		}
		return started
	})
}
