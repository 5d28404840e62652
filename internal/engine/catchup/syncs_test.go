package catchup

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// A node gains on its ledger only if the syncs for a block take less than the interval. They are counted, and not
// timed, since a busy machine would slow the ledger too.
func TestANodeThatCopiesBlocksSyncsSeveralAtOnce(t *testing.T) {
	const blocks = 40
	nodes := withWholeLogs(t, newChain())
	var syncs atomic.Int64
	nodes[0].options.FS = errorfs.Wrap(nodes[0].options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			syncs.Add(1)
		}
		return nil
	}))
	nodes[0].restart()
	advance(rotationHeight+1, nodes...)
	advance(rotationHeight+1+blocks, nodes[1:]...)
	syncs.Store(0)
	must(t, nodes[0].Level(t.Context(), 0))
	taken := syncs.Load()
	nodes[0].check(rotationHeight + 1 + blocks)
	var wrong error
	if taken >= blocks {
		wrong = fmt.Errorf("%d blocks took %d syncs", blocks, taken)
	}
	openbug.Shows(t, "A node with a slow disk catches up slowly, or not at all while its ledger is busy", wrong)
}
