package files_test

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

func TestAFileThatWasToldToSyncIsDurableOnceItIsClosed(t *testing.T) {
	disk := vfs.NewCrashableMem()
	afterCrash := func() string {
		file, err := disk.CrashClone(vfs.CrashCloneCfg{}).Open("log")
		if err != nil {
			t.Fatal(err)
		}
		content, _ := io.ReadAll(file)
		return string(content)
	}
	file, err := files.SyncedOnClose{FS: disk}.Create("log", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.Write([]byte("block"))
	if err := errors.Join(err, file.SyncData(), files.SyncDir(disk, "")); err != nil || afterCrash() != "" {
		t.Errorf("it has synced %q before it is closed: %v", afterCrash(), err)
	}
	if err := file.Close(); err != nil || afterCrash() != "block" {
		t.Errorf("it has synced %q: %v", afterCrash(), err)
	}
}
