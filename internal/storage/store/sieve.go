package store

import (
	"bytes"

	"tidewater.example/ferry/internal/wire/kv"
)

// sieve passes a checkpoint's sorted writes on to its tables, with as few tombstones as will do. Most deleted
// keys never reached the old tables, and need none. Many that are neighbours there, as the oldest dated keys
// are, need only one, and Pebble can then drop whole tables unread.
type sieve struct {
	old    *cursor
	staged *staged
	// deleted are neighbours in the old tables. The cursor stands at the key after them.
	deleted [][]byte
}

// add keeps the key until flush.
func (s *sieve) add(key, value []byte) {
	it := s.old.iterator
	if value == nil && len(s.deleted) > 0 && it.Valid() && !kv.Permanent(key) {
		switch bytes.Compare(key, it.Key()[1:]) {
		case -1:
			return
		case 0:
			s.deleted = append(s.deleted, key)
			it.Next()
			return
		}
	}
	switch s.flush(); {
	case value == nil && s.old.get(key) == nil:
	case value != nil || kv.Permanent(key):
		s.staged.add(key, value)
	default:
		s.deleted = append(s.deleted, key)
		// The seek of get cannot go on to other keys.
		_ = it.SeekGE(s.old.key) && it.Next()
	}
}

func (s *sieve) flush() {
	if len(s.deleted) == 0 {
		return
	}
	if s.old.err == nil {
		s.old.err = s.old.iterator.Error()
	}
	if len(s.deleted) >= minRangeKeys {
		s.staged.deleteRange(s.deleted[0], s.deleted[len(s.deleted)-1])
	} else {
		for _, key := range s.deleted {
			s.staged.add(key, nil)
		}
	}
	s.deleted = s.deleted[:0]
}
