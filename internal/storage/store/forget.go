package store

import (
	"errors"
	"fmt"
	"slices"
)

// Forget says that the records up to a height are safe elsewhere. The history drops its files that hold no
// others, durably, and Gap no longer reports those heights. The last attested block always stays.
func (s *Store) Forget(height uint64) error {
	if err := s.Err(); err != nil {
		return err
	}
	if err := s.history.forget(min(height, max(s.Attested(), 1)-1)); err != nil {
		return s.fail(fmt.Errorf("forget the history up to block %d: %w", height, err))
	}
	return nil
}

func (h *history) forget(height uint64) error {
	h.editing.Lock()
	defer h.editing.Unlock()
	runs := h.all()
	dropped := 0
	for dropped+1 < len(runs) && runs[dropped+1].first <= height+1 {
		dropped++
	}
	if short := runs[dropped]; dropped+1 < len(runs) && short.height.Load() < height {
		// The height is in a gap, which now starts after it.
		if _, err := h.insertAfter(short, height+1); err != nil {
			return err
		}
		runs, dropped = h.all(), dropped+1
	}
	if dropped == 0 {
		return nil
	}
	// Otherwise a crash could leave the history without its last block.
	if _, err := h.last().sync(); err != nil {
		return err
	}
	if err := h.setRuns(slices.Clone(runs[dropped:])); err != nil {
		return err
	}
	var err error
	h.using.Lock()
	for _, r := range runs[:dropped] {
		err = errors.Join(err, r.close())
	}
	h.using.Unlock()
	return errors.Join(err, h.removeForgotten())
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
	return nil
}
