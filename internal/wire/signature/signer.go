package signature

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
)

// ErrContradicts is a signer's refusal to sign a second message in one Place.
var ErrContradicts = errors.New("the key has signed another message in that place, or the place is too old to tell")

// A Place is where a validator may sign one message at most.
type Place struct {
	// Series names the sequence that the height counts in, such as one generation's attestations.
	Series string `json:"series"`
	Height uint64 `json:"height"`
	Step   uint64 `json:"step"`
}

// Request is the crypto.SignerOpts of Ferry's signatures. A key in memory has no use for it.
type Request struct {
	Context context.Context
	// Place is nil for a message that can contradict no other.
	Place *Place
}

// HashFunc says that the message is signed whole.
func (Request) HashFunc() crypto.Hash { return 0 }

// By signs with an Ed25519 key. Only one that is not in memory can fail, or take long.
func By(ctx context.Context, key crypto.Signer, message []byte) ([]byte, error) {
	return key.Sign(nil, message, Request{Context: ctx})
}

// SignAt is Sign with any Ed25519 key, for a message that has a Place.
func (r *Rule) SignAt(ctx context.Context, key crypto.Signer, at Place, message []byte) ([]byte, error) {
	if private, inMemory := key.(ed25519.PrivateKey); inMemory {
		return r.Sign(private, message), nil
	}
	return key.Sign(nil, message, Request{ctx, &at})
}
