package archive

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// sealedLine starts what is encrypted under one key.
	sealedLine = "ferry archive 1\n"
	// wrappedLine starts a manifest that brings its own key:
	//
	//	32-byte identity of the writer, bytes sealed manifest, (bytes key, sealed for one node)*
	wrappedLine = "ferry archive 2\n"
	keyBytes    = 32
	// leastSecretBytes refuses a key file that was cut short.
	leastSecretBytes = 26
)

// keys gives each run a random key, which its manifest carries for each of the ledger's nodes at the time. So a node
// that has left reads nothing later, and there is no key to replace. A new node is told the earlier keys by the others.
type keys struct {
	self  identity.PublicKey
	nodes []identity.PublicKey
	// pairs has the key that this node and one other, or itself, derive from their two identities.
	pairs map[identity.PublicKey][]byte
	// private and pairPurpose are what those keys are derived from.
	private     []byte
	pairPurpose string
	// shared is derived from Config.Secret. It is the key of every run that has none of its own.
	shared  []byte
	retired atomic.Bool
}

func (k *keys) derive(config Config) (err error) {
	purpose := func(line string) string {
		return string(codec.AppendBytes(codec.AppendBytes([]byte(line), config.Network), config.Ledger))
	}
	if config.Secret != "" {
		if len(config.Secret) < leastSecretBytes {
			return fmt.Errorf("the archive's key has %d characters, and needs at least %d", len(config.Secret),
				leastSecretBytes)
		}
		if k.shared, err = hkdf.Key(sha256.New, []byte(config.Secret), nil, purpose(sealedLine), keyBytes); err != nil {
			return err
		}
	}
	k.nodes, k.pairs = config.Nodes, map[identity.PublicKey][]byte{}
	if config.Key != nil {
		k.self, k.private = identity.Public(config.Key), x25519.EdPrivateKeyToX25519([]byte(config.Key))
		k.pairPurpose = purpose(wrappedLine)
	}
	for _, node := range config.Nodes {
		// Nobody holds an identity that is no proper point, and it must not stop the other nodes.
		if pair := k.pairWithAnyone(node); pair != nil {
			k.pairs[node] = pair
		}
	}
	return nil
}

// pairing returns the key that this node has with a manifest's writer, or nil.
type pairing func(writer identity.PublicKey) []byte

func (k *keys) pairWithPresent(node identity.PublicKey) []byte { return k.pairs[node] }

func (k *keys) pairWithAnyone(other identity.PublicKey) []byte {
	point, _ := x25519.EdPublicKeyToX25519(other[:])
	agreed, err := x25519.X25519(k.private, point)
	if err != nil {
		return nil
	}
	pair, _ := hkdf.Key(sha256.New, agreed, nil, k.pairPurpose, keyBytes) // Only other lengths can fail.
	return pair
}

// RetireSecret gives each later run a key of its own. It is for a ledger whose nodes can all read such runs.
func (k *keys) RetireSecret() { k.retired.Store(true) }

// Readers names the nodes that can open the manifests which this one writes.
func (k *keys) Readers() string { return fmt.Sprint(k.nodes) }

// WithKey returns a manifest by which a node that lacks the shared secret can read the run.
func (k *keys) WithKey(m Manifest) Manifest {
	if len(m.key) == 0 {
		m.key = k.shared
	}
	return m
}

// HasKey reports whether this node has a key for a manifest's parts.
func (k *keys) HasKey(m Manifest) bool { return len(k.WithKey(m).key) > 0 }

// newKey returns nil while runs take the shared key.
func (k *keys) newKey() []byte {
	if k.shared != nil && !k.retired.Load() {
		return nil
	}
	key := make([]byte, keyBytes)
	_, _ = rand.Read(key) // documented never to fail
	return key
}

func (k *keys) sealManifest(name string, m Manifest) []byte {
	if len(m.key) == 0 {
		return seal(k.shared, name, m.Encode())
	}
	sealed := seal(m.key, name, m.Encode())
	object := codec.AppendBytes(append([]byte(wrappedLine), k.self[:]...), sealed)
	label := fmt.Sprintf("%x", sha256.Sum256(object))
	for _, pair := range k.pairs {
		object = codec.AppendBytes(object, seal(pair, label, m.key))
	}
	return object
}

// unsealManifest opens what a holder of the shared secret wrote, or a writer with whom the node has a key.
func (k *keys) unsealManifest(name string, object []byte, pairWith pairing) ([]byte, error) {
	if k.shared == nil && bytes.HasPrefix(object, []byte(sealedLine)) {
		return nil, ErrUnderSecret
	}
	if !bytes.HasPrefix(object, []byte(wrappedLine)) {
		return unseal(k.shared, name, object)
	}
	r := codec.NewReader(object)
	r.Expect(wrappedLine)
	pair, sealed := pairWith(r.Hash()), r.Bytes()
	label := fmt.Sprintf("%x", sha256.Sum256(object[:len(object)-r.Len()]))
	for r.Len() > 0 {
		if key, err := unseal(pair, label, r.Bytes()); err == nil {
			return unseal(key, name, sealed)
		}
	}
	return nil, ErrDamaged
}

// seal binds content to a label, so that one object cannot pass for another.
func seal(key []byte, label string, content []byte) []byte {
	return cipherOf(key).Seal([]byte(sealedLine), nil, content, []byte(label))
}

// unseal overwrites the object.
func unseal(key []byte, label string, object []byte) ([]byte, error) {
	sealed, found := bytes.CutPrefix(object, []byte(sealedLine))
	if !found || len(key) != keyBytes {
		return nil, ErrDamaged
	}
	content, err := cipherOf(key).Open(sealed[:0], nil, sealed, []byte(label))
	if err != nil {
		return nil, ErrDamaged
	}
	return content, nil
}

// cipherOf needs a key of keyBytes, with which neither step can fail.
func cipherOf(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
