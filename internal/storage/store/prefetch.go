package store

import (
	"bytes"
	"iter"
	"slices"

	"tidewater.example/ferry/internal/storage/store/keyfile"
	"tidewater.example/ferry/internal/wire/kv"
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
	// permanent are the group of cold keys that the index of such keys is asked for.
	permanent []keyfile.Key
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
	tables := d.parent.epoch.tables
	// Permanent keys gain nothing from order, so they go first and as they come.
	permanent := 0
	for i, at := range cold {
		if kv.Permanent(w.key(&w.entries[at])) {
			cold[i], cold[permanent], permanent = cold[permanent], at, permanent+1
		}
	}
	slices.SortFunc(cold[permanent:], func(a, b uint32) int {
		return bytes.Compare(w.key(&w.entries[a]), w.key(&w.entries[b]))
	})
	err := tables.read(func(c *cursor) {
		for i, at := range cold {
			if i < permanent && i%groupKeys == 0 {
				w.warmPermanent(tables.keys, cold[i:min(permanent, i+groupKeys)])
			}
			e := &w.entries[at]
			e.value = c.get(w.key(e))
			e.fresh = e.value == nil
		}
	})
	if err != nil {
		panic(kv.Failure{Err: err})
	}
}

func (w *workspace) warmPermanent(files pinnedKeys, entries []uint32) {
	keys := w.wished.permanent[:0]
	for _, at := range entries {
		keys = append(keys, keyfile.Key(w.key(&w.entries[at])[1:]))
	}
	for _, file := range files {
		file.Warm(keys)
	}
	w.wished.permanent = keys
}
