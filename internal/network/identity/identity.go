// Package identity holds a process's Ed25519 key and makes TLS 1.3 configurations from it.
//
// The members of a network share no authority, so a peer is known by its key alone: a client pins
// the server's key, and a server learns the client's and decides what it may do. Secrets are kept in
// files that only their owner can read, and a file that others can read is refused.
package identity

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
)

// PublicKey is an Ed25519 public key. Its text form is 64 hexadecimal digits.
type PublicKey [ed25519.PublicKeySize]byte

// ParsePublicKey reads the text form of a key.
func ParsePublicKey(text string) (PublicKey, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != ed25519.PublicKeySize {
		return PublicKey{}, fmt.Errorf("%.80q is not a public key: want 64 hexadecimal digits", text)
	}
	return PublicKey(raw), nil
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// IsZero reports whether the key is unset.
func (k PublicKey) IsZero() bool { return k == PublicKey{} }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	*k, err = ParsePublicKey(string(text))
	return err
}

// NewKey makes a private key.
func NewKey() ed25519.PrivateKey {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // documented never to fail
	return ed25519.NewKeyFromSeed(seed[:])
}

// Public returns the public half of key.
func Public(key crypto.Signer) PublicKey {
	return PublicKey(key.Public().(ed25519.PublicKey))
}

const (
	pemKey = "PRIVATE KEY"
	// OutsideKey is the type of the file of a key that a signer keeps.
	OutsideKey = "FERRY SIGNER KEY"
)

// EncodeKey gives key as PKCS #8 PEM.
func EncodeKey(key ed25519.PrivateKey) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // it fails only for another type of key
	}
	return pem.EncodeToMemory(&pem.Block{Type: pemKey, Bytes: der})
}

// WriteKey stores a key in the manner of WriteSecret.
func WriteKey(path string, key ed25519.PrivateKey) error { return WriteSecret(path, EncodeKey(key)) }

// CreateKey makes a key and stores it at path, which must not exist.
func CreateKey(path string) (PublicKey, error) {
	key := NewKey()
	return Public(key), WriteKey(path, key)
}

// LoadKey reads a key that WriteKey stored.
func LoadKey(path string) (ed25519.PrivateKey, error) {
	block, err := ReadKeyFile(path)
	if err != nil {
		return nil, err
	}
	return ParseKey(path, block)
}

// ReadKeyFile reads a private key or an OutsideKey.
func ReadKeyFile(path string) (*pem.Block, error) {
	text, err := readSecretText(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != pemKey && block.Type != OutsideKey {
		return nil, fmt.Errorf("%s holds no PEM private key", path)
	}
	return block, nil
}

// ParseKey takes what ReadKeyFile gave.
func ParseKey(path string, block *pem.Block) (ed25519.PrivateKey, error) {
	if block.Type == OutsideKey {
		return nil, fmt.Errorf("%s names a key in a signer, and this one must be in its file", path)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s holds a key that is not Ed25519", path)
	}
	return key, nil
}

// LoadKeyFor is LoadKey for a file that must hold the private half of want.
func LoadKeyFor(path string, want PublicKey) (ed25519.PrivateKey, error) {
	key, err := LoadKey(path)
	if err != nil {
		return nil, err
	}
	if got := Public(key); got != want {
		return nil, fmt.Errorf("%s holds the key %s, but the network file expects %s", path, got, want)
	}
	return key, nil
}
