package history

import (
	"errors"
	"iter"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The notes are what a node knows of its history beside the blocks. Unlike the index, they may be the only copy.
// Each key is one of these and a span's number.
const (
	// pageKind holds a page of the catalog. One that the state has not entered is this node's own opinion.
	pageKind = 'g'
	// opinionKind holds the digest of such an opinion.
	opinionKind = 'o'
	// dueKind has no value. It marks a span that must be tended again.
	dueKind = 'd'
	// keptKind has a height in place of the span. It holds what Keep returns.
	keptKind = 'k'
	// coveredKind has one key, which holds the height up to which the node answers whether it has the blocks or not.
	coveredKind = 'c'
	// progressKind has one key, which holds a progress. Earlier releases kept its places under oldProgressKind.
	progressKind, oldProgressKind = 'p', 'w'
	// pinKind holds the manifest of a span that was archived before rules 5.
	pinKind = 'a'
)

// openNotes sets damaged notes aside, and the siblings and the archive then stand in for them.
func openNotes(config Config, logger *slog.Logger) (table, error) {
	setAside := func(disk vfs.FS, dir string) error {
		return disk.Rename(dir, dir+".damaged-"+time.Now().UTC().Format("20060102T150405.000"))
	}
	return openTable(config, config.NotesDir, logger, setAside, func(t table) error {
		_, errPins := t.count(pinKind)
		_, errDue := t.numbers(dueKind)
		_, errOpinions := t.numbers(opinionKind)
		return errors.Join(errPins, errDue, errOpinions)
	})
}

// spanSet is one kind of note, which is held in memory too.
type spanSet[V comparable] struct {
	notes table
	kind  byte

	mu     sync.Mutex
	values map[uint64]V
}

func (s *spanSet[V]) load(notes table, kind byte, decode func([]byte) V) error {
	s.notes, s.kind, s.values = notes, kind, map[uint64]V{}
	return notes.between([]byte{kind}, []byte{kind + 1}, func(entries *pebble.Iterator) {
		for more := entries.First(); more; more = entries.Next() {
			s.values[spanIn(entries.Key())] = decode(entries.Value())
		}
	})
}

// get returns the zero value for a span that the set lacks.
func (s *spanSet[V]) get(span uint64) V {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.values[span]
}

func (s *spanSet[V]) put(span uint64, value V, encoded []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.values[span] = value
	return s.notes.set(key(s.kind, nil, span), encoded)
}

// remove leaves a span that has been given another value meanwhile.
func (s *spanSet[V]) remove(span uint64, was V) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if value, found := s.values[span]; !found || value != was {
		return nil
	}
	delete(s.values, span)
	return s.notes.db.Delete(key(s.kind, nil, span), pebble.NoSync)
}

// all yields the spans in a random order. The set is locked meanwhile.
func (s *spanSet[V]) all() iter.Seq2[uint64, V] {
	return func(yield func(uint64, V) bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.All(s.values)(yield)
	}
}
