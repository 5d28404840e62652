package store

import (
	"bytes"
	"iter"
	"slices"

	"tidewater.example/ferry/internal/kv"
)

// wishes are the keys of one Prefetch.
type wishes struct {
	// The group that has not been looked up yet.
	tags []uint32
	list keyList
	// unread are the tags of the group that the draft has no entry for.
	unread []uint32
	// cold are the entries that memory had no answer for.
	cold []uint32
}

// Prefetch implements kv.Prefetcher. It panics with a kv.Failure if the disk cannot be read.
func (d *Draft) Prefetch(keys iter.Seq[[]byte]) {
	wished := &d.work.wished
	for key := range keys {
		wished.tags = append(wished.tags, tagOf(key))
		if wished.list.add(key); len(wished.tags) == groupKeys {
			d.readMemory()
		}
	}
	d.readMemory()
	d.readTables()
}

// readMemory gives each key of the group an entry.
func (d *Draft) readMemory() {
	w, wished := d.work, &d.work.wished
	w.warm(wished.tags)
	wished.unread = wished.unread[:0]
	for _, tag := range wished.tags {
		if !w.hasTag(tag) {
			wished.unread = append(wished.unread, tag)
		}
	}
	d.parent.warm(wished.unread)
	for i, tag := range wished.tags {
		key := wished.list.key(i)
		if slot := w.slot(tag, key); slot.tag == 0 {
			value, found := d.parent.fromMemory(tag, key)
			if !found {
				wished.cold = append(wished.cold, uint32(len(w.entries)))
			}
			w.insert(slot, key, entry{tag: tag, value: value, fresh: value == nil})
		}
	}
	wished.tags = wished.tags[:0]
	wished.list.reset()
}

// readTables fills in the cold entries. In key order, a reader opens each table once and not for each key.
func (d *Draft) readTables() {
	w, cold := d.work, d.work.wished.cold
	if len(cold) == 0 {
		return
	}
	w.wished.cold = cold[:0]
	slices.SortFunc(cold, func(a, b uint32) int { return bytes.Compare(w.key(&w.entries[a]), w.key(&w.entries[b])) })
	err := d.parent.epoch.tables.read(func(c *cursor) {
		for _, i := range cold {
			e := &w.entries[i]
			e.value = c.get(w.key(e))
			e.fresh = e.value == nil
		}
	})
	if err != nil {
		panic(kv.Failure{Err: err})
	}
}
