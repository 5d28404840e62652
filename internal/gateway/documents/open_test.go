package documents

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/txn"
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

// sweepLateDocument has a gateway end after a document's seal, or after its head, and before its word to the ledger.
func sweepLateDocument(t *testing.T, rules uint32, withHead bool) (*rig, document.ID) {
	r := newRig(t, t.TempDir())
	r.ledger.rules = rules
	h := head{Manifest: &document.Manifest{Size: 1, Parts: make([]document.Hash, 1)}}
	h.copyName, h.folder = copyName{"echo", h.ID()}, h.ID().String()
	r.must(errors.Join(r.shelf.markTransfer(t.Context(), h.copyName, h.folder, h.Size, "bank"),
		r.shelf.seal(t.Context(), &h)))
	if withHead {
		r.must(r.shelf.writeHead(t.Context(), &h))
	}
	r.age()
	r.sweep()
	return r, h.id
}

func TestADocumentThatComesAsItsCallEndsIsNotBarred(t *testing.T) {
	for _, withHead := range []bool{true, false} {
		r, id := sweepLateDocument(t, txn.StrayRules, withHead)
		told, want := r.ledger.strays, string(id[:])+"bank"
		if len(r.ledger.log) > 0 || len(told) != 1 || told[0].Index != 1 || string(told[0].Body) != want {
			t.Errorf("with a head: %v. The ledger has the erasures %v, and the strays %v", withHead, r.ledger.log, told)
		}
	}
	var wrong error
	if r, _ := sweepLateDocument(t, txn.StrayRules-1, true); len(r.ledger.log) > 0 {
		wrong = errors.New("the ledger has erased it")
	}
	openbug.Shows(t, "Under rules 7, a document that becomes whole just as its call ends is barred a day later", wrong)
}

// vouchForDecayed has a part decay some time after it was written.
func vouchForDecayed(t *testing.T, after time.Duration) error {
	r := newRig(t, t.TempDir())
	u := r.upload()
	r.must(os.WriteFile(filepath.Join(r.dir, "port", u.partName(0)), make([]byte, u.Size), 0o600))
	r.must(os.Chtimes(filepath.Join(r.dir, "port", u.partName(0)), time.Time{}, time.Now().Add(-after)))
	r.must(os.Chtimes(filepath.Join(r.dir, "port", u.folderName(), headName), time.Time{}, time.Now()))
	size, err := r.shelf.soundSize(t.Context(), u.copyName, func() {})
	if r.must(err); size > 0 {
		return errors.New("the gateway vouches for it")
	}
	return nil
}

func TestA2NoCallIsSavedWithAPartThatHasDecayed(t *testing.T) {
	if err := vouchForDecayed(t, time.Hour); err != nil {
		t.Error(err)
	}
	wrong := vouchForDecayed(t, time.Second)
	openbug.Shows(t, "The first call with a document that has only just decayed is saved", wrong)
}
