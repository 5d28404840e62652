package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const damagedPrefix = "damaged-"

// Cover says that the records up to a height need not be fetched, so that Gap leaves them out until the store is
// closed. It deletes nothing, and returns the last height that Forget would then delete.
func (s *Store) Cover(height uint64) (freeable uint64, err error) {
	if err := s.Err(); err != nil {
		return 0, err
	}
	s.history.editing.Lock()
	defer s.history.editing.Unlock()
	runs, err := s.history.cover(s.forgettable(height))
	if err != nil {
		return 0, s.fail(fmt.Errorf("close the history's gap up to block %d: %w", height, err))
	}
	return s.history.all()[runs].first - 1, nil
}

// forgettable leaves out the last attested block, which always stays.
func (s *Store) forgettable(height uint64) uint64 { return min(height, max(s.Attested(), 1)-1) }

// Forget says that the records up to a height are safe elsewhere. The history drops its files that hold no
// others, durably, and Gap no longer reports those heights. A file in which a read has just met damage is kept under
// another name, since it may have all that is left of a block.
func (s *Store) Forget(height uint64) error {
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.history.forget(s.forgettable(height)); err != nil {
		return s.fail(fmt.Errorf("forget the history up to block %d: %w", height, err))
	}
	return nil
}

// cover returns how many runs hold nothing after a height. It needs the editing lock.
func (h *history) cover(height uint64) (covered int, err error) {
	runs := h.all()
	for covered+1 < len(runs) && runs[covered+1].first <= height+1 {
		covered++
	}
	if short := runs[covered]; covered+1 < len(runs) && short.height.Load() < height {
		// The height is in a gap, which now starts after it.
		if _, err := h.insertAfter(short, height+1); err != nil {
			return 0, err
		}
		covered++
	}
	h.covered.Store(max(h.covered.Load(), height))
	return covered, nil
}

func (h *history) forget(height uint64) error {
	h.editing.Lock()
	defer h.editing.Unlock()
	dropped, err := h.cover(height)
	if dropped == 0 {
		return err
	}
	runs := h.all()
	// Otherwise a crash could leave the history without its last block.
	if _, err := h.last().sync(); err != nil {
		return err
	}
	for _, r := range runs[:dropped] {
		if err := h.keepIfDamaged(r); err != nil {
			return err
		}
	}
	if err := h.setRuns(slices.Clone(runs[dropped:])); err != nil {
		return err
	}
	h.using.Lock()
	for _, r := range runs[:dropped] {
		err = errors.Join(err, r.close())
	}
	h.using.Unlock()
	return errors.Join(err, h.removeForgotten())
}

func (h *history) keepIfDamaged(r *run) error {
	if !r.damaged.Load() {
		return nil
	}
	for _, name := range [...]string{r.name, runFileName(offsetsName, r.first)} {
		kept := h.dir.join(damagedPrefix + name)
		if err := errors.Join(h.dir.fs.RemoveAll(kept), vfs.LinkOrCopy(h.dir.fs, h.dir.join(name), kept)); err != nil {
			return err
		}
	}
	return h.dir.sync()
}

// removeForgotten deletes the files of runs before the first.
func (h *history) removeForgotten() error {
	for _, kind := range [...]string{historyName, offsetsName} {
		firsts, err := h.dir.numbered(kind + "-")
		if err != nil {
			return err
		}
		for _, first := range append(firsts, 1) {
			if first < h.all()[0].first {
				if err := h.dir.fs.RemoveAll(h.dir.join(runFileName(kind, first))); err != nil {
					return err
				}
			}
		}
	}
	return h.removeMendedBefore(h.all()[0].first)
}
