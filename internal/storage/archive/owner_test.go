package archive

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestWhatRootWritesInADirectoryBelongsToItsUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can make files for another user")
	}
	const user = 65534
	dir := t.TempDir()
	must(t, os.Chown(dir, user, user))
	r := open(t, Config{Dir: dir, Secret: secret}).Recovery()
	must(t, r.Put(t.Context(), "g1/b0/copy", nil))
	must(t, r.Swap(t.Context(), "f1/gate", Absent, []byte("open")))
	must(t, r.Swap(t.Context(), "f1/gate", versionOf([]byte("open")), []byte("stopped")))
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != user {
			t.Errorf("%s is root's", path)
		}
		return err
	}))
}
