package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/store/disktest"
)

// The power is cut before every write of enough checkpoints for files of keys to be merged.
func TestPowerCutAtEveryWriteOfMergingKeys(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, "data", Options{FS: disk, GenerationBytes: tiny})
	fill(t, s, 30)
	must(t, s.Close())

	var cuts []*vfs.MemFS
	s = mustOpen(t, "data", Options{GenerationBytes: tiny, FS: disktest.Before(disk, func(path string) error {
		if disk.PathBase(path) == keysName || disk.PathBase(disk.PathDir(path)) == keysName {
			cuts = append(cuts, disktest.PowerCut(disk, random), disktest.PowerCut(disk, random))
		}
		return nil
	})})
	fill(t, s, 200)
	s.tables.keys.merges.Wait()
	if files, written := s.keyFiles(), s.tables.keys.counted().last; uint64(files) > written/2 {
		t.Errorf("%d files are left of %d", files, written)
	}
	must(t, s.Close())
	for _, cut := range cuts {
		s := mustOpen(t, "data", Options{FS: cut, GenerationBytes: tiny})
		checkScripted(t, s, 30)
		if names, _ := cut.List("data/" + keysName); len(names) != s.keyFiles() {
			t.Fatalf("%d of %v are in use", s.keyFiles(), names)
		}
		must(t, s.Close())
	}
}

func TestRefusalLeavesTheKeys(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(t, "data", Options{FS: disk, GenerationBytes: tiny})
	fill(t, s, 40)
	must(t, s.Close())
	before, err := disk.List("data/" + keysName)
	must(t, errors.Join(err, disk.RemoveAll("data/"+tablesName)))
	if _, err := Open("data", Options{FS: disk}); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
	if after, _ := disk.List("data/" + keysName); len(before) == 0 ||
		!slices.Equal(slices.Sorted(slices.Values(after)), slices.Sorted(slices.Values(before))) {
		t.Fatalf("%v became %v", before, after)
	}
}
