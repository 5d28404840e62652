package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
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
		return nil, fmt.Errorf("export block %d: %w: the store has %d to %d", height, ErrNoState, s.epoch.earliest, s.height)
	}
	s.exports.Add(1)
	e := &Export{store: s, snapshot: &Snapshot{epoch: s.epoch.hold(), committed: height}}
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
	for _, g := range [...]*generation{e.snapshot.epoch.active, e.snapshot.epoch.previous} {
		g.mu.RLock()
		blocks := g.blocks[:min(uint64(len(g.blocks)), e.Height()-g.base)]
		g.mu.RUnlock()
		for _, block := range slices.Backward(blocks) {
			for key, value := range block.all() {
				recent = append(recent, write{key, value})
			}
		}
	}
	slices.SortStableFunc(recent, func(a, b write) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(recent, func(a, b write) bool { return bytes.Equal(a.key, b.key) })
}

// Chunk returns the keys from one on, with their values, until they fill size bytes. It also returns
// where the next chunk starts, or nil after the last.
func (e *Export) Chunk(from []byte, size int) (chunk, next []byte, err error) {
	recent := e.recent()
	at, _ := slices.BinarySearchFunc(recent, from, func(w write, key []byte) int { return bytes.Compare(w.key, key) })
	recent = recent[at:]
	old, err := e.snapshot.epoch.tables.scan()
	if err != nil {
		return nil, nil, err
	}
	chunk = make([]byte, 0, size+size/16)
	for more := old.SeekGE(append([]byte{statePrefix}, from...)); more || len(recent) > 0; {
		// The lower key goes first, and of two that are equal the recent one counts.
		order := -1
		if len(recent) == 0 {
			order = 1
		} else if more {
			order = bytes.Compare(recent[0].key, old.Key()[1:])
		}
		var w write
		if order > 0 {
			w = write{old.Key()[1:], old.Value()}
		} else {
			w, recent = recent[0], recent[1:]
		}
		if w.value != nil {
			if len(chunk) >= size {
				next = slices.Clone(w.key)
				break
			}
			chunk = appendWrite(chunk, w.key, w.value)
		}
		if order >= 0 {
			more = old.Next()
		}
	}
	return chunk, next, classify(old.Close())
}

// scan returns an iterator for the caller to close.
func (p *pinnedTables) scan() (*pebble.Iterator, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.origin.Clone(pebble.CloneOptions{})
}
