package chain

import (
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/route"
)

type (
	// A Verifier checks the attestations of one kind of trust root. Its methods must be pure functions,
	// with no clock and no network, because every validator of every peer must get the same answer.
	Verifier = route.Verifier
	// Attested is what a valid attestation proves: a block's height, its time and its [Commitment].
	Attested = route.Attested
	// Hash is a SHA-256 hash.
	Hash = route.Hash
)

// Commitment is the Merkle root of a block's statements. It is what the block's attestation must prove.
func Commitment(statements [][]byte) Hash { return route.Commit(statements).Root() }

// NewVerifiers returns Ferry's own verifiers and these others, which are by broker.TrustRoot.Kind.
// It panics if one of the others takes the name of a kind that Ferry has.
func NewVerifiers(others map[string]Verifier) *broker.Verifiers {
	return attest.NewVerifiersWith(others)
}
