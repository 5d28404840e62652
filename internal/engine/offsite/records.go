package offsite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
)

// A checkpoint stands in for the writes of the blocks up to it, and not for their records. A restore takes those from
// the archive's spans, and then from copies. So a block that has neither gets a copy of its record, from the store.

// mostRecent is more blocks than a sound archive lacks of its spans. Earlier blocks are in whole spans, which the
// history goes on archiving across restarts. It is also the most records that one attempt writes.
const mostRecent = 3 * catalog.SpanBlocks

// arrears are the records that a validator owes the archive. They belong to Run.
type arrears struct {
	// checked is the last block whose copy has been looked for.
	checked uint64
	// owed is nil before the first attempt.
	owed map[uint64]bool
}

// beginAt does nothing after its first call.
func (a *arrears) beginAt(height uint64) {
	if a.owed == nil {
		*a = arrears{beforeRecent(height), map[uint64]bool{}}
	}
}

func beforeRecent(height uint64) uint64 { return height - min(height, mostRecent) }

// oweRecent comes before the first checkpoint for the present nodes, which may be unable to open earlier copies.
func (k *Keeper) oweRecent(last uint64) {
	for height := beforeRecent(last) + 1; height <= last; height++ {
		k.arrears.owed[height] = true
	}
}

// oweLacking notes the blocks up to a height that have too few copies, unless the node's store has the record alone.
func (k *Keeper) oweLacking(ctx context.Context, seat Seat, last uint64) error {
	first, m := max(k.arrears.checked, k.config.Archived())+1, k.margin(k.everywhere(), seat.Root)
	lacking, err := m.exposed(ctx, first, last, func(o archive.Object) bool {
		return !hasWrites(o) && m.StoreOf(o) == m.Archive().Stores()[0]
	})
	if err != nil {
		return err
	}
	for _, height := range lacking {
		// The copies of the block before may have left its attestation to this one's.
		k.arrears.owed[height-1], k.arrears.owed[height] = true, true
	}
	k.arrears.checked = max(k.arrears.checked, last)
	return nil
}

// putRecords fails unless the archive then has the records up to a height. It begins with the latest, since the history
// begins with the earliest spans.
func (k *Keeper) putRecords(ctx context.Context, seat Seat, last uint64) error {
	if err := k.oweLacking(ctx, seat, last); err != nil {
		return err
	}
	var unread error
	owed, written := k.arrears.owed, 0
	for _, height := range slices.Backward(slices.Sorted(maps.Keys(owed))) {
		if k.isLeftToSpans(height) {
			delete(owed, height)
		}
		if !owed[height] || written == mostRecent {
			continue
		}
		record, err := k.config.Store.Block(height)
		if err != nil {
			unread = err
			continue
		}
		if err := k.putBlock(ctx, seat.Key, Block{Record: record}); err != nil {
			return err
		}
		written++
		delete(owed, height)
	}
	if len(owed) > 0 {
		return fmt.Errorf("%d earlier blocks are not there: %w", len(owed), cmp.Or(unread, errUnderWay))
	}
	return nil
}

var errUnderWay = errors.New("this node is still writing them")

// isLeftToSpans reports whether the archive has a block's span, or the node has let go of the block on that ground.
func (k *Keeper) isLeftToSpans(height uint64) bool {
	blocks := k.config.Store
	first, _, copying := blocks.Gap()
	return height <= k.config.Archived() || (!copying || height < first) && blocks.Lacking(height) == height
}
