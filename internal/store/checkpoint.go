package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
)

// drawTarget picks the active generation's weight at random, so that ledgers which share a machine
// and a load do not all checkpoint at once.
func (s *Store) drawTarget() {
	usual := s.options.GenerationBytes
	s.rotateAt = usual*2/3 + rand.IntN(usual*2/3+1)
}

// rotateIfDue closes a full generation and checkpoints it in the background.
func (s *Store) rotateIfDue() error {
	full, usual := s.epoch.active, s.options.GenerationBytes
	if full.weight < s.rotateAt || len(full.blocks) < minGenerationBlocks && full.weight < heavyGenerationFactor*usual {
		return nil
	}
	select {
	case <-s.checkpointing:
	default:
		if full.weight < stallGenerationFactor*usual {
			return nil
		}
		<-s.checkpointing
	}
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.log.start(full.height() + 1); err != nil {
		return err
	}
	if err := s.beginEpoch(full.successor(), full); err != nil {
		return err
	}
	s.drawTarget()
	done := make(chan struct{})
	s.checkpointing = done
	go func() {
		defer close(done)
		if err := s.checkpoint(full); err != nil {
			_ = s.fail(fmt.Errorf("checkpoint at block %d: %w", full.height(), err))
		}
	}()
	return nil
}

// beginEpoch needs everything before previous to be in the tables.
func (s *Store) beginEpoch(active, previous *generation) error {
	pinned, err := s.tables.pin()
	if err != nil {
		return err
	}
	next := &epoch{active: active, previous: previous, tables: pinned}
	s.mu.Lock()
	ended := s.epoch
	s.epoch = next.hold()
	s.mu.Unlock()
	if ended != nil {
		ended.release()
	}
	return nil
}

func (s *Store) checkpoint(g *generation) error {
	if err := s.tables.ingest(g.height(), g.sorted()); err != nil {
		return err
	}
	attested, err := s.history.sync()
	if err != nil {
		return err
	}
	return s.log.trim(min(g.height(), attested))
}

// sortable is a write with eight bytes of its key beside it, so that sorting seldom leaves the array.
type sortable struct {
	word      uint64
	block, at uint32
}

// sorted yields the last write to each key of a finished generation, in key order.
func (g *generation) sorted() iter.Seq2[[]byte, []byte] {
	writes := make([]sortable, 0, g.keys)
	for _, v := range g.slots {
		if v.tag != 0 {
			writes = append(writes, sortable{block: v.block, at: v.at})
		}
	}
	g.sortFrom(writes, 0)
	return func(yield func(key, value []byte) bool) {
		for _, w := range writes {
			if key, value, _ := writeAt(g.blocks[w.block], w.at); !yield(key, value) {
				return
			}
		}
	}
}

// sortFrom orders writes whose keys agree in their first depth bytes, eight more bytes at a time.
// Keys share long prefixes, and a plain comparison would fetch both keys from the blocks each time.
func (g *generation) sortFrom(writes []sortable, depth int) {
	const fewWrites, maxDepth = 6, 256
	key := func(w sortable) []byte {
		key, _, _ := writeAt(g.blocks[w.block], w.at)
		return key
	}
	if len(writes) <= fewWrites || depth == maxDepth {
		slices.SortFunc(writes, func(a, b sortable) int { return bytes.Compare(key(a), key(b)) })
		return
	}
	for i, w := range writes {
		var word [8]byte
		if k := key(w); len(k) > depth {
			copy(word[:], k[depth:])
		}
		writes[i].word = binary.BigEndian.Uint64(word[:])
	}
	slices.SortFunc(writes, func(a, b sortable) int { return cmp.Compare(a.word, b.word) })
	for len(writes) > 0 {
		n := 1
		for n < len(writes) && writes[n].word == writes[0].word {
			n++
		}
		if n > 1 {
			g.sortFrom(writes[:n], depth+8)
		}
		writes = writes[n:]
	}
}
