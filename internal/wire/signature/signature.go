// Package signature makes and checks the Ed25519 signatures that each block needs.
//
// A node meets many signatures more than once, so the process remembers the latest valid ones. That changes no answer.
// See journal/cheap-blocks.md.
package signature

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// A Rule says which signatures are valid. Rules differ only for crafted keys and signatures. Each has the cofactored
// equation, so the random weights of a batch change an answer with a chance of 2^-128, and all validators agree on it.
type Rule struct {
	options *voi.Options
	proven  claims
}

var (
	// Ferry is the rule of attestations and of gateways' batches.
	Ferry = &Rule{options: &voi.Options{Verify: voi.VerifyOptionsDefault}}
	// ZIP215 is CometBFT's.
	ZIP215 = &Rule{options: &voi.Options{Verify: voi.VerifyOptionsZIP_215}}
)

// expandedKeys has what a check needs of each recent key, 1.6 KiB apiece.
var expandedKeys = cache.NewVerifier(cache.NewLRUCache(8192))

// Signed is a message with its signature.
type Signed struct{ Key, Message, Signature []byte }

func (s Signed) isSized() bool {
	return len(s.Key) == ed25519.PublicKeySize && len(s.Signature) == ed25519.SignatureSize
}

// Sign is ed25519.Sign, and remembers the signature.
func (r *Rule) Sign(key ed25519.PrivateKey, message []byte) []byte {
	signature := voi.Sign(voi.PrivateKey(key), message)
	r.proven.add(Signed{key[ed25519.SeedSize:], message, signature}.claim())
	return signature
}

// Verify remembers a valid signature.
func (r *Rule) Verify(s Signed) bool {
	if !s.isSized() {
		return false
	}
	claimed := s.claim()
	if r.proven.has(claimed) {
		return true
	}
	valid := r.VerifyOnce(s)
	if valid {
		r.proven.add(claimed)
	}
	return valid
}

// VerifyOnce is for a signature that the process will not meet again.
func (r *Rule) VerifyOnce(s Signed) bool {
	return s.isSized() && expandedKeys.VerifyWithOptions(s.Key, s.Message, s.Signature, r.options)
}

// VerifyAll is VerifyOnce of each, at half the cost. It checks none that is remembered.
func (r *Rule) VerifyAll(all []Signed) bool {
	var unknown []Signed
	for _, s := range all {
		if !s.isSized() {
			return false
		} else if !r.proven.has(s.claim()) {
			unknown = append(unknown, s)
		}
	}
	if len(unknown) <= 1 {
		return len(unknown) == 0 || r.VerifyOnce(unknown[0])
	}
	batch := voi.NewBatchVerifierWithCapacity(len(unknown))
	for _, s := range unknown {
		expandedKeys.AddWithOptions(batch, s.Key, s.Message, s.Signature, r.options)
	}
	return batch.VerifyBatchOnly(nil)
}

// Prepare makes Verify quick for signatures that are all valid.
func (r *Rule) Prepare(all []Signed) {
	if r.VerifyAll(all) {
		for _, s := range all {
			r.proven.add(s.claim())
		}
	}
}
