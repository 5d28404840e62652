package watermark

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/store/disktest"
)

func markAt(height uint64) Mark { return Mark{Height: height, Digest: [32]byte{byte(height)}} }

// written returns the path of a watermark that was advanced to each height up to the given one.
func written(t *testing.T, height uint64) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "watermark")
	f := mustOpen(t, path)
	for h := range height {
		if err := f.Advance(markAt(h + 1)); err != nil {
			t.Fatal(err)
		}
	}
	if err := f.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func mustOpen(t *testing.T, path string) *File {
	t.Helper()
	f, err := Open(vfs.Default, path, true)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestNeverSignsTwoBlocksAtOneHeight(t *testing.T) {
	f := mustOpen(t, written(t, 5))
	defer f.Close()
	if err := f.Advance(markAt(5)); err != nil {
		t.Errorf("the same block again: %v", err)
	}
	for _, mark := range []Mark{markAt(4), {Height: 5, Digest: [32]byte{9}}} {
		if f.Advance(mark) == nil || f.Mark() != markAt(5) {
			t.Errorf("advancing to %v left %v", mark, f.Mark())
		}
	}
}

func TestTornWriteLeavesTheMarkBefore(t *testing.T) {
	for height := uint64(2); height <= 3; height++ {
		path := written(t, height)
		contents, _ := os.ReadFile(path)
		contents[int(height%2)*slotBytes+markBytes-1] ^= 1
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
		f := mustOpen(t, path)
		if f.Mark() != markAt(height-1) {
			t.Errorf("after a torn write of %d the mark is %d", height, f.Mark().Height)
		}
		f.Close()
	}
}

func TestDamagedFileIsNotTakenForANewOne(t *testing.T) {
	for _, size := range []int{0, 100, 2 * slotBytes} {
		path := written(t, 3)
		if err := os.WriteFile(path, make([]byte, size), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(vfs.Default, path, true); err == nil {
			t.Errorf("opened %d zero bytes", size)
		}
	}
}

func TestUsedKeysNeedTheirFile(t *testing.T) {
	if _, err := Open(vfs.Default, filepath.Join(t.TempDir(), "watermark"), false); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("got %v", err)
	}
}

func TestOneSignerAtATime(t *testing.T) {
	path := written(t, 1)
	defer mustOpen(t, path).Close()
	if _, err := Open(vfs.Default, path, true); err == nil {
		t.Fatal("opened twice")
	}
}

func TestAPowerCutTakesANotedMarkAndLeavesTheOneBefore(t *testing.T) {
	disk := vfs.NewCrashableMem()
	f, err := Open(disk, "watermark", true)
	if err == nil {
		err = errors.Join(f.Advance(markAt(1)), f.Note(markAt(2)))
	}
	if err != nil || f.Mark() != markAt(2) {
		t.Fatal(f, err)
	}
	f, err = Open(disk.CrashClone(vfs.CrashCloneCfg{}), "watermark", true)
	if err != nil || f.Mark() != markAt(1) {
		t.Fatal(f, err)
	}
}

func TestAMarkThatAStartFindsAfterAFailedSyncIsOnTheDisk(t *testing.T) {
	failing := false
	disk := disktest.NewWriteback(func(string) bool { return failing })
	f, err := Open(disk, "watermark", true)
	check(t, err, f.Advance(markAt(1)))
	if failing = true; f.Advance(markAt(2)) == nil {
		t.Fatal("the sync did not fail")
	}
	failing = false
	check(t, f.Close())
	for _, when := range []string{"a restart", "a remount"} {
		f, err := Open(disk, "watermark", false)
		check(t, err)
		if f.Mark() != markAt(2) {
			t.Errorf("after %s the mark is at %d", when, f.Mark().Height)
		}
		check(t, f.Close(), disk.Remount())
	}
}
