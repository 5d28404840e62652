package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/storage/store"
)

// blocksAtOnce bounds what one step of fillFrom holds in memory.
const blocksAtOnce = 16

// closeGaps is for data whose node was still copying its history. Nodes that all lack a block make new ones, and never
// answer. So this adds such blocks to the reader's staged copy from the takers' own data, and fails unless the archive
// has the rest.
func closeGaps(ctx context.Context, reader *process, takers []*process) (err error) {
	staged := filepath.Join(reader.Layout.NodeData(reader.Name), incomingDir)
	blocks, err := openBlocks(staged)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, blocks.Close()) }()
	if _, _, found := blocks.Gap(); !found {
		return nil
	}
	past, err := historyOf(reader)
	if err != nil {
		return err
	}
	past.PinDir = filepath.Join(staged, filepath.Base(past.PinDir))
	if err := past.Cover(blocks, 0, reader.Logger); err != nil {
		return err
	}
	for first, last, found := blocks.Gap(); found && ctx.Err() == nil; first, last, found = blocks.Gap() {
		isOpen := func() bool {
			_, end, found := blocks.Gap()
			return found && end == last
		}
		for _, p := range takers {
			fillFrom(ctx, blocks, p.Layout.NodeData(p.Name), last, false)
		}
		archived := isOpen() && isArchived(ctx, past, last)
		for _, p := range takers {
			if isOpen() && !archived {
				fillFrom(ctx, blocks, p.Layout.NodeData(p.Name), last, true)
			}
		}
		if isOpen() && !archived {
			return hint.Next(errors.Join(blocks.Err(), ctx.Err(), fmt.Errorf("this data lacks blocks %d to %d, which "+
				"its node had yet to copy, and neither a node here nor the archive gives them", first, last)),
				"restore from data that has them; if that is older, make it the data directory of a node here, run "+
					"this again, and restore the other machines from that node")
		}
		if !archived {
			continue
		}
		if err := past.Cover(blocks, last, reader.Logger); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func openBlocks(dataDir string) (*store.Store, error) {
	path := filepath.Join(dataDir, filepath.Dir(storeLock))
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	return store.Open(path, store.Options{})
}

// fillFrom adds what a data directory has of the gap that ends at a block, if it leads to the next. A failure leaves
// the gap open, unless it is a damaged block and withHoles is set.
func fillFrom(ctx context.Context, blocks *store.Store, dataDir string, last uint64, withHoles bool) {
	other, err := openBlocks(dataDir)
	if err != nil {
		return
	}
	defer other.Close()
	theirs, errTheirs := other.Block(last)
	next, errNext := blocks.Block(last + 1)
	if errTheirs != nil || errNext != nil || catchup.Follows(theirs, next) != nil {
		return
	}
	// A node lets go only of what the archive has.
	_, err = blocks.Cover(other.First() - 1)
	for first, end, _ := blocks.Gap(); end == last && errors.Join(err, ctx.Err()) == nil; first, end, _ = blocks.Gap() {
		var records []*ledgerv1.Block
		for height := first; height <= min(last, first+blocksAtOnce-1) && err == nil; height++ {
			var record *ledgerv1.Block
			if record, err = other.Block(height); withHoles && errors.Is(err, store.ErrCorrupt) {
				record, err = store.Hole(height), nil
			}
			if err == nil {
				records = append(records, record)
			}
		}
		err = errors.Join(err, blocks.Backfill(records))
	}
}

func isArchived(ctx context.Context, past history.Config, height uint64) bool {
	for block, err := range past.Archived(ctx, height) {
		if err == nil && block.GetHeight() >= height {
			return block.GetHeight() == height
		}
	}
	return false
}
