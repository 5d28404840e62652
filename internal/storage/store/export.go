package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"tidewater.example/ferry/internal/storage/store/keyfile"
	"tidewater.example/ferry/internal/wire/kv"
)

// ErrNoState means that the state of that height is gone, or is yet to come.
var ErrNoState = errors.New("no state at that height")

// Export is the whole state after one block, in key order. Every store with that state gives the same
// chunks. It is safe for concurrent use, and must be released once.
type Export struct {
	store    *Store
	snapshot *Snapshot
	// recent is the last write to each key that is in memory, sorted.
	recent func() []write
}

type write struct{ key, value []byte }

// Export pins the state after a recent committed block. The store keeps more of its log meanwhile.
func (s *Store) Export(height uint64) (*Export, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if height < s.epoch.earliest || height > s.height {
		return nil, fmt.Errorf("export block %d: %w: the store has %d to %d", height, ErrNoState,
			s.epoch.earliest, s.height)
	}
	s.exports.Add(1)
	e := &Export{store: s, snapshot: s.epoch.snapshot(height, nil)}
	e.recent = sync.OnceValue(e.sortRecent)
	return e, nil
}

// Height returns the height of the block.
func (e *Export) Height() uint64 { return e.snapshot.committed }

// Release lets go of the memory and files that the export holds.
func (e *Export) Release() {
	e.snapshot.Release()
	e.store.exports.Add(-1)
}

func (e *Export) sortRecent() []write {
	var recent []write
	seen := map[string]bool{}
	blocks := e.snapshot.blocks[:e.Height()-e.snapshot.epoch.memory.base]
	for _, block := range slices.Backward(blocks) {
		for key, value := range block.all() {
			if !seen[string(key)] {
				seen[string(key)], recent = true, append(recent, write{key, value})
			}
		}
	}
	slices.SortFunc(recent, func(a, b write) int { return bytes.Compare(a.key, b.key) })
	return recent
}

// Chunk returns keys with their values until they fill size bytes, and where the next chunk starts, or nil after the
// last. from is nil for the first.
func (e *Export) Chunk(from []byte, size int) (chunk, next []byte, err error) {
	chunk = make([]byte, 0, size+size/16)
	var ended endedGroup
	for key, value := range overlay(e.recentFrom(from), e.snapshot.epoch.tables.scan(from, &err)) {
		if ended.takes(key, value) || value == nil {
			continue
		}
		if len(chunk) >= size {
			next = slices.Clone(key)
			break
		}
		chunk = appendWrite(chunk, key, value)
	}
	return chunk, next, classify(err)
}

// Keys lists the keys of the last block's state that have a prefix.
func (s *Store) Keys(prefix []byte) (keys [][]byte, err error) {
	e, err := s.Export(s.Height())
	if err != nil {
		return nil, err
	}
	defer e.Release()
	for key, value := range overlay(e.recentFrom(prefix), e.snapshot.epoch.tables.scan(prefix, &err)) {
		if !bytes.HasPrefix(key, prefix) {
			break
		}
		if value != nil {
			keys = append(keys, slices.Clone(key))
		}
	}
	return keys, classify(err)
}

func (e *Export) recentFrom(from []byte) []write {
	recent := e.recent()
	at, _ := slices.BinarySearchFunc(recent, from, func(w write, key []byte) int { return bytes.Compare(w.key, key) })
	return recent[at:]
}

// overlay merges two sorted runs of writes. Of two with the same key, the recent one counts.
func overlay(recent []write, old iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range old {
			for ; len(recent) > 0 && bytes.Compare(recent[0].key, key) <= 0; recent = recent[1:] {
				if w := recent[0]; bytes.Equal(w.key, key) {
					value = w.value
				} else if !yield(w.key, w.value) {
					return
				}
			}
			if !yield(key, value) {
				return
			}
		}
		for _, w := range recent {
			if !yield(w.key, w.value) {
				return
			}
		}
	}
}

// scan yields the keys from one on, in order, and sets failure if a read fails.
func (p *pinnedTables) scan(from []byte, failure *error) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		*failure = p.read(func(c *cursor) {
			it := c.iterator
			more := it.SeekGE(append([]byte{statePrefix}, from...))
			for ; more && kindOf(it.Key()[1:]) < kv.PermanentTag; more = it.Next() {
				if !yield(it.Key()[1:], it.Value()) {
					c.err = it.Error()
					return
				}
			}
			if kindOf(from) > kv.PermanentTag || p.keys.each(from, yield, &c.err) {
				for more && yield(it.Key()[1:], it.Value()) {
					more = it.Next()
				}
			}
			c.err = errors.Join(c.err, it.Error())
		})
	}
}

// each yields the permanent keys from one on, and reports whether it got to their end.
func (p pinnedKeys) each(from []byte, yield func(key, value []byte) bool, failure *error) bool {
	var first keyfile.Key
	if kindOf(from) == kv.PermanentTag {
		copy(first[:], from[1:])
	}
	key := []byte{kv.PermanentTag}
	for hash, value := range keyfile.Scan(p.plain(), first, failure) {
		key = append(key[:1], hash[:]...)
		if !yield(key, value) {
			return false
		}
	}
	return *failure == nil
}
