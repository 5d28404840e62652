package documents

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/document"
)

func TestA5AnErasureFindsPartsThatABackupHasWithNoRecord(t *testing.T) {
	r := newRig(t, t.TempDir())
	u := r.upload()
	for _, folder := range []string{u.folderName(), recordsFolder, looseFolder} {
		r.must(os.RemoveAll(filepath.Join(r.dir, "port", folder)))
	}
	var wrong error
	if r.must(r.shelf.wipe(t.Context(), u.copyName, new(search))); r.hasPart(u) {
		wrong = errors.New("the part stays")
	}
	openbug.Shows(t, "An erasure misses parts that a backup has with no head and no record", wrong)
}

func TestADocumentThatComesAsItsCallEndsIsNotBarred(t *testing.T) {
	r := newRig(t, t.TempDir())
	h := head{Manifest: &document.Manifest{Size: 1, Parts: make([]document.Hash, 1)}}
	h.copyName, h.folder = copyName{"echo", h.ID()}, h.ID().String()
	r.must(errors.Join(r.shelf.mark(t.Context(), "echo", h.folder, h.folder), r.shelf.seal(t.Context(), &h),
		r.shelf.writeHead(t.Context(), &h)))
	r.age()
	var wrong error
	if r.sweep(); len(r.ledger.log) > 0 {
		wrong = errors.New("the ledger has erased it")
	}
	openbug.Shows(t, "A document that becomes whole just as its call ends is barred a day later", wrong)
}

func TestA2NoCallIsSavedWithAPartThatHasDecayed(t *testing.T) {
	r := newRig(t, t.TempDir())
	u := r.upload()
	r.must(os.WriteFile(filepath.Join(r.dir, "port", u.partName(0)), make([]byte, u.Size), 0o600))
	r.must(os.Chtimes(filepath.Join(r.dir, "port", u.partName(0)), time.Time{}, time.Now().Add(-time.Hour)))
	size, err := r.shelf.soundSize(t.Context(), u.copyName)
	if r.must(err); size > 0 {
		err = errors.New("the gateway vouches for it")
	}
	openbug.Shows(t, "The first call with a document that has decayed is saved", err)
}
