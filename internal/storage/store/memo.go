package store

import (
	"bytes"
	"slices"
	"sync/atomic"

	"tidewater.example/ferry/internal/wire/kv"
)

// A memo has some of the small records in the pinned tables, which never change: those that were lately read from
// there or checkpointed. Settings that every block reads, and the records of pairs that call now and then, are in no
// generation, and would otherwise cost a seek each time. See journal/expired-keys.md.
//
// A key takes the place of any other with the same slot. It is safe for concurrent use.
type memo []atomic.Pointer[write]

func (m memo) slot(tag uint32) *atomic.Pointer[write] { return &m[tag%uint32(len(m))] }

func (m memo) get(tag uint32, key []byte) (value []byte, found bool) {
	known := m.slot(tag).Load()
	if known == nil || !bytes.Equal(known.key, key) {
		return nil, false
	}
	return known.value, true
}

// memorable leaves out calls' keys, which are many and seldom read twice. A group's would also end unseen.
func memorable(key []byte) bool { return kindOf(key) != kv.GroupTag && kindOf(key) != kv.PermanentTag }

// put takes what the tables say of a key.
func (m memo) put(tag uint32, key, value []byte) {
	if !memorable(key) || len(key)+len(value) > maxMemoBytes {
		return
	}
	both := slices.Concat(key, value)
	known := &write{key: both[:len(key)]}
	if value != nil {
		known.value = slices.Clip(both[len(key):])
	}
	m.slot(tag).Store(known)
}

// newMemo returns an empty one that suits the tables once they have so many more keys.
func (s *Store) newMemo(more int) memo {
	keys := int(s.tables.bytes.Load())/leastRecordBytes + more
	return make(memo, min(max(leastMemoSlots, slotsFor(4*keys)), s.options.GenerationBytes/memoShare+1))
}

// copyTo starts a memo for the next tables. Every write that makes those must go through update.
func (m memo) copyTo(next memo) {
	for i := range m {
		if known := m[i].Load(); known != nil && len(next) == len(m) {
			next[i].Store(known)
		} else if known != nil {
			next.slot(tagOf(known.key)).Store(known)
		}
	}
}

func (m memo) update(key, value []byte) {
	if !memorable(key) {
		return
	}
	tag := tagOf(key)
	if _, found := m.get(tag, key); found {
		m.slot(tag).Store(nil)
	}
	if value != nil {
		m.put(tag, key, value)
	}
}
