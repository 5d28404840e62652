package store

import (
	"encoding/binary"
	"errors"

	"tidewater.example/ferry/internal/wire/kv"
)

// workspace is a draft's hash table, with an entry for each key that was read or written. The sealed block takes
// over its slots, and the rest is reused.
type workspace struct {
	slots   []entrySlot
	entries []entry
	// keys has the long ones.
	keys []byte
	// written has the entries that were written, in the order of their first writes.
	written []uint32
	// expected is how many entries the next block is likely to have.
	expected int
	wished   wishes
}

// An entrySlot has an entry's number in the bits that choose a slot, and the key's tag in the others. It is 0 if empty.
// The smaller the table, the more of it stays in the processor's cache while handlers run.
type entrySlot = uint32

// entry fills one cache line, with its key unless that is long. Then short has the key's bounds in workspace.keys.
type entry struct {
	value   []byte
	tag     uint32
	written bool
	// keyLen is at most longKey.
	keyLen uint8
	short  [longKey - 1]byte
}

const longKey = 35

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

func (w *workspace) key(e *entry) []byte {
	if e.keyLen < longKey {
		return e.short[:e.keyLen]
	}
	return w.keys[binary.LittleEndian.Uint32(e.short[:]):binary.LittleEndian.Uint32(e.short[4:])]
}

// entry returns the key's entry, which is valid until the next is added. One that was not known has no value yet.
func (w *workspace) entry(key []byte) (e *entry, known bool) {
	at, known := w.find(key)
	return &w.entries[at], known
}

func (w *workspace) find(key []byte) (at uint32, known bool) {
	tag, mask := tagOf(key), uint32(len(w.slots)-1)
	i := tag & mask
	for ; w.slots[i] != 0; i = (i + 1) & mask {
		sameTag, at := (w.slots[i]^tag)&^mask == 0, w.slots[i]&mask
		if sameTag && string(w.key(&w.entries[at])) == string(key) {
			return at, true
		}
	}
	at = uint32(len(w.entries))
	w.slots[i] = tag&^mask | at
	w.add(tag, key)
	return at, false
}

func (w *workspace) add(tag uint32, key []byte) {
	w.entries = append(w.entries, entry{tag: tag, keyLen: uint8(min(len(key), longKey))})
	e := &w.entries[len(w.entries)-1]
	if len(key) < longKey {
		copy(e.short[:], key)
	} else {
		binary.LittleEndian.PutUint32(e.short[:], uint32(len(w.keys)))
		w.keys = append(w.keys, key...)
		binary.LittleEndian.PutUint32(e.short[4:], uint32(len(w.keys)))
	}
	if 2*len(w.entries) >= len(w.slots) {
		w.grow()
	}
}

func (w *workspace) grow() {
	slots := newSlots[entrySlot](2 * len(w.slots))
	mask := uint32(len(slots) - 1)
	for at := range w.entries {
		tag := w.entries[at].tag
		i := tag & mask
		for slots[i] != 0 {
			i = (i + 1) & mask
		}
		slots[i] = tag&^mask | uint32(at)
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
		n := writeSize(len(w.key(e)), len(e.value))
		size += n
		if len(e.value) < largeValueBytes {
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
