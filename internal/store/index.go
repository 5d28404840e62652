package store

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
)

// A block's writes are one byte string, the same in memory and in the log: for each key, the
// lengths of the key and value as uvarints, then both. An empty value is a deletion. The indexes
// over such strings hold no pointers, so the garbage collector never looks inside the cache.

func appendWrite(writes, key, value []byte) []byte {
	writes = binary.AppendUvarint(writes, uint64(len(key)))
	writes = binary.AppendUvarint(writes, uint64(len(value)))
	return append(append(writes, key...), value...)
}

func writeSize(keyLen, valueLen int) int {
	return (bits.Len(uint(keyLen)|1)+6)/7 + (bits.Len(uint(valueLen)|1)+6)/7 + keyLen + valueLen
}

// writeAt decodes the write at an offset and returns the offset of the next. The value of a deletion is nil.
func writeAt(writes []byte, at uint32) (key, value []byte, next uint32) {
	keyLen, n := binary.Uvarint(writes[at:])
	at += uint32(n)
	valueLen, n := binary.Uvarint(writes[at:])
	at += uint32(n)
	split := at + uint32(keyLen)
	next = split + uint32(valueLen)
	if valueLen > 0 {
		value = writes[split:next:next]
	}
	return writes[at:split:split], value, next
}

// Users choose keys, so the hash is seeded to keep them from choosing collisions.
var hashSeed = maphash.MakeSeed()

// tagOf hashes a key once for all the indexes. No tag is 0, which marks an empty slot.
func tagOf(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) | 1<<31 }

// slotsFor sizes an open-addressed table so that it is at most half full.
func slotsFor(keys int) int { return 1 << bits.Len(uint(2*keys)) }

// layer is the writes of one sealed block. It never changes.
type layer struct {
	writes []byte
	keys   int
	slots  []layerSlot
}

type layerSlot struct{ tag, at uint32 }

func newLayer(writes []byte, keys int) *layer {
	return &layer{writes: writes, keys: keys, slots: make([]layerSlot, slotsFor(keys))}
}

// readLayer indexes writes that came back from the log.
func readLayer(writes []byte) *layer {
	var found []layerSlot
	for at := uint32(0); int(at) < len(writes); {
		key, _, next := writeAt(writes, at)
		found = append(found, layerSlot{tagOf(key), at})
		at = next
	}
	l := newLayer(writes, len(found))
	for group := range slices.Chunk(found, groupKeys) {
		l.insert(group)
	}
	return l
}

func (l *layer) insert(group []layerSlot) {
	l.warmSlots(group)
	mask := uint32(len(l.slots) - 1)
	for _, slot := range group {
		i := slot.tag & mask
		for l.slots[i].tag != 0 {
			i = (i + 1) & mask
		}
		l.slots[i] = slot
	}
}

func (l *layer) get(tag uint32, key []byte) (value []byte, found bool) {
	mask := uint32(len(l.slots) - 1)
	for i := tag & mask; l.slots[i].tag != 0; i = (i + 1) & mask {
		if l.slots[i].tag == tag {
			if k, v, _ := writeAt(l.writes, l.slots[i].at); string(k) == string(key) {
				return v, true
			}
		}
	}
	return nil, false
}
