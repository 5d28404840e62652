package comet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/storage/store"
)

// disk is all of a node's storage. The recent blocks and CometBFT's log are needed only until the store has
// their block.
type disk struct {
	store      *blocks
	recent     *recent
	log        bft.Log
	watermark  *watermark.File
	hindsight  *hindsight.Search
	found      watermark.Start
	lastSigned *bft.LastSigned
	closers    []func() error
}

func openDisk(cfg *Config) (_ *disk, err error) {
	dir := filepath.Join(cfg.DataDir, "consensus")
	d := new(disk)
	defer func() {
		if err != nil {
			err = errors.Join(err, d.close())
		}
	}()
	opened, err := store.Open(filepath.Join(cfg.DataDir, "ledger"), store.Options{Logger: cfg.Logger, FS: cfg.Disk})
	if err != nil {
		return nil, err
	}
	d.store, d.closers = &blocks{Store: opened}, append(d.closers, opened.Close)
	if d.recent, err = openRecent(cfg.Disk, dir); err != nil {
		return nil, err
	}
	d.closers = append(d.closers, d.recent.close)
	d.log = bft.Log{Disk: cfg.Disk, Path: filepath.Join(dir, "log"), Contents: d.recent.synced}
	d.store.signed.Store(d.recent.reach(d.store.Height()))

	// Where there are peers, they stand in for a lost watermark.
	alone := len(cfg.Nodes) == 1
	if d.watermark, err = watermark.Open(cfg.Disk, cfg.Watermark, !alone || d.store.Height() == 0); err != nil {
		return nil, err
	}
	d.closers = append(d.closers, d.watermark.Close)
	d.hindsight, err = hindsight.Open(cfg.Disk, cfg.Disk.PathDir(cfg.Watermark), cfg.Verifiers, cfg.Sources)
	if err != nil {
		return nil, err
	}
	if d.found, err = d.watermark.Trace(cfg.Trace, d.hindsight.Word()); err != nil {
		return nil, err
	}
	if signed := d.watermark.Mark().Height; alone && d.store.Signed() < signed {
		return nil, fmt.Errorf("%w: it attested block %d, %s ends at block %d, and there is no other node to "+
			"catch up from",
			ErrBehind, signed, cfg.DataDir, d.store.Height())
	}
	if d.lastSigned, err = d.openLastSigned(cfg); err != nil {
		return nil, err
	}
	d.closers = append(d.closers, d.lastSigned.Close)
	return d, nil
}

// openLastSigned forgets the votes of a history that an operator has disowned, since they would keep the node from
// signing until the true one had outgrown it.
func (d *disk) openLastSigned(cfg *Config) (*bft.LastSigned, error) {
	dir := filepath.Dir(cfg.Watermark)
	last, err := bft.OpenLastSigned(cfg.Disk, dir)
	if err != nil {
		return nil, err
	}
	voted, marked := decide.StepNumbered(last.Number()).Height, d.watermark.Mark().Height
	// Of data that is lost, only the watermark tells, and no vote was more than two heights past that.
	later := voted > int64(marked)+2
	if signed := d.store.Signed(); signed >= marked {
		if later, err = last.Outruns(d.log, int64(signed)+1); err != nil {
			return nil, errors.Join(err, last.Close())
		}
	}
	if !later {
		return last, nil
	}
	// A backup that was made after a vouch has its word too, but only the machine's memory makes that Unbroken.
	word := d.hindsight.Word()
	if word.TimeMs == 0 || word.Marked != marked || d.found.Continuity != watermark.Unbroken {
		cfg.Logger.Warn("this node has voted on a later block than its data and its watermark have, and signs nothing "+
			"before that; if that block was of a false history, use `ferry vouch`", "height", voted)
		return last, nil
	}
	if err := errors.Join(last.Close(), bft.ForgetLastSigned(cfg.Disk, dir)); err != nil {
		return nil, fmt.Errorf("forget the votes of a false history: %w", err)
	}
	return bft.OpenLastSigned(cfg.Disk, dir)
}

// removeFirstFormat deletes the files that only a node of rules version 1 reads.
func removeFirstFormat(cfg *Config) error {
	return errors.Join(
		os.RemoveAll(filepath.Join(cfg.DataDir, "blocks")), os.RemoveAll(filepath.Join(cfg.DataDir, "consensus-log")),
		os.RemoveAll(filepath.Join(filepath.Dir(cfg.Watermark), "last-signed.json")))
}

// marked is the last block that this node may have signed or shown. A loss of power can take it from the watermark,
// until the block is stored, but not from the recent blocks.
func (d *disk) marked() int64 {
	marked := d.watermark.Mark().Height
	if signed := d.store.Signed(); signed > d.store.Height() {
		marked = max(marked, signed)
	}
	return int64(marked)
}

// flush syncs the watermark, and stores the block that is owed.
func (d *disk) flush() error {
	if err := d.watermark.Sync(); err != nil {
		return err
	}
	return d.store.flush()
}

func (d *disk) close() (err error) {
	for i := len(d.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, d.closers[i]())
	}
	return err
}
