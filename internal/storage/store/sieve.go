package store

import (
	"bytes"
	"cmp"
	"slices"

	"tidewater.example/ferry/internal/wire/kv"
)

// sieve passes a checkpoint's sorted writes on to its tables, with as few tombstones as will do. Most deleted
// keys never reached the old tables, and need none. Many that are neighbours there, as the oldest dated keys
// are, need only one, and Pebble can then drop whole tables unread.
type sieve struct {
	old    *cursor
	staged *staged
	// placed says that the cursor stands at the first old key after the last deletion, or at the end.
	placed bool
	// deleted are neighbours in the old tables, with no other write between them.
	deleted [][]byte
}

// add keeps the key until flush.
func (s *sieve) add(key, value []byte) {
	if value != nil || kv.Permanent(key) {
		s.flush()
		if value != nil || s.old.get(key) != nil {
			s.staged.add(key, value)
		}
		return
	}
	it := s.old.iterator
	if s.old.err != nil {
		return
	}
	if !s.placed || it.Valid() && bytes.Compare(it.Key()[1:], key) < 0 {
		s.flush()
		s.old.key, s.placed = append(s.old.key[:1], key...), true
		it.SeekGE(s.old.key)
	}
	if it.Valid() && bytes.Equal(it.Key()[1:], key) {
		s.deleted = append(s.deleted, key)
		it.Next()
	}
	s.old.err = cmp.Or(s.old.err, it.Error())
}

func (s *sieve) flush() {
	if len(s.deleted) >= minRangeKeys {
		s.staged.deleteRange(s.widened(s.deleted[0]), s.deleted[len(s.deleted)-1])
	} else {
		for _, key := range s.deleted {
			s.staged.add(key, nil)
		}
	}
	s.deleted = s.deleted[:0]
}

// widened moves the start of a range back over keys of its kind that are gone already. Pebble drops a table unread
// only if one range covers all of it, and a queue's head moves by less than that between two checkpoints.
func (s *sieve) widened(first []byte) []byte {
	s.old.key, s.placed = append(s.old.key[:1], first...), false
	living, staged := s.old.neighbour(s.old.iterator.SeekLT), s.staged.stored[1:]
	after := slices.MaxFunc([][]byte{living, staged}, bytes.Compare)
	if kindOf(after) != kindOf(first) {
		return first[:1]
	}
	return slices.MinFunc([][]byte{slices.Concat(after, []byte{0}), first}, bytes.Compare)
}
