package store

import (
	"slices"

	"tidewater.example/ferry/internal/wire/kv"
)

// Draft is the kv.Store of the block being made. It ends with Seal or Abandon.
type Draft struct {
	store  *Store
	parent *Snapshot
	work   *workspace
	// packed is the sealed form of the writes so far, or nil.
	packed *layer
}

// Begin opens the draft of the block after the tip. One draft is open at a time.
func (s *Store) Begin() *Draft {
	if s.spare == nil {
		panic("store: a draft is already open")
	}
	d := &Draft{store: s, parent: s.Tip(), work: s.spare}
	s.spare = nil
	d.work.begin()
	return d
}

// Height returns the height of the block being made.
func (d *Draft) Height() uint64 { return d.parent.Height() + 1 }

// Get implements kv.Reader. It panics with a kv.Failure if the disk cannot be read.
func (d *Draft) Get(key []byte) []byte {
	e, known := d.work.entry(key)
	if !known {
		e.value = d.parent.get(e.tag, key)
	}
	return e.value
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

// EndsGroups implements kv.Grouper. The members go at the checkpoint that has the deletion of their head.
func (*Draft) EndsGroups() {}

func (d *Draft) write(key, value []byte) {
	d.packed = nil
	d.work.write(key, value)
}

func (d *Draft) pack() *layer {
	if d.packed == nil {
		d.packed = d.work.pack()
	}
	return d.packed
}

// Seal makes the draft the newest unfinalized block.
func (d *Draft) Seal() {
	l, s := d.pack(), d.store
	l.slots = d.work.slots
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
	d.work, d.packed = nil, nil
}
