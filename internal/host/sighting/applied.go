package sighting

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
)

const appliedDomain = "ferry/settlement-applied/v1"

func appliedBytes(settlement []byte) []byte {
	digest := sha256.Sum256(settlement)
	return append([]byte(appliedDomain), digest[:]...)
}

// SignApplied is a node's word that the survivor has applied a settlement, which is given as its encoded change.
func SignApplied(key ed25519.PrivateKey, settlement []byte) []byte {
	return ed25519.Sign(key, appliedBytes(settlement))
}

// SaidApplied returns the check of such words on one settlement.
func SaidApplied(settlement []byte) func(node identity.PublicKey, signature []byte) bool {
	signed := appliedBytes(settlement)
	return func(node identity.PublicKey, signature []byte) bool {
		return ed25519.Verify(node[:], signed, signature)
	}
}

// HasApplied reports whether a node of the survivor says that its own ledger has applied a settlement. It would show
// one that was merely left with it too. A node on 0.7.0 gives no signature. The record is as in a Question.
func HasApplied(
	ctx context.Context, node ledger.Node, key ed25519.PrivateKey, of string, record, settlement []byte,
) (signature []byte, has bool) {
	link, err := dial(node, key)
	if err != nil {
		return nil, false
	}
	defer link.Close()
	seen, _ := askAfterEveryBlock(ctx, link, of, record) // Silence is no such word.
	shown := seen.GetAttestations()
	return seen.GetApplied(), seen.GetSettled() && len(shown) > 0 && bytes.Equal(shown[0], settlement)
}
