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

// disk is all of a node's storage.
type disk struct {
	store      *blocks
	recent     *recent
	watermark  *watermark.File
	hindsight  *hindsight.Search
	found      watermark.Start
	lastSigned *bft.LastSigned
	closers    []func() error
}

func openDisk(cfg *Config) (_ *disk, err error) {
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
	if d.recent, err = openRecent(cfg.Disk, cfg.consensusDir()); err != nil {
		return nil, err
	}
	d.closers = append(d.closers, d.recent.close)
	if err := d.recent.attach(opened); err != nil {
		return nil, err
	}
	d.store.signed.Store(d.recent.reach(d.store.Height()))

	// Where there are peers, they stand in for a lost watermark.
	alone := len(cfg.Nodes) == 1
	if d.watermark, err = watermark.Open(cfg.Disk, cfg.Watermark, !alone || d.store.Height() == 0); err != nil {
		return nil, err
	}
	d.closers = append(d.closers, d.watermark.Close)
	if err := d.openGeneration(cfg); err != nil {
		return nil, err
	}
	d.recent.settings = cfg.settings()
	d.hindsight, err = hindsight.Open(cfg.Disk, cfg.stateDir(), cfg.Verifiers, cfg.Sources)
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
	if d.lastSigned, err = bft.OpenLastSigned(cfg.Disk, cfg.stateDir()); err != nil {
		return nil, err
	}
	d.closers = append(d.closers, d.lastSigned.Close)
	// No vote is more than two heights past the last block that was marked.
	if voted := decide.StepNumbered(d.lastSigned.Number()).Height; voted > d.marked()+2 {
		cfg.Logger.Warn("this node has voted on a later block than its data and its watermark have, and signs nothing "+
			"before that; if that block was of a false history, use `ferry vouch`", "height", voted)
	}
	return d, nil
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

// beginFlush starts to sync the watermark and store the block that is owed. The driver goes on voting meanwhile.
func (d *disk) beginFlush() { d.store.begin(d.watermark.Sync) }

// flush returns once both are done.
func (d *disk) flush() error {
	d.beginFlush()
	return d.store.await()
}

func (d *disk) close() (err error) {
	if d.store != nil {
		d.store.storing.Wait()
	}
	for i := len(d.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, d.closers[i]())
	}
	return err
}
