package comet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
)

// forgetAll leaves a stopped node only its last attested block, as if the others had gone to an archive.
func (c *cluster) forgetAll(node int) {
	c.keepOnlyState(node, func(whole, short *store.Store) { c.check(short.Forget(whole.Attested())) })
}

// forgetWrites leaves a stopped node its history and no log, so that its peers can only copy its state.
func (c *cluster) forgetWrites(node int) {
	c.keepOnlyState(node, func(whole, short *store.Store) {
		var records []*ledgerv1.Block
		for height := uint64(1); height < whole.Attested(); height++ {
			record, err := whole.Block(height)
			c.check(err)
			records = append(records, record)
		}
		c.check(short.Backfill(records))
	})
}

func (c *cluster) keepOnlyState(node int, finish func(whole, short *store.Store)) {
	dir := filepath.Join(c.data(node), "ledger")
	c.check(os.Rename(dir, dir+"-whole"))
	whole, err := store.Open(dir+"-whole", store.Options{})
	c.check(err)
	short, err := store.Open(dir, store.Options{})
	c.check(err)
	height := whole.Attested()
	record, err := whole.Block(height)
	c.check(err)
	export, err := whole.Export(height)
	c.check(err)
	state, _, err := export.Chunk(nil, 8<<20)
	c.check(err)
	export.Release()
	copied, err := short.BeginImport(record)
	c.check(err)
	c.check(errors.Join(copied.Add(state), copied.Install()))
	finish(whole, short)
	c.check(errors.Join(short.Close(), whole.Close()))
}

func TestValidatorReturnsAfterItsPeersHaveForgottenItsUnattestedBlock(t *testing.T) {
	c := newCluster(t, 4, nil)
	c.save(0)
	c.stop(0)
	// A crash tore the last record of its history.
	history := filepath.Join(c.data(0), "ledger", "history")
	info, err := os.Stat(history)
	c.check(err)
	c.check(os.Truncate(history, info.Size()-1))

	for last := c.save(1) + 20; c.save(1) < last; {
		continue
	}
	for node := 1; node < 4; node++ {
		c.stop(node)
		c.forgetAll(node)
		c.start(node)
		c.save(node)
	}
	c.start(0)
	c.stop(1)
	c.save(2) // needs its vote
}
