package files_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

func TestAFileThatIsReplacedIsOldOrNewAfterAnyLossOfPower(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	expect := func(cut vfs.FS, allowed ...string) {
		t.Helper()
		if got, err := files.Read(cut, "name"); err != nil || !slices.Contains(allowed, string(got)) {
			t.Errorf("it holds %q, %v; want one of %q", got, err, allowed)
		}
	}
	if err := files.Replace(disk, "name", []byte("old")); err != nil {
		t.Fatal(err)
	}
	err := files.Replace(disktest.Before(disk, func(string) error {
		for range 20 {
			expect(disktest.PowerCut(disk, random), "old", "new")
		}
		return nil
	}), "name", []byte("new"))
	if err != nil {
		t.Fatal(err)
	}
	expect(disk.CrashClone(vfs.CrashCloneCfg{}), "new")
}
