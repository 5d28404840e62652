package archive

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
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

// keys puts a span's key in its manifest, for each of the ledger's nodes at the time. So a node that has left reads
// nothing later, and a present node's identity opens the archive without the ledger's state.
type keys struct {
	self identity.PublicKey
	// readers is shared by the places of one archive.
	readers *audience
	// private and pairPurpose are what the readers' keys are derived from.
	private     []byte
	pairPurpose string
	// shared is derived from Config.Secret. It is the key of every old span that has none of its own.
	shared []byte
}

func (k *keys) derive(config Config) (err error) {
	k.readers = new(audience)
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
	if config.Key != nil {
		k.self, k.private = identity.Public(config.Key), x25519.EdPrivateKeyToX25519([]byte(config.Key))
		k.pairPurpose = purpose(wrappedLine)
	}
	k.FollowNodes(func() []identity.PublicKey { return config.Nodes })
	return nil
}

// readers is one list of the ledger's nodes.
type readers struct {
	// name stands for the sorted list, in the names of manifests.
	name  string
	nodes []identity.PublicKey
	// pairs has the key that this node and one other, or itself, derive from their two identities.
	pairs map[identity.PublicKey][]byte
}

// audience has the source of the list, and what was derived from its last answer.
type audience struct {
	nodes atomic.Pointer[func() []identity.PublicKey]
	last  atomic.Pointer[readers]
}

// FollowNodes replaces Config.Nodes. The function is asked for each object, once the object's content is known.
func (k *keys) FollowNodes(nodes func() []identity.PublicKey) { k.readers.nodes.Store(&nodes) }

func (k *keys) presentReaders() *readers {
	nodes := slices.SortedFunc(slices.Values((*k.readers.nodes.Load())()), func(a, b identity.PublicKey) int {
		return bytes.Compare(a[:], b[:])
	})
	if last := k.readers.last.Load(); last != nil && slices.Equal(last.nodes, nodes) {
		return last
	}
	next := &readers{
		fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, nodes))), nodes, map[identity.PublicKey][]byte{},
	}
	for _, node := range nodes {
		// Nobody holds an identity that is no proper point, and it must not stop the other nodes.
		if pair := k.pairWith(node); pair != nil {
			next.pairs[node] = pair
		}
	}
	k.readers.last.Store(next)
	return next
}

// pairWith returns the key that this node has with another identity, or nil.
func (k *keys) pairWith(other identity.PublicKey) []byte {
	point, _ := x25519.EdPublicKeyToX25519(other[:])
	agreed, err := x25519.X25519(k.private, point)
	if err != nil {
		return nil
	}
	pair, _ := hkdf.Key(sha256.New, agreed, nil, k.pairPurpose, keyBytes) // Only other lengths can fail.
	return pair
}

// Readers stands for the nodes that can open the manifests which this one writes.
func (k *keys) Readers() string { return k.presentReaders().name }

// wrap takes content in pieces. A copy of a block is large, so those are gathered once, and sealed where they stay.
func (k *keys) wrap(to *readers, key []byte, name string, content ...[]byte) []byte {
	const nonceBytes, tagBytes, eachKeyBytes = 12, 16, 128
	var size int
	for _, piece := range content {
		size += len(piece)
	}
	sealedBytes := len(sealedLine) + nonceBytes + size + tagBytes
	head := codec.AppendUints(append([]byte(wrappedLine), k.self[:]...), uint64(sealedBytes))
	nonce, room := make([]byte, nonceBytes), make([]byte, tagBytes+eachKeyBytes*len(to.pairs))
	_, _ = rand.Read(nonce) // It never fails.
	head = append(append(head, sealedLine...), nonce...)
	// Only Join allocates without clearing, and only a cipher that is given its nonce seals without moving.
	object := bytes.Join(slices.Concat([][]byte{head}, content, [][]byte{room}), nil)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	object = aead.Seal(object[:len(head)], nonce, object[len(head):][:size], []byte(name))
	label := fmt.Sprintf("%x", sha256.Sum256(object))
	for _, pair := range to.pairs {
		object = codec.AppendBytes(object, seal(pair, label, key))
	}
	return object
}

// unwrap returns a manifest's sealed content, and its key if it brings that for this node. Anybody may have written it.
func (k *keys) unwrap(object []byte) (sealed, key []byte, writer identity.PublicKey) {
	r := codec.NewReader(object)
	writer, sealed = readWriter(&r), r.Bytes()
	pair, label := k.pairWith(writer), fmt.Sprintf("%x", sha256.Sum256(object[:len(object)-r.Len()]))
	for key == nil && r.Len() > 0 {
		key, _ = unseal(pair, label, r.Bytes()) // All but one are for other nodes.
	}
	return sealed, key, writer
}

// readWriter reads what comes before the length of a manifest's sealed content.
func readWriter(r *codec.Reader) identity.PublicKey {
	r.Expect(wrappedLine)
	return r.Hash()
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
