package client

import "slices"

// The calls of an early run may never arrive. No verdict or later offer would then give back what was reserved for
// them, so that is done once their votes are void (W7). Both functions need the lock, and wait for no handler.

// voidPair takes a restart that has no offers.
func (w *work) voidPair(pair pairName, height uint64) {
	last := w.runs
	w.group.Go(func() error {
		w.awaitApplied(w.ctx, height)
		w.handling.Lock()
		defer w.handling.Unlock()
		if open := w.reserved[pair]; len(open) > 0 && open[0].run <= last {
			w.reserved.release(pair)
		}
		return nil
	})
}

// voidEarly follows the end of a stream. One of its votes may still take effect, but no later stream's counts beside
// that unless Commit has seen it (W2).
func (w *work) voidEarly() {
	last := w.runs
	w.group.Go(func() error {
		w.handling.Lock()
		defer w.handling.Unlock()
		for pair, open := range w.reserved {
			if slices.ContainsFunc(open, func(r reservation) bool { return r.early && r.run <= last }) {
				w.reserved.release(pair)
			}
		}
		return nil
	})
}
