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
	d = openDirectory(at)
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

func TestANodeThatStartsBesideABareMountPointLeavesNoCopyThere(t *testing.T) {
	d, mount := unmounted(t)
	d = openDirectory(d.path)
	refusal := d.put(t.Context(), "port/c", nil)
	if err := mount(); err != nil {
		t.Fatal(err)
	}
	var wrong error
	if refusal == nil {
		_, wrong = get(t.Context(), d, object{name: "port/c"}, 1)
	}
	openbug.Shows(t, "A node that starts while its archive is a bare mount point writes its copies there", wrong)
}
