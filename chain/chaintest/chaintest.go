// Package chaintest is the conformance suite for a ledger that joins through package chain. One that
// passes [Run] can be used by any relay, gateway and admin.
//
// The suite starts an adapter for each of the ledger's nodes, and is their client over real connections.
// It plays the ledger's peers with brokers in memory. Ferry's own engines pass the same checks.
package chaintest

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/adapter/adaptertest"
	"tidewater.example/ferry/internal/testkit/ledgertest"
)

// Engine is the kind of ledger to check.
type Engine struct {
	// Verifiers check the ledger's attestations, by the kind of its trust root.
	Verifiers map[string]chain.Verifier
	// Start starts a ledger, and stops it in the test's cleanup. It must fill in the Root of the
	// spec's Genesis. The spec's Interval is zero, because the engine chooses it.
	Start func(t *testing.T, spec chain.Spec) Ledger
}

// Ledger is a running ledger. It makes blocks by itself, empty ones too. The shorter the time between
// them, the sooner the suite ends.
type Ledger struct {
	// Nodes need not be answering yet. They are used across restarts.
	Nodes []chain.Chain
	// Restart stops every node, and starts it again on what it made durable.
	Restart func()

	// NextRoot returns a trust root, other than the present one, to which the ledger's admin can rotate.
	NextRoot func() broker.TrustRoot
	// Rotate takes the place of NextRoot on a ledger whose admin cannot rotate. It changes the validators
	// by the ledger's own means, by so much that the trust root must follow.
	Rotate func()

	// VaryingAttestations says that two reads of one block may give different attestations.
	VaryingAttestations bool
}

// Run starts one ledger of the engine, and checks it.
func Run(t *testing.T, engine Engine) {
	var used seeds
	ledgertest.RunWith(t, chain.NewVerifiers(engine.Verifiers),
		func(t *testing.T, wanted ledgertest.Spec) ledgertest.Ledger {
			spec := adaptertest.SpecOf(wanted)
			running := engine.Start(t, spec)
			adapters := adaptertest.Start(t, spec, used.watch(running.Nodes)...)
			return ledgertest.Ledger{
				Nodes: adapters.Nodes, NextRoot: running.NextRoot, Rotate: running.Rotate,
				VaryingAttestations: running.VaryingAttestations,
				Restart: func() {
					adapters.Stop()
					running.Restart()
					adapters.Start()
				},
			}
		})
	used.check(t)
}
