package store

import (
	"hash/maphash"
	"math/bits"
)

// The indexes hold no pointers, so the garbage collector never looks inside them.

// Users choose keys, so the hash is seeded to keep them from choosing collisions.
var hashSeed = maphash.MakeSeed()

// tagOf hashes a key once for all the indexes. No tag is 0, which marks an empty slot.
func tagOf(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) | 1<<31 }

// slotsFor sizes an open-addressed table so that it is at most half full.
func slotsFor(keys int) int { return 1 << bits.Len(uint(2*keys)) }

// newSlots writes to the table's memory at once. A new page that is read first is faulted in twice.
func newSlots[Slot any](n int) []Slot {
	slots := make([]Slot, n)
	clear(slots)
	return slots
}

// layer is the writes of one sealed block. It never changes.
type layer struct {
	writes writes
	keys   int
	// slots are those of the block's workspace, and places has what became of each of its entries.
	slots  []entrySlot
	places []place
}

// place is where a key's write is. Its tag is 0 if the key was only read.
type place struct{ tag, at uint32 }

// readLayer takes writes that came back from the log. It has no slots, so it can only be added to a generation.
func readLayer(packed []byte) *layer {
	var places []place
	for at := uint32(0); int(at) < len(packed); {
		key, _, next := writeAt(packed, at)
		places = append(places, place{tagOf(key), at})
		at = next
	}
	return &layer{writes: writes{packed: packed}, keys: len(places), places: places}
}

func (l *layer) get(tag uint32, key []byte) (value []byte, found bool) {
	mask := uint32(len(l.slots) - 1)
	for i := tag & mask; l.slots[i] != 0; i = (i + 1) & mask {
		if p := l.placeOf(l.slots[i], tag); p.tag == tag {
			if k, v := l.writes.at(p.at); string(k) == string(key) {
				return v, true
			}
		}
	}
	return nil, false
}

// placeOf returns no place unless the slot fits the tag. Keys that were first read after packing have none either.
func (l *layer) placeOf(slot entrySlot, tag uint32) place {
	mask := uint32(len(l.slots) - 1)
	if (slot^tag)&^mask != 0 || int(slot&mask) >= len(l.places) {
		return place{}
	}
	return l.places[slot&mask]
}
