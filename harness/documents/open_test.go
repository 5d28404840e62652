package documents_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestABackupHasTheLedgersDocuments(t *testing.T) {
	t.Parallel()
	w := start(t, func(port, _ *member) { port.Engine, port.BlockMS = netfile.Comet, 100 })
	content, backup := random(100), t.TempDir()
	w.send("k", content)
	w.OK("backup", "port", backup)
	var wrong error
	if w.holders(backup, content) == nil {
		wrong = errors.New("no file of the backup has the document")
	}
	openbug.Shows(t, "`ferry backup` leaves out the documents", wrong)
}

func TestAStoresFilesDoNotShowItsDocuments(t *testing.T) {
	t.Parallel()
	w, content := start(t, nil), random(100)
	w.send("k", content)
	var wrong error
	if w.holders(w.store("port"), content) != nil {
		wrong = errors.New("a file of the store has the document in the clear")
	}
	openbug.Shows(t, "Stored documents, kits and backups are not encrypted", wrong)
}

// Runs that start together nearly always overlap, so a few rounds of them are sure to.
func TestRunsOfOneCommandThatOverlapLeaveOneUpload(t *testing.T) {
	t.Parallel()
	w := start(t, nil)
	var wrong error
	for round := 0; round < 20 && wrong == nil; round++ {
		const parts = 8
		content, key := random(parts*mib), fmt.Sprint("k", round)
		line := []string{"call", "port/echo", "customs/echo", "--key", key, "--attach", w.file("bill", content)}
		var runs sync.WaitGroup
		for range 4 {
			runs.Go(func() {
				if said, err := w.Command(t.Context(), line...).CombinedOutput(); err != nil {
					t.Errorf("%v:\n%s", err, said)
				}
			})
		}
		runs.Wait()
		if kept := len(w.finished(w.store("port"), content)); kept > parts {
			wrong = fmt.Errorf("the store has %d parts for a document of %d", kept, parts)
		}
	}
	openbug.Shows(t, "`--attach` can leave a spare upload for a day", wrong)
}
