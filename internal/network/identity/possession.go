package identity

import (
	"bytes"
	"crypto/ed25519"
	"slices"
)

const possessionDomain = "ferry/possession/v1"

// ProvePossession shows that the process known as holder has a key. It is the public half, and then a signature that
// names the holder, so no other process can repeat it as its own.
func ProvePossession(key ed25519.PrivateKey, holder PublicKey) []byte {
	public := Public(key)
	return append(public[:], ed25519.Sign(key, possession(holder))...)
}

// Possesses reports whether the proofs show that holder has a key. It checks one signature at most.
func Possesses(holder, key PublicKey, proofs [][]byte) bool {
	return slices.ContainsFunc(proofs, func(proof []byte) bool {
		return bytes.HasPrefix(proof, key[:]) && ed25519.Verify(key[:], possession(holder), proof[len(key):])
	})
}

func possession(holder PublicKey) []byte { return append([]byte(possessionDomain), holder[:]...) }
