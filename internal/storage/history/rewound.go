package history

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/ferry/internal/storage/catalog"
)

// CheckIndex empties an index that describes other blocks than the chain has, as after that went back to an export.
// It takes the chain's last height, and comes before the first Published.
func (h *History) CheckIndex(last uint64) error {
	indexed := h.indexedHeight()
	if indexed == 0 {
		return nil
	}
	if indexed <= last {
		// A block that was made again is later than the one whose height it took.
		block, err := h.local.Block(indexed)
		if err != nil || h.index.endsAt(block.GetTimeUnixMs()) {
			return err
		}
	}
	h.logger.Warn("making the index again, since the chain lacks its last block", "height", indexed)
	if err := h.index.empty(); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.indexed, h.open = 0, new(catalog.Summary)
	return nil
}

// endsAt reports whether the last indexed block is known to have this time.
func (x index) endsAt(timeMs int64) (does bool) {
	err := x.timesFrom(0, func(entries *pebble.Iterator) {
		does = entries.Last() && timesIn(entries.Value())[catalog.SpanBlocks-1] == timeMs
	})
	return err == nil && does
}

func (x index) empty() (err error) {
	batch := x.db.NewBatch()
	defer batch.Close()
	for _, kind := range []byte{answerKind, timesKind, indexedKind, unreadKind} {
		err = errors.Join(err, batch.DeleteRange([]byte{kind}, []byte{kind + 1}, nil))
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
