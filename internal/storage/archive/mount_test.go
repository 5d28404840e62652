package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// unmounted returns a directory that was in use until an empty one took its place, and a way to bring it back.
func unmounted(t *testing.T) (d directory, mount func() error) {
	t.Helper()
	at := filepath.Join(t.TempDir(), "archive")
	d = restarted(t, at, filepath.Join(t.TempDir(), "note"))
	if err := errors.Join(os.Mkdir(at, 0o700), d.put(t.Context(), "port/a", nil), d.put(t.Context(), "port/b", nil),
		os.Rename(at, at+".away"), os.Mkdir(at, 0o700)); err != nil {
		t.Fatal(err)
	}
	return d, func() error { return errors.Join(os.Rename(at, at+".hidden"), os.Rename(at+".away", at)) }
}

func TestABareMountPointIsAnArchiveThatIsDown(t *testing.T) {
	d, mount := unmounted(t)
	_, errRead := get(t.Context(), d, object{name: "port/a"}, 1)
	for operation, err := range map[string]error{
		"read":   errRead,
		"list":   d.list(t.Context(), "port/", false, func(object) error { return nil }),
		"remove": d.remove(t.Context(), "port/a"),
		"write":  d.put(t.Context(), "port.recovery/c", nil),
	} {
		if err == nil || IsLoss(err) {
			t.Errorf("a %s gave %v", operation, err)
		}
	}
	if err := errors.Join(mount(), d.put(t.Context(), "port.recovery/c", nil)); err != nil {
		t.Errorf("once it is back: %v", err)
	}
}

func TestAnotherDirectoryWithTheLedgersFolderIsTheArchiveEvenOnceEmptied(t *testing.T) {
	d, _ := unmounted(t)
	folder := filepath.Join(d.path, "port")
	if err := errors.Join(os.Mkdir(folder, 0o700), d.put(t.Context(), "port.recovery/c", nil),
		os.RemoveAll(folder), os.RemoveAll(folder+".recovery"), d.put(t.Context(), "port/d", nil)); err != nil {
		t.Error(err)
	}
}

// restarted returns the directory as a node opens it at its next start.
func restarted(t *testing.T, path, note string) directory {
	t.Helper()
	d, err := openDirectory(path).notedIn(note)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestANodeThatStartsBesideABareMountPointLeavesNoCopyThere(t *testing.T) {
	d, mount := unmounted(t)
	if err := restarted(t, d.path, d.note).put(t.Context(), "port/c", nil); err == nil || IsLoss(err) {
		t.Errorf("a write gave %v", err)
	}
	if left, err := os.ReadDir(d.path); len(left) > 0 || err != nil {
		t.Errorf("the mount point has %v: %v", left, err)
	}
	if err := errors.Join(mount(), restarted(t, d.path, d.note).put(t.Context(), "port/c", nil)); err != nil {
		t.Errorf("once it is back: %v", err)
	}
}

func TestANodeStartsBesideAnArchiveThatWasEmptiedOrMoved(t *testing.T) {
	d, mount := unmounted(t)
	if err := errors.Join(mount(), os.RemoveAll(filepath.Join(d.path, "port"))); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{d.path, t.TempDir()} {
		if err := restarted(t, path, d.note).put(t.Context(), "port/c", nil); err != nil {
			t.Error(err)
		}
	}
}

func TestANewNodeThatStartsBesideABareMountPointLeavesNoCopyThere(t *testing.T) {
	d, mount := unmounted(t)
	d = restarted(t, d.path, filepath.Join(t.TempDir(), "note"))
	refusal := d.put(t.Context(), "port/c", nil)
	if err := mount(); err != nil {
		t.Fatal(err)
	}
	var wrong error
	if refusal == nil {
		_, wrong = get(t.Context(), d, object{name: "port/c"}, 1)
	}
	openbug.Shows(t, "A new node that starts while its archive is a bare mount point writes its copies there", wrong)
}
