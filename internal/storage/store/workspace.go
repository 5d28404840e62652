package store

import (
	"errors"

	"tidewater.example/ferry/internal/wire/kv"
)

// workspace is a draft's hash table, with an entry for each key that was read or written. The sealed block takes
// over its slots, and the rest is reused.
type workspace struct {
	slots   []entrySlot
	entries []entry
	keys    []byte
	// written has the entries that were written, in the order of their first writes.
	written []uint32
	// expected is how many entries the next block is likely to have.
	expected int
	wished   wishes
}

type entrySlot struct{ tag, entry uint32 }

type entry struct {
	value         []byte
	tag           uint32
	keyAt, keyLen uint32
	written       bool
}

const minWorkspaceKeys = 63

// begin makes the slots only now, because clearing them brings them into the processor's cache.
func (w *workspace) begin() {
	w.slots = newSlots[entrySlot](slotsFor(max(w.expected, minWorkspaceKeys)))
}

// emptied returns a workspace for the next block. One that a burst left far too large is let go.
func (w *workspace) emptied() *workspace {
	// A draft that was given up early, or one small block among large ones, says little about the next.
	w.expected = max(len(w.entries), w.expected/2)
	if cap(w.entries) > 16*max(w.expected, minWorkspaceKeys) {
		return &workspace{expected: w.expected}
	}
	clear(w.entries)
	w.slots, w.entries, w.keys, w.written = nil, w.entries[:0], w.keys[:0], w.written[:0]
	return w
}

func (w *workspace) key(e *entry) []byte { return w.keys[e.keyAt : e.keyAt+e.keyLen] }

// entry returns the key's entry, which is valid until the next is added. One that was not known has no value yet.
func (w *workspace) entry(key []byte) (e *entry, known bool) {
	at, known := w.find(key)
	return &w.entries[at], known
}

func (w *workspace) find(key []byte) (at uint32, known bool) {
	tag, mask := tagOf(key), uint32(len(w.slots)-1)
	i := tag & mask
	for ; w.slots[i].tag != 0; i = (i + 1) & mask {
		if slot := w.slots[i]; slot.tag == tag && string(w.key(&w.entries[slot.entry])) == string(key) {
			return slot.entry, true
		}
	}
	at = uint32(len(w.entries))
	w.slots[i] = entrySlot{tag, at}
	w.entries = append(w.entries, entry{tag: tag, keyAt: uint32(len(w.keys)), keyLen: uint32(len(key))})
	w.keys = append(w.keys, key...)
	if 2*len(w.entries) >= len(w.slots) {
		w.grow()
	}
	return at, false
}

func (w *workspace) grow() {
	slots := newSlots[entrySlot](2 * len(w.slots))
	mask := uint32(len(slots) - 1)
	for _, slot := range w.slots {
		if slot.tag == 0 {
			continue
		}
		i := slot.tag & mask
		for slots[i].tag != 0 {
			i = (i + 1) & mask
		}
		slots[i] = slot
	}
	w.slots = slots
}

func (w *workspace) write(key, value []byte) {
	at, _ := w.find(key)
	e := &w.entries[at]
	if !e.written {
		w.written = append(w.written, at)
	}
	e.value, e.written = value, true
}

// pack returns the last write to each key as a layer, which lacks only its slots.
func (w *workspace) pack() *layer {
	size, packedSize := 0, 0
	for _, at := range w.written {
		e := &w.entries[at]
		n := writeSize(int(e.keyLen), len(e.value))
		if size += n; len(e.value) < largeValueBytes {
			packedSize += n
		}
	}
	if uint64(size) > maxWritesBytes {
		panic(kv.Failure{Err: errors.New("the block writes more than the limit of 4 GiB")})
	}
	l := &layer{keys: len(w.written), places: make([]place, len(w.entries))}
	packed := make([]byte, 0, packedSize)
	for _, at := range w.written {
		e := &w.entries[at]
		if len(e.value) < largeValueBytes {
			l.places[at] = place{e.tag, uint32(len(packed))}
			packed = appendWrite(packed, w.key(e), e.value)
		} else {
			l.places[at] = place{e.tag, uint32(packedSize + len(l.writes.large))}
			l.writes.large = append(l.writes.large, newLargeWrite(w.key(e), e.value))
		}
	}
	l.writes.packed = packed
	return l
}
