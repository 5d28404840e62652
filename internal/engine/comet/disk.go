package comet

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/state"
	cmtstore "github.com/cometbft/cometbft/store"

	"tidewater.example/ferry/internal/store"
	"tidewater.example/ferry/internal/watermark"
)

// disk is all of a node's storage. CometBFT's blocks are the authority: the store holds only
// attested blocks, and is brought up to them by replay.
type disk struct {
	store     *store.Store
	watermark *watermark.File
	blocks    *cmtstore.BlockStore
	states    state.Store
	evidence  dbm.DB
	closers   []func() error
}

func openDisk(cfg *Config) (_ *disk, err error) {
	d := new(disk)
	defer func() {
		if err != nil {
			err = errors.Join(err, d.close())
		}
	}()
	if d.store, err = store.Open(filepath.Join(cfg.DataDir, "ledger"), store.Options{Logger: cfg.Logger}); err != nil {
		return nil, err
	}
	d.closers = append(d.closers, d.store.Close)
	// The app commits each record whole, so one that a crash kept out of the history needs no repair.
	for _, record := range d.store.Unattested() {
		if err := d.store.Attest(record); err != nil {
			return nil, err
		}
	}

	db, err := openBlockDB(filepath.Join(cfg.DataDir, "blocks"), cfg.Logger)
	if err != nil {
		return nil, fmt.Errorf("open CometBFT's database in %s: %w", cfg.DataDir, err)
	}
	d.closers = append(d.closers, db.Close)
	d.blocks = cmtstore.NewBlockStore(dbm.NewPrefixDB(db, []byte("b")))
	d.states = state.NewStore(dbm.NewPrefixDB(db, []byte("s")), state.StoreOptions{DiscardABCIResponses: true})
	d.evidence = dbm.NewPrefixDB(db, []byte("e"))

	// Where there are peers, they stand in for a lost watermark.
	alone := len(cfg.Nodes) == 1
	if d.watermark, err = watermark.Open(vfs.Default, cfg.Watermark, !alone || d.store.Height() == 0); err != nil {
		return nil, err
	}
	d.closers = append(d.closers, d.watermark.Close)
	if attested := int64(d.watermark.Mark().Height); alone && attested > 0 && d.blocks.Height() <= attested {
		return nil, fmt.Errorf("%w: it attested block %d, %s ends at block %d, and there is no other node to catch up from",
			ErrBehind, attested, cfg.DataDir, d.blocks.Height())
	}
	return d, nil
}

func (d *disk) close() (err error) {
	for i := len(d.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, d.closers[i]())
	}
	return err
}
