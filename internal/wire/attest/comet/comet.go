// Package comet is the attestation of a CometBFT ledger: the signatures of over two thirds of its validators
// on a block that they have executed and stored. The trust root is the whole validator set, with equal power.
// There is no trusting period and no skipping: sets change on the route (R14).
//
// Every byte of an attestation is covered by a hash or a signature, and has one encoding.
package comet

import (
	"crypto/ed25519"
	"fmt"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// Kind is the route.TrustRoot.Kind that this package verifies.
	Kind = "comet"
	// ChainPrefix starts the chain ID of every Ferry ledger, so that what the same keys sign for
	// another application's chain proves nothing here. The statements themselves name their ledger.
	ChainPrefix = "ferry-"
	// Power is every validator's voting power.
	Power = 10
)

// Root is the trust root of a set of validators: their keys in ascending order.
func Root(validators []ed25519.PublicKey) route.TrustRoot {
	return route.TrustRoot{Kind: Kind, Data: quorum.Root(validators).Data}
}

// Validators lists the validators in a trust root's data.
func Validators(root []byte) []*types.Validator {
	var validators []*types.Validator
	for _, key := range quorum.Validators(root) {
		validators = append(validators, types.NewValidator(cmted25519.PubKey(key), Power))
	}
	return validators
}

// signaturesTag starts an attestation. A header starts with its length, which is never zero.
const signaturesTag = 0

// Attest joins validators' signatures, which are by position in the root. It returns nil if they are too few.
func Attest(root route.TrustRoot, header quorum.Header, signatures map[int][]byte) []byte {
	return tagged(header.Join(root, signatures))
}

func tagged(joined []byte) []byte {
	if joined == nil {
		return nil
	}
	return append([]byte{signaturesTag}, joined...)
}

// Corroborate is quorum.Corroborate. It passes over the form of rules version 1.
func Corroborate(untrusted [][]byte, enough int) []byte {
	var joined [][]byte
	for _, attestation := range untrusted {
		if len(attestation) > 0 && !IsHeader(attestation) {
			joined = append(joined, attestation[1:])
		}
	}
	return tagged(quorum.Corroborate(joined, enough))
}

// IsHeader reports whether an attestation has the form that rules version 1 gave it.
func IsHeader(attestation []byte) bool {
	return len(attestation) > 0 && attestation[0] != signaturesTag
}

// Verifier implements route.Verifier.
type Verifier struct{}

// CheckRoot refuses an empty or oversized set, a repeated key, and a key that anyone could sign for.
func (Verifier) CheckRoot(root []byte) error {
	if len(root) > limit.Validators*ed25519.PublicKeySize {
		return fmt.Errorf("a CometBFT ledger has at most %d validators", limit.Validators)
	}
	return quorum.Verifier{}.CheckRoot(root)
}

// Verify takes both forms, since proofs are kept for good.
func (Verifier) Verify(trustedRoot, untrustedAttestation []byte) (route.Attested, error) {
	if len(untrustedAttestation) > 0 && untrustedAttestation[0] == signaturesTag {
		return quorum.Verifier{}.Verify(trustedRoot, untrustedAttestation[1:])
	}
	return verifyHeader(trustedRoot, untrustedAttestation)
}

// VerifyAll implements route.BatchVerifier. It leaves the older form to Verify.
func (Verifier) VerifyAll(untrusted []route.Credential) []route.Attested {
	joined := make([]route.Credential, len(untrusted))
	for i, c := range untrusted {
		if len(c.Attestation) == 0 || IsHeader(c.Attestation) {
			return nil
		}
		joined[i] = route.Credential{Root: c.Root, Attestation: c.Attestation[1:]}
	}
	return quorum.Verifier{}.VerifyAll(joined)
}
