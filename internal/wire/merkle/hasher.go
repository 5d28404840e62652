package merkle

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
)

const leafPrefix, nodePrefix = 0, 1

// From longLeafBytes on, copying a leaf to pad it costs more than that saves.
const longLeafBytes = 1 << 10

// hasher is SHA-256 for many short inputs. Write and Sum copy such an input and the state, and take its blocks one
// at a time. So the hasher pads it and writes it whole, after which the library's marshalled state holds the digest.
type hasher struct {
	digest       marshalledHash
	input, state []byte
}

type marshalledHash interface {
	hash.Hash
	encoding.BinaryAppender
}

func (h *hasher) leaf(salt Salt, position uint64, leaf []byte) Hash {
	h.input = append(h.input[:0], leafPrefix)
	if salt != nil {
		h.input = salt(h.input, position)
	}
	if len(leaf) >= longLeafBytes {
		h.reset()
		h.digest.Write(h.input)
		h.digest.Write(leaf)
		h.state = h.digest.Sum(h.state[:0])
		return Hash(h.state)
	}
	h.input = append(h.input, leaf...)
	return h.sum()
}

func (h *hasher) node(left, right *Hash) Hash {
	h.input = append(append(append(h.input[:0], nodePrefix), left[:]...), right[:]...)
	return h.sum()
}

var padding = [sha256.BlockSize]byte{0x80}

func (h *hasher) reset() {
	if h.digest == nil {
		h.digest = sha256.New().(marshalledHash)
	}
	h.digest.Reset()
}

func (h *hasher) sum() Hash {
	size := len(h.input)
	h.input = append(h.input, padding[:sha256.BlockSize-(size+8)%sha256.BlockSize]...)
	h.input = binary.BigEndian.AppendUint64(h.input, 8*uint64(size))
	h.reset()
	h.digest.Write(h.input)
	h.state, _ = h.digest.AppendBinary(h.state[:0]) // never fails
	const nameBytes = len("sha\x03")
	return Hash(h.state[nameBytes:])
}
