package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
)

// blocksAtOnce bounds what one step of fillFrom holds in memory.
const blocksAtOnce = 16

// completeHistory gives the reader's staged copy the old blocks that only the takers' own data has. A copy that was
// rebuilt from the archive has no gap, and needs nothing else.
func completeHistory(ctx context.Context, reader *process, takers []*process, isRebuilt bool) (err error) {
	others := openDonors(takers)
	defer others.close()
	if isRebuilt && len(others) == 0 {
		return nil
	}
	staged := filepath.Join(reader.Layout.NodeData(reader.Name), incomingDir)
	blocks, err := openBlocks(staged)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, blocks.Close()) }()
	config, err := historyOf(reader)
	if _, _, gap := blocks.Gap(); err != nil && gap {
		return err
	} else if err != nil {
		return others.mend(ctx, blocks) // Whole data needs no credentials for the archive.
	}
	past, err := openIdle(reader, config, staged, blocks)
	if err != nil {
		return err
	}
	defer past.Close()
	err = closeGaps(ctx, past, blocks, others)
	if err != nil && fillFromSiblings(ctx, reader, past, blocks) {
		err = closeGaps(ctx, past, blocks, others)
	}
	if err != nil {
		return err
	}
	if err := others.refill(ctx, blocks, past.Covered()); err != nil {
		return err
	}
	return others.mend(ctx, blocks)
}

// closeGaps is for data whose node was still copying its history. Nodes that all lack a block make new ones, and never
// answer. So this adds such blocks from the others, and fails unless the archive has every one of the rest.
func closeGaps(ctx context.Context, past *history.History, blocks *store.Store, others donors) error {
	for _, last, found := blocks.Gap(); found && ctx.Err() == nil; _, last, found = blocks.Gap() {
		alike := others.sharing(blocks, last)
		if fillFrom(ctx, past, blocks, alike, last, false) {
			continue
		}
		first, _, _ := blocks.Gap()
		unarchived := past.CheckArchived(ctx, first, last)
		if unarchived == nil {
			if err := past.Cover(last); err != nil {
				return err
			}
		} else if !fillFrom(ctx, past, blocks, alike, last, true) {
			return hint.Next(errors.Join(blocks.Err(), ctx.Err(), fmt.Errorf("this data lacks blocks %d to %d, which "+
				"its node had yet to copy, and neither a node here nor the archive gives them: %w", first, last,
				unarchived)),
				"restore from data that has them; if that is older, make it the data directory of a node here, run "+
					"this again, and restore the other machines from that node")
		}
	}
	return ctx.Err()
}

// fillFromSiblings adds the first blocks of a gap from nodes that run elsewhere, as far as the catalog proves them. It
// reports whether it has added any.
func fillFromSiblings(ctx context.Context, p *process, past *history.History, blocks *store.Store) (added bool) {
	defer past.MeetSiblings()()
	succession, err := successionOf(p, blocks, blocks.Block)
	for first, last, found := blocks.Gap(); found && err == nil; first, last, found = blocks.Gap() {
		proved := past.Proved(ctx, first, last)
		// A block after a rotation can be verified once that is stored.
		unverified := slices.IndexFunc(proved, func(b *ledgerv1.Block) bool { return succession.Verify(b) != nil })
		if unverified >= 0 {
			proved = proved[:unverified]
		}
		if len(proved) == 0 {
			break
		}
		added, err = true, blocks.Backfill(proved)
	}
	return added
}

func openBlocks(dataDir string) (*store.Store, error) {
	path := filepath.Join(dataDir, filepath.Dir(storeLock))
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	return store.Open(path, store.Options{})
}

// fillFrom adds what the others have of the gap that ends at a block, and reports whether that closed it. It stops at a
// block that none can give, unless that is damaged and withHoles is set.
func fillFrom(
	ctx context.Context, past *history.History, blocks *store.Store, others donors, last uint64, withHoles bool,
) bool {
	for first, end, _ := blocks.Gap(); end == last; first, end, _ = blocks.Gap() {
		var records []*ledgerv1.Block
		for height := first; height <= min(last, first+blocksAtOnce-1); height++ {
			record, damaged := others.block(height)
			if damaged && withHoles {
				record = store.Hole(height)
			} else if record == nil {
				break
			}
			records = append(records, record)
		}
		var err error
		if len(records) > 0 {
			err = blocks.Backfill(records)
		} else if dropped := others.dropped(first); dropped > 0 {
			err = past.Cover(dropped) // A node lets go only of what the archive has.
		} else {
			return false
		}
		if err != nil || ctx.Err() != nil {
			return false
		}
	}
	return true
}
