package wire

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"slices"
)

const (
	keyTopic = "ferry/key/v1"
	// LeastEncrypted is the hint, the context, the counter, one unit of padded segments and the tag.
	LeastEncrypted = 1 + 32 + 2 + 32 + 16
)

// Key is a ledger's encryption key. Anyone can encrypt to it.
type Key struct{ public hpke.PublicKey }

// AnnouncedKey reads the key in an announcement, and checks no proof.
func AnnouncedKey(announcement []byte) (Key, error) {
	r := reader{bytes.NewBuffer(announcement)}
	r.Next(1)
	for rotations := r.number(); rotations > 0 && r.Len() > 0; rotations-- {
		r.sized()
	}
	statement := r.sized()
	if !bytes.HasPrefix(statement, []byte(keyTopic)) || len(statement) < 32 {
		return Key{}, errors.New("it is not the announcement of a key")
	}
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(statement[len(statement)-32:])
	return Key{public}, err
}

// Holding returns the delivery with these segments in place of its own, under the same seal.
func (d Delivery) Holding(key Key, segments ...Segment) Delivery {
	var plaintext []byte
	for _, segment := range segments {
		plaintext = appendSized(plaintext, appendSized(nil, segment...))
	}
	d.Count, d.Encrypted = uint64(len(segments)), key.encrypt(plaintext, d.seal())
	return d
}

// Envelope encrypts a delivery that is in the clear, as evidence holds it.
func Envelope(key Key, delivery []byte) Delivery {
	d := readHeading(delivery)
	d.Encrypted = key.encrypt(d.Encrypted, d.seal())
	return d
}

// encrypt uses a new context each time. It fails only for a key that no ledger would make.
func (k Key) encrypt(plaintext, seal []byte) []byte {
	context, sender, err := hpke.NewSender(k.public, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte("ferry/envelope/v1"))
	must(err)
	secret, err := sender.Export("", 32)
	must(err)
	block, err := aes.NewCipher(secret)
	must(err)
	gcm, err := cipher.NewGCM(block)
	must(err)
	padded := slices.Concat(plaintext, make([]byte, -len(plaintext)&31))
	return gcm.Seal(slices.Concat(k.public.Bytes()[:1], context, []byte{0, 7}), []byte{11: 7}, padded, seal)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
