package store

import (
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// roomyReserves is how many times its reserve a disk must have free for Refill: twice what raises the alert.
const roomyReserves = 8

// ErrNoRoom means that more old blocks would take the space that the ledger needs to grow.
var ErrNoRoom = errors.New("the disk has too little room for more of the history")

// First returns the height before which the store has no block, and counts no gap.
func (s *Store) First() uint64 { return s.history.all()[0].first }

// Lacking returns the first height, from one on, whose record is not in the history.
func (s *Store) Lacking(from uint64) uint64 {
	for _, r := range s.history.all() {
		if r.first <= from {
			from = max(from, r.height.Load()+1)
		}
	}
	return from
}

// Gap returns the first heights that an import has left out of the history, if there are any.
func (s *Store) Gap() (first, last uint64, found bool) {
	short, last := s.history.gap()
	if short == nil {
		return 0, 0, false
	}
	return short.height.Load() + 1, last, true
}

// gap returns the first run that ends early, and the last height that it lacks.
func (h *history) gap() (short *run, last uint64) {
	runs := h.all()
	for i, r := range runs[:len(runs)-1] {
		if last := runs[i+1].first - 1; max(r.height.Load(), h.covered.Load()) < last {
			return r, last
		}
	}
	return nil, 0
}

// Backfill adds attested records from the start of the gap, and syncs them. It ignores those that Cover has
// covered meanwhile. A record with nothing but its height is one that every node has damaged, and reads as damaged here
// too. It may run beside the ledger's own work.
func (s *Store) Backfill(records []*ledgerv1.Block) error {
	s.history.editing.Lock()
	defer s.history.editing.Unlock()
	first, last, found := s.Gap()
	if !found {
		return s.Err()
	}
	return s.fill(slices.DeleteFunc(slices.Clone(records), func(record *ledgerv1.Block) bool {
		if record.GetHeight() != first || first > last {
			return true
		}
		first++
		return false
	}))
}

// Refill is Backfill for records that Cover has covered, in rising order. It fails with ErrNoRoom unless the history
// could double on its disk.
func (s *Store) Refill(records []*ledgerv1.Block) error {
	s.history.editing.Lock()
	defer s.history.editing.Unlock()
	runs, historyBytes := s.history.all(), int64(0)
	for _, r := range runs[:len(runs)-1] {
		historyBytes += r.end
	}
	if free, reserve := s.Space(); free < max(historyBytes, roomyReserves*reserve) {
		return ErrNoRoom
	}
	return s.fill(slices.DeleteFunc(slices.Clone(records), func(record *ledgerv1.Block) bool {
		return record.GetHeight() > s.history.covered.Load()
	}))
}

// fill needs the editing lock.
func (s *Store) fill(records []*ledgerv1.Block) error {
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.history.fill(records); err != nil {
		return s.fail(fmt.Errorf("add to the history: %w", err))
	}
	return nil
}

// fill adds those of the records that the runs before the last lack.
func (h *history) fill(records []*ledgerv1.Block) (err error) {
	w := &writer{dir: h.dir, salt: h.salt}
	var grown []*run
	for _, record := range records {
		height, runs := record.GetHeight(), h.all()
		after := slices.IndexFunc(runs, func(r *run) bool { return r.first > height })
		if after < 0 || after > 0 && runs[after-1].height.Load() >= height {
			continue
		}
		var r *run
		if after > 0 {
			r = runs[after-1]
		}
		if r == nil || r.height.Load()+1 < height || h.full(r) {
			if r, err = h.insertAfter(r, height); err != nil {
				return err
			}
		}
		if err := r.append(w, record); err != nil {
			return err
		}
		grown = append(grown, r)
	}
	if grown == nil {
		return nil
	}
	for _, r := range slices.Compact(grown) {
		if _, err := r.sync(); err != nil {
			return err
		}
	}
	return h.setRuns(h.all())
}
