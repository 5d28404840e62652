package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A sweep gives a disk that is nearly full the room of replaced and deleted records. Pebble compacts only as
// checkpoints pile up, and a node that refuses calls for lack of room makes none. See journal/sweeps.md.
type sweeper struct {
	mu sync.Mutex
	// done is nil unless a sweep is running, or resting.
	done chan struct{}
	// wanted says that the tables have changed since the last sweep began.
	wanted  bool
	closing chan struct{}
}

// errNoRoom ends a compaction during a sweep. It loses nothing.
var errNoRoom = errors.New("the disk has no room for a compaction")

// roomGuard is the tables' disk. A compaction's size is known only at its end, and no sweep may fill the disk.
type roomGuard struct {
	vfs.FS
	// floor is the free space below which compactions fail. It is zero between sweeps.
	floor *atomic.Int64
}

func (g roomGuard) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	floor := g.floor.Load()
	if floor > 0 && category == "pebble-compaction" && (directory{g.FS, g.PathDir(path)}).free() < floor {
		return nil, errNoRoom
	}
	return g.FS.Create(path, category)
}

// tablesChanged follows each checkpoint and import.
func (s *Store) tablesChanged() {
	s.sweeper.mu.Lock()
	s.sweeper.wanted = true
	s.sweeper.mu.Unlock()
	s.Space()
}

// startSweep is for a disk that is short of room.
func (s *Store) startSweep() {
	w := &s.sweeper
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.wanted || w.done != nil || w.isClosing() {
		return
	}
	done := make(chan struct{})
	w.done, w.wanted = done, false
	go func() {
		began := time.Now()
		if err := s.sweep(); err != nil && !errors.Is(err, errNoRoom) {
			_ = s.fail(classify(err))
		}
		select {
		case <-time.After(sweepRests * time.Since(began)):
		case <-w.closing:
		}
		w.mu.Lock()
		w.done = nil
		w.mu.Unlock()
		s.Space()
		close(done)
	}()
}

func (w *sweeper) isClosing() bool {
	select {
	case <-w.closing:
		return true
	default:
		return false
	}
}

// sweep compacts one stretch of keys after another, so that each has the room that the last has freed.
func (s *Store) sweep() error {
	defer s.tables.floor.Store(0)
	ends, err := s.tables.stretchEnds()
	if err != nil {
		return err
	}
	start := []byte{0}
	for _, end := range ends {
		if err := s.repin(); err != nil || !s.guardRoom() {
			return err
		}
		if err := s.tables.db.Compact(context.Background(), start, end, false); err != nil {
			return errors.Join(err, s.repin())
		}
		start = end
	}
	return s.repin()
}

// guardRoom reports whether a sweep is to go on, and if so limits the room that it may take.
func (s *Store) guardRoom() bool {
	s.sweeper.mu.Lock()
	defer s.sweeper.mu.Unlock()
	free, reserve := s.space()
	if s.sweeper.isClosing() || s.Err() != nil || free >= sweepReserves*reserve {
		return false
	}
	s.tables.floor.Store(max(1, min(free/2, reserve/sweepFloorShare)))
	return true
}

// stretchEnds returns rising keys that divide the deepest level into stretches. The last follows all keys.
func (t *tables) stretchEnds() (ends [][]byte, err error) {
	levels, err := t.db.SSTables()
	if err != nil {
		return nil, err
	}
	var bytes uint64
	for _, table := range levels[len(levels)-1] {
		if bytes += table.Size; bytes >= sweepStretchBytes {
			ends, bytes = append(ends, slices.Clone(table.Largest.UserKey)), 0
		}
	}
	return append(slices.CompactFunc(ends, slices.Equal), []byte{0xff}), nil
}

// repin lets go of the files that compactions have replaced. The tables may by now have the epoch's own checkpoint,
// which no reader sees, since that generation is in memory and stands in front of them.
func (s *Store) repin() error {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	if s.Err() != nil { // An import may have replaced the tables, and not the epoch.
		return nil //nolint:nilerr // It has been reported.
	}
	s.tables.measure()
	return s.epoch.tables.renew(s.tables)
}

// endSweeps ends the compaction of a sweep at its next file, and waits for that.
func (s *Store) endSweeps() {
	w := &s.sweeper
	w.mu.Lock()
	done := w.done
	if !w.isClosing() {
		close(w.closing)
	}
	if done != nil {
		s.tables.floor.Store(math.MaxInt64)
	}
	w.mu.Unlock()
	if done != nil {
		<-done
	}
}
