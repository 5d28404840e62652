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
	// deleted are neighbours in the old tables, with no other write between them. If ranged is set, some stand for
	// the members of groups.
	deleted [][]byte
	ranged  bool
	ended   endedGroup
}

// add keeps the key until flush.
func (s *sieve) add(key, value []byte) {
	switch {
	case s.ended.takes(key, value) || s.old.err != nil:
	case value != nil || kv.Permanent(key):
		s.flush()
		if value != nil || s.old.get(key) != nil {
			s.staged.add(key, value)
		}
	default:
		s.delete(key)
	}
}

func (s *sieve) delete(key []byte) {
	it := s.old.iterator
	if !s.placed || it.Valid() && bytes.Compare(it.Key()[1:], key) < 0 {
		s.flush()
		s.seek(key)
	}
	switch {
	case !it.Valid():
	case kv.GroupHead(key) && bytes.HasPrefix(it.Key()[1:], key):
		last := slices.Concat(key, bytes.Repeat([]byte{0xff}, kv.MaxMemberBytes))
		s.deleted, s.ranged = append(s.deleted, key, last), true
		s.seek(last)
	case bytes.Equal(it.Key()[1:], key):
		s.deleted = append(s.deleted, key)
		it.Next()
	}
	s.old.err = cmp.Or(s.old.err, it.Error())
}

func (s *sieve) seek(key []byte) {
	s.old.key, s.placed = append(s.old.key[:1], key...), true
	s.old.iterator.SeekGE(s.old.key)
	s.old.err = cmp.Or(s.old.err, s.old.iterator.Error())
}

func (s *sieve) flush() {
	if s.ranged || len(s.deleted) >= minRangeKeys {
		s.staged.deleteRange(s.widened(s.deleted[0]), s.deleted[len(s.deleted)-1])
	} else {
		for _, key := range s.deleted {
			s.staged.add(key, nil)
		}
	}
	s.deleted, s.ranged = s.deleted[:0], false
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

// endedGroup is the last head whose deletion has come by, among writes in key order.
type endedGroup []byte

// takes is shown each write, and reports whether it is to a member of a group that has ended.
func (g *endedGroup) takes(key, value []byte) bool {
	if value == nil && kv.GroupHead(key) {
		*g = slices.Clone(key)
		return false
	}
	return *g != nil && bytes.HasPrefix(key, *g)
}
