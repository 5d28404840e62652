package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/wire/kv"
)

// Keys are added at one end of a range and deleted at the other, but some stay, come back or never existed.
func TestDeletingNeighboursSparesTheKeysBetweenThem(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	const perBlock, window, blocks = 50, 30, 150
	key := func(i int) []byte { return fmt.Appendf(nil, "D%06d", i) }
	options := Options{FS: vfs.NewMem(), GenerationBytes: tiny}
	s, want := mustOpen(t, "data", options), kv.Memory{}
	ranges := false
	for height := range blocks {
		d := s.Begin()
		script(d, d.Height())
		script(want, d.Height())
		for i := height * perBlock; i < (height+1)*perBlock; i++ {
			added, old, other := random.IntN(50) > 0, i-window*perBlock, random.IntN(100*(i+1))
			deleted := old >= 0 && random.IntN(100) > 0
			for _, state := range []kv.Store{d, want} {
				if added {
					state.Set(key(i), key(height))
				}
				if deleted {
					state.Delete(key(old))
				}
				if other < i {
					state.Set(key(other), key(height))
				}
			}
		}
		d.Seal()
		must(t, s.Commit(recordAt(uint64(height+1), "")))
		must(t, s.Attest(recordAt(uint64(height+1), "")))
		<-s.checkpointing
		levels, err := s.tables.db.SSTables(pebble.WithProperties())
		must(t, err)
		for _, level := range levels {
			for _, table := range level {
				ranges = ranges || table.Properties.NumRangeDeletions > 0
			}
		}
	}
	if must(t, s.Close()); !ranges {
		t.Error("no range was deleted")
	}
	s = mustOpen(t, "data", options)
	defer s.Close()
	final := s.Final()
	defer final.Release()
	must(t, differs(final, want))
	for i := range blocks * perBlock {
		if got := final.Get(key(i)); !bytes.Equal(got, want.Get(key(i))) {
			t.Fatalf("%s is %q, want %q", key(i), got, want.Get(key(i)))
		}
	}
}

func TestEachRangeAtAQueuesHeadCoversAllThatWentBefore(t *testing.T) {
	const perBlock, window = 50, 30
	key := func(i int) []byte { return fmt.Appendf(nil, "D%06d", i) }
	s := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: tiny})
	defer s.Close()
	starts := map[string]bool{}
	for height := range 100 {
		d := s.Begin()
		d.Set([]byte{'C', byte(height)}, []byte("stays"))
		for i := height * perBlock; i < (height+1)*perBlock; i++ {
			d.Set(key(i), key(i))
			d.Delete(key(max(0, i-window*perBlock)))
		}
		d.Seal()
		must(t, s.Commit(recordAt(uint64(height+1), "")))
		must(t, s.Attest(recordAt(uint64(height+1), "")))
		<-s.checkpointing
		must(t, s.tables.db.ScanInternal(t.Context(), 0, []byte("s"), []byte("t"), nil,
			func(start, _ []byte, _ pebble.SeqNum) error {
				starts[string(start)] = true
				return nil
			}, nil, nil, nil))
	}
	if !starts["sD"] {
		t.Errorf("ranges start at %v", starts)
	}
	final := s.Final()
	defer final.Release()
	for height := range 100 {
		live := height >= 100-window
		if final.Get([]byte{'C', byte(height)}) == nil || (final.Get(key(height*perBlock)) != nil) != live {
			t.Fatalf("the keys of block %d are wrong", height+1)
		}
	}
}

// Groups end at all ages, so their members are in Pebble, in memory or in both. Some stay, and lose members singly.
func TestAGroupEndsWithItsHead(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	head := func(group int) []byte { return fmt.Appendf(nil, "D%05d", group) }
	options := Options{FS: vfs.NewMem(), GenerationBytes: tiny}
	s, want := mustOpen(t, "data", options), kv.Memory{}
	defer func() { must(t, s.Close()) }()
	var open []int
	for height := 1; height <= 300; height++ {
		d := s.Begin()
		open = append(open, height)
		ending := min(int(random.ExpFloat64()*3), len(open)-1)
		changed, member := open[random.IntN(len(open))], byte(random.IntN(20))
		for _, state := range []kv.Store{d, want} {
			state.Set(head(height), []byte("head"))
			for i := range byte(20) {
				state.Set(append(head(height), 0xff, i), head(height))
			}
			state.Delete(append(head(changed), 0xff, member))
			state.Set(append(head(changed), member), head(height))
			if height%100 > 30 {
				state.Delete(head(open[ending]))
			}
			if height%7 == 0 {
				state.Delete(head(height))
			}
		}
		open = slices.DeleteFunc(open, func(group int) bool { return want.Get(head(group)) == nil })
		d.Seal()
		must(t, s.Commit(recordAt(uint64(height), "")))
		must(t, s.Attest(recordAt(uint64(height), "")))
		<-s.checkpointing
		if height%70 == 0 {
			must(t, s.Close())
			s = mustOpen(t, "data", options)
		}
		if got := exported(t, s); !maps.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("after block %d the state has %d keys, want %d", height, len(got), len(want))
		}
	}
}

func exported(t *testing.T, s *Store) kv.Memory {
	export, err := s.Export(s.Height())
	must(t, err)
	defer export.Release()
	state := kv.Memory{}
	for from, more := []byte(nil), true; more; more = from != nil {
		var chunk writes
		chunk.packed, from, err = export.Chunk(from, 2000)
		must(t, err)
		for key, value := range chunk.all() {
			state.Set(key, value)
		}
	}
	return state
}
