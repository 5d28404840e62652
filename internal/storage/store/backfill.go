package store

import (
	"fmt"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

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
// covered meanwhile. It may run beside the ledger's own work.
func (s *Store) Backfill(records []*ledgerv1.Block) error {
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.history.backfill(records); err != nil {
		return s.fail(fmt.Errorf("add to the history: %w", err))
	}
	return nil
}

func (h *history) backfill(records []*ledgerv1.Block) (err error) {
	h.editing.Lock()
	defer h.editing.Unlock()
	short, last := h.gap()
	if short == nil {
		return nil
	}
	w := &writer{dir: h.dir, salt: h.salt}
	for _, record := range records {
		height := record.GetHeight()
		if height != short.height.Load()+1 || height > last {
			continue
		}
		if h.full(short) {
			if short, err = h.insertAfter(short, height); err != nil {
				return err
			}
		}
		if err := short.append(w, record); err != nil {
			return err
		}
	}
	if _, err := short.sync(); err != nil {
		return err
	}
	return h.setRuns(h.all())
}
