package store

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/wire/kv"
)

// Draft is the kv.Store of the block being made. It ends with Seal or Abandon.
type Draft struct {
	store  *Store
	parent *Snapshot
	work   *workspace
}

// workspace is a draft's hash table. It is reused, so a block allocates only its sealed form.
type workspace struct {
	slots   []draftSlot
	entries []entry
	keys    []byte
	wished  wishes
	digest  digester
}

type draftSlot struct{ tag, entry uint32 }

type entry struct {
	value         []byte
	tag           uint32
	keyAt, keyLen uint32
	// written is false for an entry that only remembers a read.
	written bool
	// fresh means that the parent is known to lack the key, so deleting it needs no record.
	fresh bool
}

// Begin opens the draft of the block after the tip. One draft is open at a time.
func (s *Store) Begin() *Draft {
	if s.spare == nil {
		panic("store: a draft is already open")
	}
	d := &Draft{store: s, parent: s.Tip(), work: s.spare}
	s.spare = nil
	return d
}

// Height returns the height of the block being made.
func (d *Draft) Height() uint64 { return d.parent.Height() + 1 }

// Get implements kv.Reader. It panics with a kv.Failure if the disk cannot be read.
func (d *Draft) Get(key []byte) []byte {
	tag := tagOf(key)
	slot := d.work.slot(tag, key)
	if slot.tag != 0 {
		return d.work.entries[slot.entry].value
	}
	if value, found := d.parent.fromMemory(tag, key); found {
		return value
	}
	value := d.parent.fromTables(key)
	d.work.insert(slot, key, entry{tag: tag, value: value, fresh: value == nil})
	return value
}

// Set implements kv.Store.
func (d *Draft) Set(key, value []byte) {
	if len(value) == 0 || !fits(key, value) {
		panic("store: an empty value, or a permanent key or value of the wrong size")
	}
	d.write(key, value)
}

func fits(key, value []byte) bool {
	return kindOf(key) != kv.PermanentTag || kv.Permanent(key) && len(value) <= kv.MaxPermanentValueBytes
}

// Delete implements kv.Store.
func (d *Draft) Delete(key []byte) { d.write(key, nil) }

func (d *Draft) write(key, value []byte) {
	tag := tagOf(key)
	slot := d.work.slot(tag, key)
	if slot.tag == 0 {
		d.work.insert(slot, key, entry{tag: tag, value: value, written: true})
		return
	}
	e := &d.work.entries[slot.entry]
	e.value, e.written = value, true
}

// Seal makes the draft the newest unfinalized block.
func (d *Draft) Seal() {
	w := d.work
	keys, size, packedSize := 0, 0, 0
	for i := range w.entries {
		if e := &w.entries[i]; e.changes() {
			keys++
			n := writeSize(int(e.keyLen), len(e.value))
			if size += n; len(e.value) < uncopiedBytes {
				packedSize += n
			}
		}
	}
	if uint64(size) > maxWritesBytes {
		panic(kv.Failure{Err: fmt.Errorf("block %d writes %d bytes, and the limit is 4 GiB", d.Height(), size)})
	}
	l := newLayer(make([]byte, 0, packedSize), keys)
	group := make([]layerSlot, 0, groupKeys)
	for i := range w.entries {
		switch e := &w.entries[i]; {
		case !e.changes():
		case len(e.value) < uncopiedBytes:
			group = append(group, layerSlot{e.tag, uint32(len(l.writes.packed))})
			l.writes.packed = appendWrite(l.writes.packed, w.key(e), e.value)
		default:
			group = append(group, layerSlot{e.tag, uint32(packedSize + len(l.writes.large))})
			l.writes.large = append(l.writes.large, newLargeWrite(w.key(e), e.value))
		}
		if len(group) == groupKeys {
			l.insert(group)
			group = group[:0]
		}
	}
	l.insert(group)
	s := d.store
	s.mu.Lock()
	s.pending = append(slices.Clip(s.pending), l)
	s.mu.Unlock()
	d.Abandon()
}

// Abandon forgets the draft. After Seal it does nothing, so it may be deferred.
func (d *Draft) Abandon() {
	if d.work == nil {
		return
	}
	d.parent.Release()
	d.store.spare = d.work.emptied()
	d.work = nil
}

func (e *entry) changes() bool { return e.written && (e.value != nil || !e.fresh) }

const minWorkspaceKeys = 255

func newWorkspace(keys int) *workspace {
	return &workspace{slots: make([]draftSlot, slotsFor(max(keys, minWorkspaceKeys)))}
}

// emptied returns a workspace for the next block. One that a burst left far too large is let go.
func (w *workspace) emptied() *workspace {
	if len(w.slots) > 16*slotsFor(max(len(w.entries), minWorkspaceKeys)) {
		return newWorkspace(len(w.entries))
	}
	clear(w.slots)
	clear(w.entries)
	w.entries, w.keys = w.entries[:0], w.keys[:0]
	return w
}

func (w *workspace) key(e *entry) []byte { return w.keys[e.keyAt : e.keyAt+e.keyLen] }

// slot returns the key's slot, or the empty one that it would take.
func (w *workspace) slot(tag uint32, key []byte) *draftSlot {
	mask := uint32(len(w.slots) - 1)
	for i := tag & mask; ; i = (i + 1) & mask {
		slot := &w.slots[i]
		if slot.tag == 0 || slot.tag == tag && string(w.key(&w.entries[slot.entry])) == string(key) {
			return slot
		}
	}
}

func (w *workspace) hasTag(tag uint32) bool {
	mask := uint32(len(w.slots) - 1)
	i := tag & mask
	for w.slots[i].tag != 0 && w.slots[i].tag != tag {
		i = (i + 1) & mask
	}
	return w.slots[i].tag != 0
}

func (w *workspace) insert(slot *draftSlot, key []byte, e entry) {
	e.keyAt, e.keyLen = uint32(len(w.keys)), uint32(len(key))
	*slot = draftSlot{e.tag, uint32(len(w.entries))}
	w.keys = append(w.keys, key...)
	w.entries = append(w.entries, e)
	if 2*len(w.entries) < len(w.slots) {
		return
	}
	w.slots = make([]draftSlot, 2*len(w.slots))
	for i := range w.entries {
		e := &w.entries[i]
		*w.slot(e.tag, w.key(e)) = draftSlot{e.tag, uint32(i)}
	}
}
