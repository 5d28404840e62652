package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// stretches finds where a checkpoint's keys pass over much of the old state without touching it, as they do
// between the two ends of a queue. A new table that spanned such a stretch would have all of it compacted again.
type stretches struct {
	// ahead are the tables that end at or after the last key, in the order of their ends.
	ahead []pebble.SSTableInfo
	// least is the size of a stretch that counts.
	least uint64
}

func findStretches(db *pebble.DB) (stretches, error) {
	levels, err := db.SSTables()
	s := stretches{ahead: slices.Concat(levels...)}
	slices.SortFunc(s.ahead, func(a, b pebble.SSTableInfo) int {
		return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey)
	})
	for i := range s.ahead {
		s.least += s.ahead[i].Size
	}
	s.least = max(s.least/maxStretches, minStretchBytes)
	return s, err
}

// between reports whether one lies between two keys. Each call must start where the last one ended.
func (s *stretches) between(last, next []byte) bool {
	var size uint64
	for ; len(s.ahead) > 0 && bytes.Compare(s.ahead[0].Largest.UserKey, next) < 0; s.ahead = s.ahead[1:] {
		if bytes.Compare(s.ahead[0].Smallest.UserKey, last) > 0 {
			size += s.ahead[0].Size
		}
	}
	return size >= s.least
}
