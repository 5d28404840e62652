package store

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"tidewater.example/ferry/internal/wire/codec"
)

// writes are those of one block. In the log they are one byte string: for each key, the lengths of
// the key and value as uvarints, then both. An empty value is a deletion. Memory has the same string,
// less the writes of large values, which are not copied. Offsets past its end stand for those.
type writes struct {
	packed []byte
	large  []largeWrite
}

type largeWrite struct {
	// head is the write's encoding up to its value.
	head, key, value []byte
}

func newLargeWrite(key, value []byte) largeWrite {
	head := appendHead(nil, key, len(value))
	return largeWrite{head, head[len(head)-len(key):], value}
}

func (w *writes) at(offset uint32) (key, value []byte) {
	if i := int(offset) - len(w.packed); i >= 0 {
		return w.large[i].key, w.large[i].value
	}
	key, value, _ = writeAt(w.packed, offset)
	return key, value
}

// parts returns the log's string, in pieces.
func (w *writes) parts() [][]byte {
	parts := append(make([][]byte, 0, 1+2*len(w.large)), w.packed)
	for _, write := range w.large {
		parts = append(parts, write.head, write.value)
	}
	return parts
}

func appendHead(packed, key []byte, valueLen int) []byte {
	packed = binary.AppendUvarint(packed, uint64(len(key)))
	return append(binary.AppendUvarint(packed, uint64(valueLen)), key...)
}

func appendWrite(packed, key, value []byte) []byte {
	return append(appendHead(packed, key, len(value)), value...)
}

func writeSize(keyLen, valueLen int) int {
	return (bits.Len(uint(keyLen)|1)+6)/7 + (bits.Len(uint(valueLen)|1)+6)/7 + keyLen + valueLen
}

// writeAt decodes the write at an offset and returns the offset of the next. The value of a deletion is nil.
func writeAt(packed []byte, at uint32) (key, value []byte, next uint32) {
	keyLen, n := binary.Uvarint(packed[at:])
	at += uint32(n)
	valueLen, n := binary.Uvarint(packed[at:])
	at += uint32(n)
	split := at + uint32(keyLen)
	next = split + uint32(valueLen)
	if valueLen > 0 {
		value = packed[split:next:next]
	}
	return packed[at:split:split], value, next
}

// cutWrite is writeAt for bytes that may be malformed.
func cutWrite(packed []byte) (key, value, rest []byte, ok bool) {
	r := codec.NewReader(packed)
	keyLen, valueLen := r.Uint(), r.Uint()
	key = r.Take(keyLen)
	if valueLen > 0 {
		value = r.Take(valueLen)
	}
	rest = r.Rest()
	return key, value, rest, r.Done() == nil
}

// all yields each write. The value of a deletion is nil.
func (w *writes) all() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for at := uint32(0); int(at) < len(w.packed); {
			key, value, next := writeAt(w.packed, at)
			at = next
			if !yield(key, value) {
				return
			}
		}
		for _, write := range w.large {
			if !yield(write.key, write.value) {
				return
			}
		}
	}
}
