package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

var journaling = Options{GenerationBytes: 4 * tiny, journalBytes: tiny}

func noise(seed uint64, size int) []byte {
	out := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(out)
	return out
}

func transactionAt(height uint64) []byte { return noise(height, 6000) }

// segmentAt has two payloads of a block's transaction, in another order.
func segmentAt(height uint64) (key, body []byte) {
	tx := transactionAt(height)
	return fmt.Append(nil, "segment", height), slices.Concat([]byte("head"), tx[3003:], []byte("next"), tx[11:2990])
}

func commitSegment(s *Store) error {
	d := s.Begin()
	height := d.Height()
	d.Set(segmentAt(height))
	d.Seal()
	defer func() { <-s.checkpointing }()
	return s.CommitAttested(recordAt(height, "unsigned"), recordAt(height, "signed"))
}

func fillJournaled(t *testing.T, s *Store, height uint64) {
	for s.Height() < height {
		must(t, s.Journal(s.Height()+1, [][]byte{transactionAt(s.Height() + 1)}))
		must(t, commitSegment(s))
	}
}

func checkSegments(t *testing.T, s *Store) {
	t.Helper()
	final := s.Final()
	defer final.Release()
	for height := uint64(1); height <= s.Height(); height++ {
		key, body := segmentAt(height)
		if !bytes.Equal(final.Get(key), body) {
			t.Fatalf("%s is wrong", key)
		}
		changes, err := s.Changes(height, 1, 1)
		if !errors.Is(err, ErrNoBlock) && (err != nil || !bytes.Equal(changes[0].Writes, appendWrite(nil, key, body))) {
			t.Fatalf("a sibling gets other writes for block %d, or %v", height, err)
		}
	}
}

func filesOf(t *testing.T, disk vfs.FS, prefix string) (paths []string, size int64) {
	numbers, err := directory{disk, "data"}.numbered(prefix)
	must(t, err)
	for _, number := range numbers {
		path := "data/" + numberedName(prefix, number)
		info, err := disk.Stat(path)
		must(t, err)
		paths, size = append(paths, path), size+info.Size()
	}
	return paths, size
}

func sizeOfFile(t *testing.T, disk vfs.FS, name string) int64 {
	info, err := disk.Stat("data/" + name)
	must(t, err)
	return info.Size()
}

func TestAPayloadInTheJournalIsNotLoggedAgain(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(t, "data", Options{FS: disk})
	fillJournaled(t, s, 10)
	must(t, s.Close())
	if _, size := filesOf(t, disk, logPrefix); size > 10*200 {
		t.Errorf("the log has %d bytes", size)
	}
	s = mustOpen(t, "data", Options{FS: disk})
	checkSegments(t, s)
	must(t, s.Close())
}

func TestAPreparedBlockIsLoggedWithItsQuotesAndADiscardedOneIsNot(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(t, "data", Options{FS: disk})
	for height := uint64(1); height <= 10; height++ {
		must(t, s.Journal(height, [][]byte{transactionAt(height)}))
		d := s.Begin()
		key, body := segmentAt(height)
		if height%2 == 0 {
			body = transactionAt(height)
		}
		d.Set(key, body)
		d.Seal()
		if s.Prepare(); s.log.prepared.flags != quotedBit {
			t.Fatalf("block %d is left to its commit to quote", height)
		}
		if height%2 == 0 {
			s.Discard(1)
			must(t, commitSegment(s))
		} else {
			must(t, s.CommitAttested(recordAt(height, "unsigned"), recordAt(height, "signed")))
		}
	}
	must(t, s.Close())
	if _, size := filesOf(t, disk, logPrefix); size > 10*200 {
		t.Errorf("the log has %d bytes", size)
	}
	s = mustOpen(t, "data", Options{FS: disk})
	checkSegments(t, s)
	must(t, s.Close())
}

func TestPowerCutAtEveryWriteWithAJournal(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	type cut struct {
		disk                 *vfs.MemFS
		journaled, committed uint64
	}
	var cuts []cut
	reused := 0
	var journaled, committed atomic.Uint64
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
	s := mustOpen(t, "data", journaling.on(disktest.Before(disk, func(string) error {
		cuts = append(cuts, cut{journaled: journaled.Load(), committed: committed.Load()})
		cuts[len(cuts)-1].disk = disktest.PowerCut(disk, random)
		return nil
	})))
	s.Share()
	for height := uint64(1); height <= 60; height++ {
		must(t, s.Journal(height, [][]byte{transactionAt(height)}))
		journaled.Store(height)
		if last := s.journal.last(); last.size < sizeOfFile(t, disk, journalName(last.number)) {
			reused++
		}
		must(t, commitSegment(s))
		committed.Store(height)
	}
	must(t, s.Close())
	if reused == 0 {
		t.Error("no file was written over")
	}
	if paths, _ := filesOf(t, disk, journalPrefix); paths[0] < "data/"+journalName(10) {
		t.Errorf("%s is still there", paths[0])
	}
	for _, c := range cuts {
		s := mustOpen(t, "data", journaling.on(c.disk))
		if s.Height() < c.committed {
			t.Fatalf("block %d is lost", c.committed)
		}
		for height := c.journaled; height > 0 && height+JournalHeights > s.Height(); height-- {
			if got, err := s.Journaled(height); len(got) != 1 || !bytes.Equal(got[0], transactionAt(height)) {
				t.Fatalf("block %d has %d entries, and %v", height, len(got), err)
			}
		}
		for _, record := range s.Unattested() {
			must(t, s.Attest(record))
		}
		fillJournaled(t, s, s.Height()+1)
		must(t, s.Close())
		s = mustOpen(t, "data", journaling.on(c.disk))
		checkSegments(t, s)
		must(t, s.Close())
	}
}

