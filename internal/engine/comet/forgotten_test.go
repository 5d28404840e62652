package comet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/storage/store"
)

// forgetAll leaves a stopped node only its last attested block, as if the others had gone to an archive.
func (c *cluster) forgetAll(node int) {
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
	c.check(errors.Join(copied.Add(state), copied.Install(), short.Forget(height), short.Close(), whole.Close()))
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
