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

// Possesses reports whether the proofs show that holder has a key. It checks only the first for that key, since
// whoever sent them chose how many there are.
func Possesses(holder, key PublicKey, proofs [][]byte) bool {
	at := slices.IndexFunc(proofs, func(proof []byte) bool { return bytes.HasPrefix(proof, key[:]) })
	return at >= 0 && ed25519.Verify(key[:], possession(holder), proofs[at][len(key):])
}

func possession(holder PublicKey) []byte { return append([]byte(possessionDomain), holder[:]...) }
