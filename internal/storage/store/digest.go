package store

import (
	"crypto/sha256"
)

// digestPrefix separates the digest from every other hash in Ferry.
const digestPrefix = "ferry/writes/v2\x00"

// digestBufferBytes is how many bytes of small writes are hashed together.
const digestBufferBytes = 16 << 10

// digester is the memory that Digest reuses.
type digester struct {
	keys    keyList
	entries []*entry
	buffer  []byte
}

// Digest hashes the last write to each key, in key order, less the deletions of keys that the block before
// did not have. It does not depend on the order of writes, on reads or on what is cached. It costs nothing
// unless called, and panics with a kv.Failure if the disk cannot be read.
func (d *Draft) Digest() [sha256.Size]byte {
	w, g := d.work, &d.work.digest
	for i := range w.entries {
		e := &w.entries[i]
		if e.changes() && (e.value != nil || d.parent.Get(w.key(e)) != nil) {
			g.keys.add(w.key(e))
			g.entries = append(g.entries, e)
		}
	}
	hash := sha256.New()
	g.buffer = append(g.buffer[:0], digestPrefix...)
	for _, i := range g.keys.order() {
		value := g.entries[i].value
		g.buffer = appendHead(g.buffer, g.keys.key(int(i)), len(value))
		if len(g.buffer)+len(value) <= digestBufferBytes {
			g.buffer = append(g.buffer, value...)
			continue
		}
		hash.Write(g.buffer)
		hash.Write(value)
		g.buffer = g.buffer[:0]
	}
	hash.Write(g.buffer)
	g.keys.reset()
	clear(g.entries)
	g.entries = g.entries[:0]
	return [sha256.Size]byte(hash.Sum(nil))
}
