package process

import (
	"bytes"
	"context"
	"errors"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/storage/store"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
)

// donors are the stores that a restore is about to replace. They may have old blocks that its source cannot give.
type donors []donor

type donor struct {
	*store.Store
	logged map[uint64]*ledgerv1.Block
}

func (d donor) read(height uint64) (*ledgerv1.Block, error) {
	if record := d.logged[height]; record != nil {
		return record, nil
	}
	return d.Block(height)
}

// openDonors leaves out data that cannot be read, which is what a restore is for.
func openDonors(takers []*process) (all donors) {
	for _, p := range takers {
		if blocks, err := openBlocks(p.Layout.NodeData(p.Name)); err == nil {
			all = append(all, donor{blocks, comet.AttestedInLog(blocks)})
		}
	}
	return all
}

func (all donors) close() {
	for _, d := range all {
		_ = d.Close() // It was only read.
	}
}

// sharing returns those that have a block, if only damaged, and up to it the same history as a store.
func (all donors) sharing(blocks *store.Store, height uint64) donors {
	return slices.DeleteFunc(slices.Clone(all), func(d donor) bool { return !d.shares(blocks, height) })
}

// shares goes by the first blocks that can be compared, since each commits to all before it. Those of rules version 1,
// which a header attests, do not.
func (d donor) shares(blocks *store.Store, height uint64) bool {
	for ; height <= blocks.Attested(); height++ {
		theirs, err := d.read(height)
		if errors.Is(err, store.ErrCorrupt) || attest.IsHeader(theirs.GetAttestation()) {
			continue
		} else if err != nil {
			return false
		}
		if own, err := blocks.Block(height); err == nil {
			return slices.EqualFunc(theirs.GetStatements(), own.GetStatements(), bytes.Equal)
		}
		if next, err := blocks.Block(height + 1); err == nil {
			return catchup.Follows(theirs, next) == nil
		}
	}
	return false
}

// block returns the first sound copy. If there is none, it says whether any is damaged.
func (all donors) block(height uint64) (sound *ledgerv1.Block, damaged bool) {
	for _, d := range all {
		record, err := d.read(height)
		if err == nil {
			return record, false
		}
		damaged = damaged || errors.Is(err, store.ErrCorrupt)
	}
	return nil, damaged
}

// dropped returns the least height, from one on, up to which any of them has let go of its blocks. It is 0 if none has.
func (all donors) dropped(from uint64) (last uint64) {
	for _, d := range all {
		if end := d.First() - 1; end >= from && (last == 0 || end < last) {
			last = end
		}
	}
	return last
}

// refill adds what they have of the blocks that a store has left to the archive, which may have lost them since.
func (all donors) refill(ctx context.Context, blocks *store.Store, covered uint64) error {
	if blocks.Lacking(1) > covered {
		return nil
	}
	for _, d := range all.sharing(blocks, covered) {
		for height := blocks.Lacking(d.First()); height <= covered && ctx.Err() == nil; {
			var records []*ledgerv1.Block
			for ; height <= covered && len(records) < blocksAtOnce; height = blocks.Lacking(height + 1) {
				if record, err := d.Block(height); err == nil {
					records = append(records, record)
				}
			}
			if err := blocks.Refill(records); errors.Is(err, store.ErrNoRoom) {
				return nil // The rest stay in the data that is set aside.
			} else if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// mend replaces those damaged blocks of a store that any of them can read.
func (all donors) mend(ctx context.Context, blocks *store.Store) error {
	if len(all) == 0 {
		return nil
	}
	var alike donors
	var next uint64
	return blocks.Mend(ctx, func(height uint64) *ledgerv1.Block {
		// A comparison is made at the end of a damaged stretch, and holds for all of it.
		if height != next {
			alike = all.sharing(blocks, height)
		}
		next = height + 1
		record, _ := alike.block(height)
		return record
	})
}
