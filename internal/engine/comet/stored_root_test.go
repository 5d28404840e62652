package comet_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/ops/directory"
)

// An admin that has missed a rotation may have only such a node to ask.
func TestALoneNodeNamesItsValidatorsThoughItsLastBlockIsUnattested(t *testing.T) {
	c := newCluster(t, 4, nil)
	c.save(0)
	c.stop(c.all()...)
	// A crash tore the last record of its history.
	history := filepath.Join(c.data(0), "ledger", "history")
	info, err := os.Stat(history)
	c.check(err)
	c.check(os.Truncate(history, info.Size()-1))

	c.start(0)
	c.until("the node names its validators", func() bool {
		return len(directory.RootsNamed(t.Context(), c.ledger.Nodes[:1])) == 1
	})
}
