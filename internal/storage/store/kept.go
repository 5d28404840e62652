package store

import (
	"maps"
	"math"
	"slices"
	"sync"
)

// siblings has, for each other node that may ask for the log, the last block that it is known to have.
type siblings struct {
	mu      sync.Mutex
	reached map[string]uint64
}

// Share makes the store keep some log files that it no longer needs, for nodes that are behind.
func (s *Store) Share() { s.shared.Store(true) }

// KeepFor has a shared store keep its log after a block that a sibling has, within a bound. A lower height than the
// last changes nothing, so zero stands for a sibling that is yet to be heard. See journal/staying-level.md.
func (s *Store) KeepFor(sibling string, height uint64) {
	s.siblings.mu.Lock()
	defer s.siblings.mu.Unlock()
	if s.siblings.reached == nil {
		s.siblings.reached = map[string]uint64{}
	}
	s.siblings.reached[sibling] = max(s.siblings.reached[sibling], height)
}

// Disown undoes KeepFor.
func (s *Store) Disown(sibling string) {
	s.siblings.mu.Lock()
	defer s.siblings.mu.Unlock()
	delete(s.siblings.reached, sibling)
}

// keptFile is a log file that recovery no longer needs, and that has the blocks from first to last.
type keptFile struct {
	first, last uint64
	// bytes are those of the file, and of the journal that it quotes.
	bytes int64
}

// worthKeeping returns how many of the files to keep. The newest comes first.
func (s *Store) worthKeeping(files []keptFile) int {
	if !s.shared.Load() {
		return 0
	}
	state := s.tables.bytes.Load()
	most := fitting(files, state+s.options.siblingLogBytes)
	if s.exports.Load() > 0 {
		return most
	}
	usual := fitting(files, min(state/keptLogShare, maxKeptLogBytes))
	if free, reserve := s.Space(); free < 2*reserve {
		return usual
	}
	return max(usual, s.siblings.lacking(files, most))
}

func fitting(files []keptFile, room int64) int {
	for i, file := range files {
		if room -= file.bytes; room <= 0 {
			return i
		}
	}
	return len(files)
}

// lacking returns how many of the files some sibling lacks. One that lacks more than the most must copy the state, and
// nothing is kept for it.
func (all *siblings) lacking(files []keptFile, most int) int {
	all.mu.Lock()
	defer all.mu.Unlock()
	if most < len(files) {
		maps.DeleteFunc(all.reached, func(_ string, height uint64) bool { return height < files[most].last })
	}
	least := slices.Min(append(slices.Collect(maps.Values(all.reached)), math.MaxUint64))
	if had := slices.IndexFunc(files, func(file keptFile) bool { return file.last <= least }); had >= 0 {
		return had
	}
	return len(files)
}
