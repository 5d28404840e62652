package envelope

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/fips140"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"sync"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// The ways in which an envelope does not open. They say nothing of its contents.
var (
	ErrOtherKey = errors.New("the envelope is for a key that this node does not hold")
	ErrAltered  = errors.New("the envelope does not decrypt to its segments")
)

// rememberedContexts is the size of one generation of a key's cache: one for each node of 200 ledgers of ten.
const rememberedContexts = 2048

// Secret is the private half of an X25519 key. Any value is one.
type Secret [32]byte

// NewSecret makes a random secret.
func NewSecret() (secret Secret) {
	_, _ = rand.Read(secret[:]) // documented never to fail
	return secret
}

// Key opens the envelopes that are made for its public half. It is safe for concurrent use.
type Key struct {
	Secret Secret
	Public route.PublicKey

	private       hpke.PrivateKey
	mu            sync.Mutex
	recent, older map[[32]byte]cipher.AEAD
}

// Usable returns an error if this process may not use the cryptography of envelopes.
func Usable() error {
	if fips140.Enforced() {
		return errors.New("ledgers encrypt to each other with X25519, which FIPS 140-only mode forbids: run nodes " +
			"with GODEBUG=fips140=on in the place of fips140=only")
	}
	return nil
}

// NewKey returns the key of a secret. Envelopes must be Usable.
func NewKey(secret Secret) *Key {
	private, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(secret[:])
	if err != nil {
		panic(err) // X25519 takes any 32 bytes
	}
	return &Key{Secret: secret, Public: route.PublicKey(private.PublicKey().Bytes()), private: private}
}

// Open returns the encoded delivery in an envelope for any of the keys. Nothing in it is checked yet.
func (e *Envelope) Open(keys ...*Key) (delivery []byte, err error) {
	err = ErrOtherKey
	for _, key := range keys {
		if key.Public[0] == e.hint {
			if delivery, err = key.open(e); err == nil {
				break
			}
		}
	}
	return delivery, err
}

func (k *Key) open(e *Envelope) ([]byte, error) {
	aead, err := k.cipherFor(e.context)
	if err != nil {
		return nil, ErrAltered
	}
	delivery := append(make([]byte, 0, route.MaxDeliverySize(nil, e.Proof)+len(e.ciphertext)), route.DeliveryTag)
	delivery = route.AppendHeading(delivery, e.Start.Link, e.Proof, e.Segments())
	heading := len(delivery)
	if delivery, err = aead.Open(delivery, nonceOf(e.counter), e.ciphertext, e.Proof.Statement); err != nil {
		return nil, ErrAltered
	}
	padded := codec.NewReader(delivery[heading:])
	for range e.Segments() {
		padded.Bytes()
	}
	// A delivery's size is bounded by the terms, and the padding would be kept with it uncounted.
	if padded.Err() != nil || padded.Len() >= padBytes {
		return nil, ErrAltered
	}
	return delivery[:len(delivery)-padded.Len()], nil
}

func (k *Key) cipherFor(context [32]byte) (cipher.AEAD, error) {
	k.mu.Lock()
	aead := k.recent[context]
	if aead == nil {
		aead = k.older[context]
	}
	k.mu.Unlock()
	if aead != nil {
		return aead, nil
	}
	recipient, err := hpke.NewRecipient(context[:], k.private, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(hpkeInfo))
	if err != nil {
		return nil, err
	}
	if aead, err = cipherOf(recipient); err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.recent == nil || len(k.recent) >= rememberedContexts {
		k.recent, k.older = map[[32]byte]cipher.AEAD{}, k.recent
	}
	k.recent[context] = aead
	return aead, nil
}
