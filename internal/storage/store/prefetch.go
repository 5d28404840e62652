package store

import (
	"bytes"
	"iter"
	"slices"

	"tidewater.example/ferry/internal/storage/store/keyfile"
	"tidewater.example/ferry/internal/wire/kv"
)

// wishes is the memory that Prefetch reuses.
type wishes struct {
	tags []uint32
	// cold are the entries that memory had no answer for.
	cold []uint32
	// permanent are the group of cold keys that the index of such keys is asked for.
	permanent []keyfile.Key
}

// Prefetch implements kv.Prefetcher. It panics with a kv.Failure if the disk cannot be read.
func (d *Draft) Prefetch(keys iter.Seq[[]byte]) {
	w := d.work
	first := len(w.entries)
	for key := range keys {
		w.find(key)
	}
	w.wished.cold = w.wished.cold[:0]
	for ; first < len(w.entries); first += groupKeys {
		d.readMemory(first, min(first+groupKeys, len(w.entries)))
	}
	if len(w.wished.cold) > 0 {
		d.readTables(w.wished.cold)
	}
}

// readMemory fills in a group of new entries, or notes that they are cold.
func (d *Draft) readMemory(first, end int) {
	w, wished, memory := d.work, &d.work.wished, d.parent.epoch.memory
	wished.tags = wished.tags[:0]
	for at := first; at < end; at++ {
		wished.tags = append(wished.tags, w.entries[at].tag)
	}
	for _, l := range d.parent.pending {
		l.warm(wished.tags)
	}
	memory.mu.RLock()
	defer memory.mu.RUnlock()
	memory.warm(wished.tags)
	for at := first; at < end; at++ {
		e := &w.entries[at]
		value, found := d.parent.fromMemory(e.tag, w.key(e))
		if !found && memorable(w.key(e)) {
			value, found = d.parent.epoch.tables.memo.get(e.tag, w.key(e))
		}
		e.value = value
		if !found {
			wished.cold = append(wished.cold, uint32(at))
		}
	}
}

// readTables fills in the cold entries. In key order, a reader opens each table once and not for each key.
func (d *Draft) readTables(cold []uint32) {
	w, tables := d.work, d.parent.epoch.tables
	err := tables.read(func(c *cursor) {
		cold = slices.DeleteFunc(cold, func(at uint32) bool { return c.inGap(w.key(&w.entries[at])) })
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
		for i, at := range cold {
			if i < permanent && i%groupKeys == 0 {
				w.warmPermanent(tables.keys, cold[i:min(permanent, i+groupKeys)])
			}
			e := &w.entries[at]
			e.value = c.get(w.key(e))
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
