package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Mend reads the whole history, and replaces each damaged block for which sound does not return nil. It is only for a
// copy that nothing else uses, since a failure or a crash leaves that corrupt.
func (s *Store) Mend(ctx context.Context, sound func(height uint64) *ledgerv1.Block) error {
	s.history.editing.Lock()
	defer s.history.editing.Unlock()
	for at, r := range s.history.all() {
		for height := r.first; height <= r.height.Load() && ctx.Err() == nil; height++ {
			if _, err := r.read(height); !errors.Is(err, ErrCorrupt) || sound(height) == nil {
				continue
			}
			if err := s.history.rewrite(at, sound); err != nil {
				return s.fail(fmt.Errorf("mend block %d: %w", height, err))
			}
			break
		}
	}
	return ctx.Err()
}

// rewrite makes a run's files anew, since another node's record of a block has another size.
func (h *history) rewrite(at int, sound func(height uint64) *ledgerv1.Block) (err error) {
	runs := slices.Clone(h.all())
	old := runs[at]
	for _, kind := range [...]string{historyName, offsetsName} {
		if err := h.dir.fs.Remove(h.dir.join(runFileName(kind, old.first))); err != nil {
			return err
		}
	}
	if runs[at], err = openRun(h.dir, h.salt, old.first); err != nil {
		return err
	}
	// Until the end the store is read from the old files, since sound may compare its blocks.
	defer func() {
		h.runs.Store(&runs)
		err = errors.Join(err, old.close())
	}()
	w := &writer{dir: h.dir, salt: h.salt}
	for height := old.first; height <= old.height.Load(); height++ {
		record, err := old.read(height)
		if errors.Is(err, ErrCorrupt) {
			if record = sound(height); record == nil {
				record = Hole(height)
			}
		} else if err != nil {
			return err
		}
		if err := runs[at].append(w, record); err != nil {
			return err
		}
	}
	_, err = runs[at].sync()
	return errors.Join(err, h.dir.sync())
}
