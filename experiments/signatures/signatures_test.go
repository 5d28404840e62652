// Package signatures compares ways to check the signatures of one header.
package signatures

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"testing"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

type vote struct {
	key, signature []byte
	expanded       *voi.ExpandedPublicKey
}

func each(verify func(v vote, message []byte) bool) func([]vote, []byte) bool {
	return func(votes []vote, message []byte) bool {
		for _, v := range votes {
			if !verify(v, message) {
				return false
			}
		}
		return true
	}
}

// batch multiplies by the keys' precomputed tables only if told to.
func batch(tables bool, add func(*voi.BatchVerifier, vote, []byte)) func([]vote, []byte) bool {
	return func(votes []vote, message []byte) bool {
		verifier := voi.NewBatchVerifierWithCapacity(len(votes))
		if !tables {
			verifier.ForceNoPublicKeyExpansion()
		}
		for _, v := range votes {
			add(verifier, v, message)
		}
		return verifier.VerifyBatchOnly(rand.Reader)
	}
}

func addExpanded(to *voi.BatchVerifier, v vote, message []byte) {
	to.AddExpanded(v.expanded, message, v.signature)
}

func BenchmarkHeader(b *testing.B) {
	ways := []struct {
		name   string
		verify func([]vote, []byte) bool
	}{
		{"standard", each(func(v vote, m []byte) bool { return ed25519.Verify(v.key, m, v.signature) })},
		{"voi", each(func(v vote, m []byte) bool { return voi.Verify(v.key, m, v.signature) })},
		{"voi-expanded", each(func(v vote, m []byte) bool { return voi.VerifyExpanded(v.expanded, m, v.signature) })},
		{"voi-batch", batch(false, func(to *voi.BatchVerifier, v vote, m []byte) { to.Add(v.key, m, v.signature) })},
		{"voi-batch-expanded", batch(false, addExpanded)},
		{"voi-batch-tables", batch(true, addExpanded)},
	}
	message := make([]byte, 90)
	// 42 signatures stand for 14 small headers in one batch.
	for _, signers := range []int{3, 5, 42, 67} {
		votes := make([]vote, signers)
		for i := range votes {
			public, private, _ := ed25519.GenerateKey(nil)
			expanded, err := voi.NewExpandedPublicKey(voi.PublicKey(public))
			if err != nil {
				b.Fatal(err)
			}
			votes[i] = vote{public, ed25519.Sign(private, message), expanded}
		}
		for _, way := range ways {
			b.Run(fmt.Sprintf("%d/%s", signers, way.name), func(b *testing.B) {
				for b.Loop() {
					if !way.verify(votes, message) {
						b.Fatal("valid signatures failed")
					}
				}
			})
		}
	}
}
