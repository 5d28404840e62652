// Package quorum is the attestation of a ledger whose validators have equal weight: Ed25519
// signatures from more than two thirds of them over a header.
//
// The signed bytes include the hash of the whole set, so a signature counts under one trust root only.
// See journal/signatures.md.
package quorum

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/signature"
)

// Kind is the route.TrustRoot.Kind that this package verifies.
const Kind = "quorum"

const headerDomain = "ferry/header/v1"

// Root is the trust root of a set of validators: their keys in ascending order.
func Root(validators []ed25519.PublicKey) route.TrustRoot {
	sorted := slices.Clone(validators)
	slices.SortFunc(sorted, func(a, b ed25519.PublicKey) int { return bytes.Compare(a, b) })
	return route.TrustRoot{Kind: Kind, Data: slices.Concat(sorted...)}
}

// Validators lists the keys in a trust root's data.
func Validators(root []byte) []ed25519.PublicKey {
	var keys []ed25519.PublicKey
	for ; len(root) >= ed25519.PublicKeySize; root = root[ed25519.PublicKeySize:] {
		keys = append(keys, root[:ed25519.PublicKeySize:ed25519.PublicKeySize])
	}
	return keys
}

// Threshold is the number of signatures that a set of this size needs.
func Threshold(validators int) int { return validators*2/3 + 1 }

// Faulty is how many of a set may fail or lie. So among one more than that, some member is sound.
func Faulty(validators int) int { return (validators - 1) / 3 }

// OverTwoThirds reports whether a part of a set is a quorum.
func OverTwoThirds(part, validators int) bool { return part >= Threshold(validators) }

// OverAThird reports whether a part of a set is more than may fail or lie.
func OverAThird(part, validators int) bool { return 3*part > validators }

// Header is what validators sign for a finalized block.
type Header struct {
	Height     uint64
	TimeMs     int64
	Commitment route.Hash
}

func (h Header) append(out []byte) []byte {
	return append(codec.AppendUints(out, h.Height, uint64(h.TimeMs)), h.Commitment[:]...)
}

func (h Header) signedBytes(root []byte) []byte {
	set := sha256.Sum256(root)
	return h.append(append([]byte(headerDomain), set[:]...))
}

// Sign returns one validator's signature. The caller owes R11: the block is final and durable, and no
// other was signed at its height.
func (h Header) Sign(root route.TrustRoot, key ed25519.PrivateKey) []byte {
	return signature.Ferry.Sign(key, h.signedBytes(root.Data))
}

// SignWith is Sign with any key. A signer that keeps the key then signs no other block at that height of the series.
func (h Header) SignWith(ctx context.Context, root route.TrustRoot, key crypto.Signer, series string) ([]byte, error) {
	return signature.Ferry.SignAt(ctx, key, signature.Place{Series: series, Height: h.Height}, h.signedBytes(root.Data))
}

// Signed reports whether a signature is that of the validator at a position in the root.
func (h Header) Signed(root route.TrustRoot, position int, untrusted []byte) bool {
	validators := Validators(root.Data)
	return position < len(validators) && signature.Ferry.Verify(signature.Signed{
		Key: validators[position], Message: h.signedBytes(root.Data), Signature: untrusted,
	})
}

// Join makes an attestation from just enough of the signatures, which are by position. It returns nil if
// they are too few.
func (h Header) Join(root route.TrustRoot, signatures map[int][]byte) []byte {
	return h.join(signatures, Threshold(len(Validators(root.Data))))
}

func (h Header) join(signatures map[int][]byte, needed int) []byte {
	if len(signatures) < needed {
		return nil
	}
	out := h.append(nil)
	for _, position := range slices.Sorted(maps.Keys(signatures))[:needed] {
		out = append(codec.AppendUints(out, uint64(position)), signatures[position]...)
	}
	return out
}

// Attest signs the header with just enough of the keys, ignoring those outside the root.
func Attest(root route.TrustRoot, keys []ed25519.PrivateKey, header Header) ([]byte, error) {
	validators, signatures := Validators(root.Data), map[int][]byte{}
	for position, validator := range validators {
		held := slices.IndexFunc(keys, func(key ed25519.PrivateKey) bool {
			return bytes.Equal(key[ed25519.SeedSize:], validator)
		})
		if held < 0 {
			continue
		}
		signatures[position] = header.Sign(root, keys[held])
		if attestation := header.Join(root, signatures); attestation != nil {
			return attestation, nil
		}
	}
	return nil, fmt.Errorf("a quorum of %d validators needs %d more keys", len(validators),
		Threshold(len(validators))-len(signatures))
}

// Verifier implements route.Verifier.
type Verifier struct{}

// CheckRoot refuses an empty set, a repeated key, and a key that anyone could sign for.
func (Verifier) CheckRoot(root []byte) error {
	if len(root) == 0 || len(root)%ed25519.PublicKeySize != 0 {
		return errors.New("a trust root needs one or more 32-byte validator keys")
	}
	var previous ed25519.PublicKey
	for _, key := range Validators(root) {
		if bytes.Compare(previous, key) >= 0 {
			return fmt.Errorf("validator key %x is repeated or out of order", key)
		}
		encoded := curve.CompressedEdwardsY(key)
		point, err := new(curve.EdwardsPoint).SetCompressedY(&encoded)
		if err != nil || !encoded.IsCanonicalVartime() || point.IsSmallOrder() {
			return fmt.Errorf("validator key %x is not a usable Ed25519 key", key)
		}
		previous = key
	}
	return nil
}

// Verify needs exactly Threshold signatures, by validators in ascending order, all of them valid.
func (Verifier) Verify(trustedRoot, untrustedAttestation []byte) (route.Attested, error) {
	claimed, signed, err := signaturesOf(trustedRoot, untrustedAttestation)
	if err == nil && !signature.Ferry.VerifyAll(signed) {
		return route.Attested{}, fmt.Errorf("a signature on block %d is not its validator's", claimed.Height)
	}
	return claimed, err
}

// VerifyAll implements route.BatchVerifier, with the same equation as Verify.
func (Verifier) VerifyAll(untrusted []route.Credential) []route.Attested {
	var all []signature.Signed
	claimed := make([]route.Attested, len(untrusted))
	for i, c := range untrusted {
		attested, signed, err := signaturesOf(c.Root.Data, c.Attestation)
		if err != nil {
			return nil
		}
		claimed[i], all = attested, append(all, signed...)
	}
	if len(all) == 0 || !signature.Ferry.VerifyAll(all) {
		return nil
	}
	return claimed
}

// signaturesOf also returns what an attestation proves if they are valid.
func signaturesOf(trustedRoot, untrustedAttestation []byte) (route.Attested, []signature.Signed, error) {
	validators := Validators(trustedRoot)
	r := codec.NewReader(untrustedAttestation)
	header := Header{Height: r.Uint(), TimeMs: r.Int(), Commitment: r.Hash()}
	message, signed := header.signedBytes(trustedRoot), make([]signature.Signed, Threshold(len(validators)))
	var lowest uint64
	for i := range signed {
		position := r.Uint()
		if position < lowest || position >= uint64(len(validators)) {
			return route.Attested{}, nil, errors.New("too few signers, or one that is repeated or unknown")
		}
		signed[i] = signature.Signed{
			Key: validators[position], Message: message, Signature: r.Take(ed25519.SignatureSize),
		}
		lowest = position + 1
	}
	if err := r.Done(); err != nil {
		return route.Attested{}, nil, fmt.Errorf("attestation: %w", err)
	}
	return route.Attested{Height: header.Height, TimeMs: header.TimeMs, Commitment: header.Commitment}, signed, nil
}
