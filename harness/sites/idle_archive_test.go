package sites_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// The restarts lose the copies that waited for the archive, and no call follows its return.
func TestAnIdleLedgerMendsItsArchiveWhenThatReturns(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, false)
	w.Until("the first span is archived", func() bool { return len(objects(archive, "port/*/*.manifest")) > 0 })
	w.Must(os.Rename(archive, archive+".away"))
	w.Eventually("call port/echo bank/echo --key meanwhile", "executed")
	w.Stop("relay-0", "relay-1")
	for _, node := range w.Network.Ledger("port").Nodes {
		w.Revive(node.Name)
	}
	w.Succeeds("admin token create port last --services *")
	height, since := uint64(0), time.Now()
	w.Until("the ledger is idle", func() bool {
		if now := w.height(); now != height {
			height, since = now, time.Now()
		}
		return height > 0 && time.Since(since) > 3*time.Second
	})
	w.Must(os.Rename(archive+".away", archive))
	w.Eventually("calls port/echo --from archive", "meanwhile")
}

func TestAnArchiveThatIsPutBackFromACopyGetsItsSpansAgain(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first", "executed")
	copied := filepath.Join(t.TempDir(), "copy")
	w.whilePaused(func() { w.copy(archive, copied) })
	spans := func(dir string) int { return len(objects(dir, "port/*/*.manifest")) }
	w.Until("the nodes have archived a further span, and seen a checkpoint", func() bool {
		w.Try("call", "port/echo", "bank/echo", "--detach")
		return spans(archive) > spans(copied) && !slices.ContainsFunc(portNodes, func(node string) bool {
			return w.Metric(node, "ferry_history_unarchived_blocks") >= 64 ||
				w.Metric(node, "ferry_offsite_checkpoint_height") == 0
		})
	})
	had := spans(archive)
	w.whilePaused(func() { w.Must(errors.Join(os.Rename(archive, archive+".lost"), os.Rename(copied, archive))) })
	w.Until("the archive has each span", func() bool { return spans(archive) >= had })
}
