package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encode(p *curve.EdwardsPoint) []byte { return must(p.MarshalBinary()) }

func times(s *scalar.Scalar, plus *curve.EdwardsPoint) *curve.EdwardsPoint {
	p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
	return p.Add(p, plus)
}

// craft signs with a secret and a nonce, whatever the encodings of their points are.
func craft(secret, nonce *scalar.Scalar, key, r []byte) Signed {
	message := []byte(rand.Text())
	digest := sha512.Sum512(slices.Concat(r, key, message))
	s := must(scalar.NewFromBytesModOrderWide(digest[:]))
	return Signed{key, message, slices.Concat(r, must(s.Add(s.Mul(s, secret), nonce).MarshalBinary()))}
}

func draw() *scalar.Scalar { return must(scalar.New().SetRandom(nil)) }

// samples has sound signatures, each with a bit changed, and those on which rules for Ed25519 differ.
func samples() (all []Signed) {
	zero, paddedIdentity := scalar.New(), slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})
	for _, secret := range []*scalar.Scalar{draw(), zero} {
		for _, inKey := range curve.EIGHT_TORSION[:3] {
			key := encode(times(secret, inKey))
			for _, inR := range curve.EIGHT_TORSION {
				for _, nonce := range []*scalar.Scalar{draw(), draw(), zero} {
					all = append(all, craft(secret, nonce, key, encode(times(nonce, inR))))
				}
			}
			all = append(all, craft(secret, zero, key, paddedIdentity))
		}
	}
	nonce := draw()
	all = append(all, craft(zero, nonce, paddedIdentity, encode(times(nonce, curve.EIGHT_TORSION[0]))))
	sound := all[0]
	for bit := range 8 * ed25519.SignatureSize {
		changed := slices.Clone(sound.Signature)
		changed[bit/8] ^= 1 << (bit % 8)
		all = append(all, Signed{sound.Key, sound.Message, changed})
	}
	unreduced, carry := slices.Clone(sound.Signature), 0
	for i, add := range must(scalar.BASEPOINT_ORDER.MarshalBinary()) {
		carry = carry>>8 + int(unreduced[32+i]) + int(add)
		unreduced[32+i] = byte(carry)
	}
	return append(all, Signed{sound.Key, sound.Message, unreduced}, Signed{sound.Key, nil, sound.Signature},
		Signed{all[30].Key, sound.Message, sound.Signature})
}

// Validators that have seen different signatures before must still agree.
func TestMemoryChangesNoAnswer(t *testing.T) {
	all, differing := samples(), 0
	for pass := range 3 {
		for i, s := range all {
			answers := map[bool]bool{}
			for _, rule := range []*Rule{ZIP215, Ferry} {
				want := voi.VerifyWithOptions(s.Key, s.Message, s.Signature, rule.options)
				answers[want] = true
				if rule.Prepare([]Signed{s, all[1], all[2]}); rule.VerifyOnce(s) != want || rule.Verify(s) != want ||
					rule.VerifyAll([]Signed{s}) != want || rule.VerifyAll([]Signed{s, s, all[0]}) != want {
					t.Fatalf("in pass %d, the answer for sample %d is not %v", pass, i, want)
				}
			}
			differing += len(answers) - 1
		}
	}
	if differing == 0 {
		t.Error("the rules differ on no sample")
	}
}

func TestASignatureIsTheStandardOneAndProvesNothingElse(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	message := []byte("block")
	signed := Ferry.Sign(key, message)
	if !bytes.Equal(signed, ed25519.Sign(key, message)) {
		t.Error("it is not the standard signature")
	}
	for name, s := range map[string]Signed{
		"a longer signature": {public, message[1:], append(slices.Clone(signed), message[0])},
		"a shorter key":      {public[:31], message, signed},
		"another message":    {public, message[1:], signed},
	} {
		if Ferry.Verify(s) || Ferry.VerifyOnce(s) || Ferry.VerifyAll([]Signed{s}) {
			t.Errorf("it passes with %s", name)
		}
	}
}

func TestOnlyTheLatestSignaturesAreRemembered(t *testing.T) {
	var c claims
	for i := range 2*generationClaims + 1 {
		c.add(claim{byte(i), byte(i >> 8)})
	}
	if c.has(claim{}) || !c.has(claim{0, generationClaims >> 8}) {
		t.Errorf("it has %d and %d claims", len(c.older), len(c.newer))
	}
}

// BenchmarkQuorum is one step of a set of 16.
func BenchmarkQuorum(b *testing.B) {
	var all []Signed
	for i := range 10 {
		public, key, _ := ed25519.GenerateKey(nil)
		message := fmt.Append(nil, i)
		all = append(all, Signed{public, message, ed25519.Sign(key, message)})
	}
	b.Run("apart", func(b *testing.B) {
		for b.Loop() {
			for _, s := range all {
				Ferry.VerifyOnce(s)
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			Ferry.VerifyAll(all)
		}
	})
}