func TestTheJournalLastsAsLongAsTheLogsThatASiblingNeeds(t *testing.T) {
	s := mustOpen(t, "data", journaling.on(vfs.NewMem()))
	s.Share()
	fillJournaled(t, s, 1)
	export, err := s.Export(1)
	must(t, err)
	fillJournaled(t, s, 60)
	_, err = s.Changes(2, 1, 1)
	must(t, err)
	checkSegments(t, s)
	export.Release()
	must(t, s.Close())
}

func TestADamagedJournalIsRefused(t *testing.T) {
	flip := func(at int64) func(vfs.FS, string) error {
		return func(disk vfs.FS, path string) error { return files.Resync(disk, path, []byte("damage"), at) }
	}
	for name, damage := range map[string]func(vfs.FS, string) error{
		"a payload": flip(1000), "a header": flip(2), "the file": vfs.FS.Remove,
	} {
		disk := vfs.NewMem()
		s := mustOpen(t, "data", Options{FS: disk})
		fillJournaled(t, s, 3)
		must(t, errors.Join(s.Close(), damage(disk, "data/"+journalName(1))))
		if _, err := Open("data", Options{FS: disk}); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without %s: %v", name, err)
		}
	}
}

func TestASearchThatDoesNotPayStopsAndThenRests(t *testing.T) {
	j, sources := new(journal), []source{{bytes: transactionAt(1)}}
	known, fruitless := newLargeWrite(segmentAt(1)), newLargeWrite([]byte("key"), noise(2, 2000))
	if j.quoted(&writes{large: append(slices.Repeat([]largeWrite{fruitless}, 100), known)}, sources) != nil {
		t.Error("the search went on to the end")
	}
	for block := range restingBlocks + 1 {
		if found := j.quoted(&writes{large: []largeWrite{known}}, sources) != nil; found != (block == restingBlocks) {
			t.Errorf("block %d after it has quotes: %v", block, found)
		}
	}
}

func TestASearchRestsAfterListingFarMoreThanItQuoted(t *testing.T) {
	known := &writes{large: []largeWrite{newLargeWrite(segmentAt(1))}}
	for unquoted, rests := range map[int]bool{100 << 10: false, 4 << 20: true} {
		j, sources := new(journal), []source{{bytes: noise(2, unquoted)}, {bytes: transactionAt(1)}}
		first, second := j.quoted(known, sources), j.quoted(known, sources)
		if first == nil || rests != (second == nil) {
			t.Errorf("beside %d bytes, the two blocks have %d and %d parts", unquoted, len(first), len(second))
		}
	}
}

func FuzzQuotes(f *testing.F) {
	f.Add(noise(1, 2000), 100, 900, []byte("between"))
	f.Add(make([]byte, 2000), 0, 2000, []byte{0})
	f.Add(bytes.Repeat([]byte("<amount>10</amount>"), 100), 7, 1500, []byte("<amount>"))
	f.Fuzz(func(t *testing.T, tx []byte, from, to int, between []byte) {
		if from < 0 || to < from || to > len(tx) {
			return
		}
		j := &journal{writer: writer{dir: directory{fs: vfs.NewMem()}}}
		must(t, j.append(1, [][]byte{between, tx}, journalBytes))
		value := slices.Concat(tx[from:to], between, tx)
		w := &writes{packed: between, large: []largeWrite{newLargeWrite([]byte("key"), value)}}
		if quoted := j.quoted(w, j.sourcesOf(1)); quoted != nil {
			if got, err := j.unquoted(slices.Concat(quoted...)); !bytes.Equal(got, slices.Concat(w.parts()...)) {
				t.Fatalf("the writes come back changed, or with %v", err)
			}
		}
	})
}

// BenchmarkQuotes has a block of 1 MiB, whose payloads are all in its transactions or all new.
func BenchmarkQuotes(b *testing.B) {
	for _, payload := range []int{200, 1400, 20000} {
		for seed, name := range []string{"known", "new"} {
			sources := []source{{bytes: noise(0, 1<<20)}}
			body := bytes.Join(slices.Collect(slices.Chunk(noise(uint64(seed), 1<<20), payload)), noise(2, 23))
			w := &writes{large: []largeWrite{newLargeWrite([]byte("key"), body)}}
			b.Run(fmt.Sprint(name, payload), func(b *testing.B) {
				b.SetBytes(int64(len(body)))
				left := 0
				for b.Loop() {
					left = sizeOf(new(journal).quoted(w, sources))
				}
				b.ReportMetric(float64(left)/float64(len(body)), "left")
			})
		}
	}
}
