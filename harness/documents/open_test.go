package documents_test

import (
	"errors"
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
