package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/store/disktest"
)

// testdata/format-1 was written by 99ee7c5. Each of its 40 blocks sets a key of its own and deletes the one
// from 15 blocks before. The last has no attestation.
func TestPowerCutAtEveryWriteOfOpeningFormat1(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	disk := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, disk, "testdata/format-1", "data", vfs.CloneSync)
	must(t, err)
	must(t, directory{disk, ""}.sync())

	var cuts []*vfs.MemFS
	s := mustOpen(t, "data", Options{GenerationBytes: tiny, FS: disktest.Before(disk, func(string) error {
		cuts = append(cuts, disktest.PowerCut(disk, random))
		return nil
	})})
	fill(t, s, 60)
	must(t, s.Close())

	for _, cut := range append(cuts, disk) {
		s := mustOpen(t, "data", Options{FS: cut})
		final := s.Final()
		for height := uint64(1); height <= 40; height++ {
			if kept := final.Get(fmt.Append(nil, "block ", height)) != nil; kept != (height > 25) {
				t.Fatalf("the key of block %d is kept: %v", height, kept)
			}
			record, err := s.Block(height)
			if height > s.Attested() {
				record, err = s.Logged(height)
			}
			if err != nil || string(record.GetLogs()) != fmt.Sprint("logs of ", height) {
				t.Fatalf("block %d is %v, %v", height, record, err)
			}
		}
		if last := final.Get([]byte("last")); string(last) != "40" {
			t.Fatalf("the state is that of block %s", last)
		}
		final.Release()
		must(t, s.Close())
	}
}
