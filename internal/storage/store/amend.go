package store

import (
	"bytes"
	"errors"
	"slices"
)

// Amendments are the last writes of a run of blocks. They bring chunks that were exported before or within the run up
// to its end, since no write rests on the value before it. The zero value has none.
type Amendments struct {
	last  map[string][]byte
	bytes int
}

// Add takes the writes of the next Change.
func (a *Amendments) Add(writes []byte) error {
	if a.last == nil {
		a.last = map[string][]byte{}
	}
	return eachWrite(writes, func(key, value []byte) {
		if old, known := a.last[string(key)]; known {
			a.bytes -= writeOverheadBytes + len(key) + len(old)
		}
		a.last[string(key)] = bytes.Clone(value)
		a.bytes += writeOverheadBytes + len(key) + len(value)
	})
}

// Bytes is about how much memory they take.
func (a *Amendments) Bytes() int { return a.bytes }

func (a *Amendments) sorted() []write {
	all := make([]write, 0, len(a.last))
	for key, value := range a.last {
		all = append(all, write{[]byte(key), value})
	}
	slices.SortFunc(all, func(a, b write) int { return bytes.Compare(a.key, b.key) })
	return all
}

// eachWrite goes through writes that may come from anyone.
func eachWrite(writes []byte, use func(key, value []byte)) error {
	for len(writes) > 0 {
		key, value, rest, ok := cutWrite(writes)
		if !ok || !fits(key, value) {
			return errors.New("its writes are malformed")
		}
		use(key, value)
		writes = rest
	}
	return nil
}
