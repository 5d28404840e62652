package sim

import (
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/route"
)

func TestConformance(t *testing.T) {
	ledgertest.Run(t, func(t *testing.T, spec ledgertest.Spec) ledgertest.Ledger {
		f := newFixture(t)
		spec.Genesis.Root = f.Genesis.Root
		f.Network, f.Ledger, f.Genesis, f.Contracts = spec.Network, spec.Ledger, spec.Genesis, spec.Contracts
		f.Verifiers, f.BlockSteps, f.BlockBytes = spec.Verifiers, spec.BlockSteps, spec.BlockBytes
		s := f.serve()
		return ledgertest.Ledger{
			Nodes:    []ledger.Node{{Name: "node", Address: f.address, Key: identity.Public(f.Key)}},
			NextRoot: func() route.TrustRoot { return f.addValidators(4, 4) },
			Restart: func() {
				must(t, s.stop())
				s = f.serve()
			},
		}
	})
}
