package documents

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/storage/blob"
)

func TestOnlyTheLedgerAndGenerationThatOwnAStoreChangeIt(t *testing.T) {
	first := newRig(t, t.TempDir())
	first.ledger.generation = "1"
	u := first.upload()
	erase := func(network, generation string) error {
		r := newRig(t, first.dir)
		r.store.network, r.ledger.generation = network, generation
		r.ledger.erase(u.id)
		_, err := r.carryOutErasures(t.Context())
		return err
	}
	heir := newRig(t, first.dir)
	heir.ledger.generation = "2"
	heir.upload()
	for _, other := range [][2]string{{"test", "1"}, {"staging", "2"}, {"staging", "3"}} {
		if err := erase(other[0], other[1]); !errors.Is(err, errForeign) || !first.hasPart(u) {
			t.Fatalf("an erasure by %v gets %v", other, err)
		}
	}
	first.must(os.Truncate(filepath.Join(first.dir, "port", blob.MarkName), 0))
	if first.must(erase("staging", "1")); first.hasPart(u) {
		t.Error("a store that an operator has handed over keeps the document")
	}
}

func TestAStoreWithNoMarkIsTheFirstGenerations(t *testing.T) {
	first := newRig(t, t.TempDir())
	u := first.upload()
	first.must(os.Remove(filepath.Join(first.dir, "port", blob.MarkName)))
	for _, inherits := range []bool{false, true} {
		r := newRig(t, first.dir)
		r.ledger.generation, r.store.inherit = "1", func(_, marked string) bool { return inherits && marked == "0" }
		if err := r.shelf.wipe(t.Context(), u.copyName, new(search)); (err == nil) != inherits ||
			r.hasPart(u) == inherits {
			t.Errorf("if the generation inherits (%v), an erasure gets %v", inherits, err)
		}
	}
}

// A peer's call can put documents in use before the store's disk has ever been mounted.
func TestOnlyADocumentMarksANewPlace(t *testing.T) {
	r := newRig(t, t.TempDir())
	_, err := r.carryOutErasures(t.Context())
	r.must(err)
	_, err = r.store.try(t.Context())
	r.must(err)
	if r.sweep(); os.Remove(r.dir) != nil {
		t.Error("the place is no longer empty")
	}
}

// unmarkable has no room even for an empty file.
type unmarkable struct{ blob.Place }

func (unmarkable) SetMark(context.Context, string) error { return syscall.ENOSPC }

func TestAnOlderStoreThatTakesNoMarkIsReadAndErased(t *testing.T) {
	first := newRig(t, t.TempDir())
	u := first.upload()
	first.must(os.Remove(filepath.Join(first.dir, "port", blob.MarkName)))
	r := newRig(t, first.dir)
	r.place.Place = unmarkable{r.place.Place}
	_, err := r.shelf.readHead(t.Context(), u.copyName)
	r.must(err)
	if r.must(r.shelf.wipe(t.Context(), u.copyName, new(search))); r.hasPart(u) {
		t.Error("the part stays")
	}
}

func TestAServicesFolderMayBeALink(t *testing.T) {
	r := newRig(t, t.TempDir())
	u, folder, disk := r.upload(), filepath.Join(r.dir, "port", "echo"), filepath.Join(t.TempDir(), "echo")
	r.must(errors.Join(os.Rename(folder, disk), os.Symlink(disk, folder)))
	for _, each := range []*upload{u, r.upload()} {
		if size, err := r.shelf.soundSize(t.Context(), each.copyName, func() {}); size != each.Size {
			t.Errorf("the document has %d bytes: %v", size, err)
		}
	}
	if r.must(r.shelf.wipe(t.Context(), u.copyName, new(search))); r.hasPart(u) {
		t.Error("the part stays")
	}
	r.must(os.Rename(disk, disk+".away"))
	if _, err := r.shelf.readHead(t.Context(), u.copyName); isLost(err) {
		t.Errorf("with the disk away, the store says %v", err)
	}
}
