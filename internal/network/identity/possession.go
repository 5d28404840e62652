package identity

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"slices"

	"tidewater.example/ferry/internal/wire/signature"
)

const possessionDomain = "ferry/possession/v1"

// ProvePossession shows that the process known as holder has a key. It is the public half, and then a signature that
// names the holder, so no other process can repeat it as its own.
func ProvePossession(key ed25519.PrivateKey, holder PublicKey) []byte {
	proof, _ := ProveWith(context.Background(), key, holder) // A key in memory cannot fail.
	return proof
}

// ProveWith is ProvePossession with any key.
func ProveWith(ctx context.Context, key crypto.Signer, holder PublicKey) ([]byte, error) {
	public := Public(key)
	signed, err := signature.By(ctx, key, possession(holder))
	return append(public[:], signed...), err
}

// Possesses reports whether the proofs show that holder has a key. It checks only the first for that key, since
// whoever sent them chose how many there are.
func Possesses(holder, key PublicKey, proofs [][]byte) bool {
	at := slices.IndexFunc(proofs, func(proof []byte) bool { return bytes.HasPrefix(proof, key[:]) })
	return at >= 0 && ed25519.Verify(key[:], possession(holder), proofs[at][len(key):])
}

func possession(holder PublicKey) []byte { return append([]byte(possessionDomain), holder[:]...) }
