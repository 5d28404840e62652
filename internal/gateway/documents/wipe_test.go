package documents

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/wire/document"
)

// A bucket at its quota takes no object, however small, until something has been destroyed.
func TestA5AnErasureMakesRoomInAFullStore(t *testing.T) {
	r := newRig(t, t.TempDir())
	u, full := r.upload(), true
	r.place.before = func(verb, _ string) error {
		if full = full && verb == "put"; full {
			return syscall.ENOSPC
		}
		return nil
	}
	r.must(r.shelf.wipe(t.Context(), u.copyName, new(search)))
	if left, err := r.store.List(t.Context(), "echo/"); err != nil || len(left) != 1 || left[0].Name != u.tombstone() {
		t.Errorf("the store has %v, %v; want only the tombstone", left, err)
	}
}

func TestAnUploadThatFillsTheStoreGivesItsRoomBackAndCanBeRepeated(t *testing.T) {
	r := newRig(t, t.TempDir())
	refused := r.begin(document.Hash{1})
	if refused.leave(t.Context(), true, syscall.ENOSPC); r.hasPart(refused) {
		t.Error("its part stays")
	}
	again := r.begin(document.Hash{1})
	r.must(again.finish(t.Context()))
}

// A peer can have a folder's name logged, by naming it in a call that the sweep of release 0.7.0 then finds.
func TestA5ALoggedErasureOfAFoldersNameDestroysNothing(t *testing.T) {
	r := newRig(t, t.TempDir())
	for _, u := range []*upload{r.upload(), r.begin(document.Hash{1})} {
		folder, _ := document.ParseID(u.folder)
		r.ledger.erase(folder)
		_, err := r.carryOutErasures(t.Context())
		if r.must(err); !r.hasPart(u) {
			t.Errorf("the folder of %v is destroyed", u.id)
		}
	}
}

func TestA5TheErasureOfContentThatLostARaceSparesTheWinner(t *testing.T) {
	r := newRig(t, t.TempDir())
	winner, loser := r.begin(document.Hash{1}), r.begin(document.Hash{1})
	r.must(winner.finish(t.Context()))
	if err := loser.finish(t.Context()); !errors.Is(err, errOtherContent) {
		t.Fatalf("the second content gets %v", err)
	}
	if r.must(r.shelf.wipe(t.Context(), loser.copyName, new(search))); !r.hasPart(winner) {
		t.Error("the winner is destroyed")
	}
	if r.must(r.shelf.wipe(t.Context(), winner.copyName, new(search))); r.hasPart(winner) || r.hasPart(loser) {
		t.Error("the winner's erasure leaves parts")
	}
}

func TestA5AnErasureThatCannotBeDoneHoldsUpNoOtherAndIsShown(t *testing.T) {
	r := newRig(t, t.TempDir())
	uploads := []*upload{r.upload(), r.upload(), r.upload(), r.upload(), r.upload()}
	for _, u := range uploads {
		r.ledger.erase(u.id)
	}
	held := true
	r.place.before = func(verb, name string) error {
		if held && verb == "destroy" && strings.Contains(name, uploads[0].folder) {
			return errors.New("it is held")
		}
		return nil
	}
	_, err := r.carryOutErasures(t.Context())
	r.must(err)
	for i, u := range uploads {
		if r.hasPart(u) != (i == 0) {
			t.Errorf("erasure %d has left its part: %v", i, r.hasPart(u))
		}
	}
	if err := r.pay(t.Context()); err == nil || r.Trouble() == "" {
		t.Errorf("while one is held, the gateway gets %v and says %q", err, r.Trouble())
	}
	held = false
	if r.must(r.pay(t.Context())); r.hasPart(uploads[0]) || r.Trouble() != "" {
		t.Errorf("once it is free, the gateway says %q", r.Trouble())
	}
}

func TestA5ABackupThatIsCopiedOverTheStoreIsErasedAgainWithNoRestart(t *testing.T) {
	r, backup := newRig(t, t.TempDir()), filepath.Join(t.TempDir(), "backup")
	carryOut := func() {
		_, err := r.carryOutErasures(t.Context())
		r.must(err)
	}
	u := r.upload()
	carryOut()
	r.must(os.CopyFS(backup, os.DirFS(r.dir)))
	r.ledger.erase(u.id)
	carryOut()
	for _, folder := range []string{partsOf("echo", u.folder), u.folderName(), bookmarksFolder} {
		r.must(os.CopyFS(filepath.Join(r.dir, "port", folder), os.DirFS(filepath.Join(backup, "port", folder))))
	}
	if carryOut(); r.hasPart(u) {
		t.Error("the part stays")
	}
}

func TestA5AHeldBookmarkHoldsUpNoErasure(t *testing.T) {
	r := newRig(t, t.TempDir())
	uploads := []*upload{r.upload(), r.upload(), r.upload()}
	_, err := r.carryOutErasures(t.Context())
	r.must(err)
	r.place.before = func(verb, name string) error {
		if verb == "destroy" && name == bookmarkOf(nil) {
			return errors.New("it is held")
		}
		return nil
	}
	for _, u := range uploads {
		r.ledger.erase(u.id)
	}
	for _, want := range []uint64{0, 3} {
		if from, err := r.carryOutErasures(t.Context()); err != nil || from != want || r.hasPart(uploads[2]) {
			t.Errorf("a pass begins at %d, not %d, and gets %v", from, want, err)
		}
	}
}

// A backup that was made while erasures went on may have a document from before its own bookmark.
func TestA5ABookmarkThatGoesBackHasTheWholeLogCheckedAgain(t *testing.T) {
	r, backup := newRig(t, t.TempDir()), filepath.Join(t.TempDir(), "backup")
	other, bookmarks := newRig(t, r.dir), filepath.Join(r.dir, "port", bookmarksFolder)
	other.gateway = r.ledger
	eraseOne := func(gateways ...*rig) {
		r.ledger.erase(r.upload().id)
		for _, gateway := range gateways {
			_, err := gateway.carryOutErasures(t.Context())
			r.must(err)
		}
	}
	eraseOne(other, r)
	r.must(os.CopyFS(backup, os.DirFS(bookmarks)))
	eraseOne(r, other)
	if eraseOne(other, r); len(r.putBack)+len(other.putBack) > 0 {
		t.Fatal("two gateways take each other's work for a backup")
	}
	r.must(os.CopyFS(bookmarks, os.DirFS(backup)))
	if eraseOne(r); len(r.putBack) == 0 {
		t.Error("while erasures go on, the backup is not noticed")
	}
}

func TestA5ABackupWithNoBookmarkIsNoticed(t *testing.T) {
	r := newRig(t, t.TempDir())
	u := r.upload()
	r.ledger.erase(u.id)
	_, err := r.carryOutErasures(t.Context())
	r.must(err)
	if r.sample(t.Context()); len(r.putBack) > 0 {
		t.Fatal("a sound store is taken for a backup")
	}
	r.must(r.shelf.put(t.Context(), u.folderName()+headName, nil))
	if r.sample(t.Context()); len(r.putBack) == 0 {
		t.Error("the head that has come back is not noticed")
	}
}
