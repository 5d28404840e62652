// Package attest lists the kinds of ledger whose attestations this program can check.
package attest

import (
	"tidewater.example/ferry/internal/attest/comet"
	"tidewater.example/ferry/internal/attest/cosmos"
	"tidewater.example/ferry/internal/attest/quorum"
	"tidewater.example/ferry/internal/route"
)

// NewVerifiers returns a verifier of every kind. A process makes one, so that it checks each header once.
func NewVerifiers() *route.Verifiers {
	return route.NewVerifiers(map[string]route.Verifier{
		quorum.Kind: quorum.Verifier{}, comet.Kind: comet.Verifier{}, cosmos.Kind: cosmos.Verifier{},
	})
}
