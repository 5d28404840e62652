package envelope

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"sync"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// contextUses is how many envelopes a counter can tell apart.
const contextUses = 1 << 16

// Sender makes envelopes for the holder of one key. It is safe for concurrent use.
type Sender struct {
	to route.PublicKey

	mu      sync.Mutex
	context []byte
	cipher  cipher.AEAD
	// left counts the context's unused counters.
	left int
}

// NewSender does no work until the first envelope.
func NewSender(to route.PublicKey) *Sender { return &Sender{to: to} }

// Encrypt takes the parts of a delivery, as route.EncodeDelivery does. It fails if nobody can hold the key.
func (s *Sender) Encrypt(start route.Hash, bodies [][]byte, proof route.Proof) ([]byte, error) {
	context, aead, counter, err := s.next()
	if err != nil {
		return nil, err
	}
	size := route.MaxDeliverySize(bodies, proof) + 1 + len(context) + len(counter) + padBytes + aead.Overhead()
	out := route.AppendHeading(append(make([]byte, 0, size), Tag), start, proof, len(bodies))
	out = append(append(append(out, s.to[0]), context...), counter[:]...)

	plaintext := out[len(out):]
	for _, body := range bodies {
		plaintext = codec.AppendBytes(plaintext, body)
	}
	for len(plaintext)%padBytes != 0 {
		plaintext = append(plaintext, 0)
	}
	return aead.Seal(out, nonceOf(counter), plaintext, proof.Statement), nil
}

// next never returns one counter twice for a context.
func (s *Sender) next() (context []byte, aead cipher.AEAD, counter [2]byte, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.left == 0 {
		if s.context, s.cipher, err = newContext(s.to); err != nil {
			return nil, nil, counter, err
		}
		s.left = contextUses
	}
	s.left--
	binary.BigEndian.PutUint16(counter[:], uint16(s.left))
	return s.context, s.cipher, counter, nil
}

func newContext(to route.PublicKey) (context []byte, aead cipher.AEAD, err error) {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(to[:])
	if err != nil {
		return nil, nil, err
	}
	context, sender, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(hpkeInfo))
	if err != nil {
		return nil, nil, err
	}
	aead, err = cipherOf(sender)
	return context, aead, err
}
