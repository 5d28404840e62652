package history

import (
	"math/bits"

	"tidewater.example/ferry/internal/storage/catalog"
)

// AwaitedHeight is the height that the ledger must reach for the archive to get every call that had ended by a time,
// or zero. The archive takes only whole spans, once the next block has entered them.
func (h *History) AwaitedHeight(endedByMs int64) uint64 {
	if h.archive == nil {
		return 0
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.indexed == 0 {
		return catalog.FirstOf(1) // The first span keeps a ledger that has lost every disk from beginning again.
	}
	if len(h.open.TimesMs) == 0 || h.open.TimesMs[0] > endedByMs {
		return 0
	}
	for _, blocks := range h.open.Blocks {
		if h.open.TimesMs[bits.TrailingZeros64(*blocks)] <= endedByMs {
			return catalog.FirstOf(h.indexed + 1)
		}
	}
	return 0
}
