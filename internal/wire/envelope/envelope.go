// Package envelope encrypts deliveries from one ledger to another, so that relays cannot read them (R18).
//
// An envelope is a delivery whose heading is in the clear and whose segments are encrypted to the
// destination's key. It is made outside consensus, and may be made again under any key. It proves nothing:
// anyone can make one, and what comes out of it is checked against its seal like any delivery.
//
// The public-key step is HPKE (RFC 9180) with X25519 and HKDF-SHA256. It exports one AES-256-GCM key,
// a context, which serves many envelopes. Each envelope names its context, so each can be opened alone.
// See journal/privacy.md.
package envelope

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// Tag is an envelope's first byte.
	Tag = 4

	hpkeInfo = "ferry/envelope/v1"
	// padBytes divides the length of what is encrypted, so that short results look alike.
	padBytes = 32
)

// Envelope is a decoded envelope. It shares the memory of its encoding.
type Envelope struct {
	route.Heading
	// hint is the first byte of the destination's key.
	hint byte
	// context is HPKE's encapsulated key, and counter tells this envelope from the context's others.
	context    [32]byte
	counter    [2]byte
	ciphertext []byte
}

// Decode splits an envelope into its parts. It needs no key, and copies nothing.
func Decode(encoded []byte) (*Envelope, error) {
	r := codec.NewReader(encoded)
	if r.Byte() != Tag {
		r.Fail()
	}
	e := &Envelope{
		Heading: route.ReadHeading(&r), hint: r.Byte(), context: r.Hash(), counter: [2]byte{r.Byte(), r.Byte()},
		ciphertext: r.Rest(),
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("envelope: %w", err)
	}
	return e, nil
}

// exporter is either end of an HPKE context.
type exporter interface {
	Export(label string, length int) ([]byte, error)
}

func cipherOf(context exporter) (cipher.AEAD, error) {
	key, err := context.Export("", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func nonceOf(counter [2]byte) []byte { return []byte{10: counter[0], 11: counter[1]} }
