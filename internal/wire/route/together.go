package route

import (
	"crypto/sha256"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

// A Credential is an attestation, and the root that is to have made it.
type Credential struct {
	Root        TrustRoot
	Attestation []byte
}

func (c Credential) digest() Hash {
	input := make([]byte, 0, 1024) // on the stack, for the usual few validators
	input = codec.AppendBytes(codec.AppendBytes(input, c.Root.Kind), c.Root.Data)
	return sha256.Sum256(append(input, c.Attestation...))
}

// A BatchVerifier is a Verifier that checks many attestations faster than one by one.
type BatchVerifier interface {
	// VerifyAll returns what Verify would for each, or nil if Verify might refuse any.
	VerifyAll(untrusted []Credential) []Attested
}

// CheckTogether makes Attested quick for credentials that it is about to be asked of. It changes no answer: one that
// is unsound only leaves them all to be checked alone.
func (v *Verifiers) CheckTogether(untrusted []Credential) {
	for kind, verifier := range v.kinds {
		if batch, able := verifier.(BatchVerifier); able {
			v.checkBatch(batch, v.unknown(kind, untrusted))
		}
	}
}

// unknown returns the credentials of one kind that have no answer yet.
func (v *Verifiers) unknown(kind string, untrusted []Credential) (fresh []Credential) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range untrusted {
		if c.Root.Kind == kind && len(c.Attestation) <= limit.AttestationBytes && v.recall(c.digest()) == nil {
			fresh = append(fresh, c)
		}
	}
	return fresh
}

func (v *Verifiers) checkBatch(verifier BatchVerifier, fresh []Credential) {
	if len(fresh) < 2 {
		return
	}
	all := verifier.VerifyAll(fresh)
	v.mu.Lock()
	defer v.mu.Unlock()
	for i, attested := range all {
		v.remember(fresh[i].digest(), func() (Attested, error) { return attested, nil })
	}
}
