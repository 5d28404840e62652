// Package attest lists the kinds of ledger whose attestations this program can check.
package attest

import (
	"tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// NewVerifiers returns a verifier of each of Ferry's own kinds. A process makes one, so that it checks each header
// once.
func NewVerifiers() *route.Verifiers { return NewVerifiersWith(nil) }

// NewVerifiersWith adds other kinds. It panics if one of them would replace Ferry's own.
func NewVerifiersWith(others map[string]route.Verifier) *route.Verifiers {
	kinds := map[string]route.Verifier{
		quorum.Kind: quorum.Verifier{}, comet.Kind: comet.Verifier{}, cosmos.Kind: cosmos.Verifier{},
	}
	for kind, verifier := range others {
		if kinds[kind] != nil {
			panic("Ferry already has a verifier for trust roots of the kind " + kind)
		}
		kinds[kind] = verifier
	}
	return route.NewVerifiers(kinds)
}

// Corroborate returns an attestation of which each signature is in so many of these, or nil. They are different nodes'
// copies for one block of a ledger that Ferry runs.
func Corroborate(untrusted [][]byte, enough int) []byte {
	copies := map[string]int{}
	for _, attestation := range untrusted {
		if copies[string(attestation)]++; copies[string(attestation)] == enough && len(attestation) > 0 {
			return attestation
		}
	}
	if joined := comet.Corroborate(untrusted, enough); joined != nil {
		return joined
	}
	return quorum.Corroborate(untrusted, enough)
}
