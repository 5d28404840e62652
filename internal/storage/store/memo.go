package store

import (
	"bytes"
	"sync/atomic"
)

// A memo remembers recent answers of the pinned tables, which never change. Records that are read in every block and
// seldom written, such as peers' trust roots, are in no generation, and would otherwise cost a seek each time.
// A key takes the place of any other with the same slot. It is safe for concurrent use.
type memo [memoSlots]atomic.Pointer[write]

func (m *memo) get(tag uint32, key []byte) (value []byte, found bool) {
	known := m[tag%memoSlots].Load()
	if known == nil || !bytes.Equal(known.key, key) {
		return nil, false
	}
	return known.value, true
}

func (m *memo) put(tag uint32, key, value []byte) {
	if len(key)+len(value) <= maxMemoBytes {
		m[tag%memoSlots].Store(&write{bytes.Clone(key), value})
	}
}
