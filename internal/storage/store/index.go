package store

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// The indexes hold no pointers, so the garbage collector never looks inside them.

// Users choose keys, so the hash is seeded to keep them from choosing collisions.
var hashSeed = maphash.MakeSeed()

// tagOf hashes a key once for all the indexes. No tag is 0, which marks an empty slot.
func tagOf(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) | 1<<31 }

// slotsFor sizes an open-addressed table so that it is at most half full.
func slotsFor(keys int) int { return 1 << bits.Len(uint(2*keys)) }

// layer is the writes of one sealed block. It never changes.
type layer struct {
	writes writes
	keys   int
	slots  []layerSlot
}

type layerSlot struct{ tag, at uint32 }

func newLayer(packed []byte, keys int) *layer {
	return &layer{writes: writes{packed: packed}, keys: keys, slots: make([]layerSlot, slotsFor(keys))}
}

// readLayer indexes writes that came back from the log.
func readLayer(packed []byte) *layer {
	var found []layerSlot
	for at := uint32(0); int(at) < len(packed); {
		key, _, next := writeAt(packed, at)
		found = append(found, layerSlot{tagOf(key), at})
		at = next
	}
	l := newLayer(packed, len(found))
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
			if k, v := l.writes.at(l.slots[i].at); string(k) == string(key) {
				return v, true
			}
		}
	}
	return nil, false
}
