package store

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"tidewater.example/ferry/internal/wire/kv"
)

// R11: blocks are sealed, discarded, committed and lost in any order, and every snapshot, however
// old, keeps showing the state that a map has at its height.
func TestAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		options := Options{FS: vfs.NewMem(), GenerationBytes: 1 << 9}
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		s, err := Open("data", options)
		check(err)
		chain := []kv.Memory{{}} // the committed state, then each unfinalized one
		held := map[*Snapshot]kv.Memory{}
		closeStore := func() {
			for snapshot, want := range held {
				check(differs(snapshot, want))
				snapshot.Release()
			}
			clear(held)
			check(s.Close())
		}
		seal := func(t *rapid.T) {
			d, want := s.Begin(), maps.Clone(chain[len(chain)-1])
			for range rapid.IntRange(0, 20).Draw(t, "operations") {
				key := scriptKey(rapid.IntRange(0, 15).Draw(t, "key"))
				if rapid.Bool().Draw(t, "prefetch") {
					d.Prefetch(slices.Values(rapid.SliceOfN(rapid.Map(rapid.IntRange(0, 2*groupKeys), scriptKey), 0,
						2*groupKeys).Draw(t, "wished")))
				}
				switch value := rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "value"); len(value) {
				case 0:
					d.Delete(key)
					want.Delete(key)
				case 1:
					d.Set(key, value)
					want.Set(key, value)
				default:
					if got := d.Get(key); !bytes.Equal(got, want.Get(key)) {
						t.Fatalf("%s is %q, want %q", key, got, want.Get(key))
					}
				}
			}
			d.Seal()
			chain = append(chain, want)
			held[s.Tip()] = want
		}
		commit := func() {
			check(s.Commit(recordAt(s.Height()+1, "")))
			chain = chain[1:]
			held[s.Final()] = chain[0]
		}
		t.Repeat(map[string]func(*rapid.T){
			"seal": seal,
			"advance": func(t *rapid.T) {
				for range rapid.IntRange(1, 6).Draw(t, "blocks") {
					seal(t)
					commit()
				}
			},
			"abandon": func(*rapid.T) {
				d := s.Begin()
				d.Set(scriptKey(0), []byte("abandoned"))
				d.Abandon()
			},
			"discard": func(t *rapid.T) {
				n := rapid.IntRange(0, len(chain)-1).Draw(t, "depth")
				s.Discard(n)
				chain = chain[:len(chain)-n]
			},
			"checkpoint": func(*rapid.T) { <-s.checkpointing },
			"reopen": func(*rapid.T) {
				closeStore()
				s, err = Open("data", options)
				check(err)
				chain = chain[:1]
				held[s.Tip()] = chain[0]
			},
		})
		closeStore()
	})
}

func TestSnapshotsAreReadWhileBlocksCommit(t *testing.T) {
	s := mustOpen(t, t.TempDir(), Options{GenerationBytes: tiny})
	const height = 150
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for at := uint64(0); at < height && s.Err() == nil; {
				tip := s.Tip()
				at = tip.Height()
				if err := differs(tip, scriptedState(at)); err != nil {
					t.Errorf("at height %d: %v", at, err)
				}
				tip.Release()
			}
		})
	}
	fill(t, s, height)
	readers.Wait()
	must(t, s.Close())
}

func TestMemoryAndLogStayBoundedAsHistoryGrows(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: tiny})
	defer s.Close()
	fill(t, s, 1000)
	files, err := s.log.dir.numbered(logPrefix)
	must(t, err)
	if weight := s.epoch.memory.held(); weight > 3*tiny || len(files) > 2 {
		t.Fatalf("%d bytes are cached and %d log files are kept", weight, len(files))
	}
	checkScripted(t, s, 1000)
}

// held is the weight of a generation's own blocks and those that it inherited.
func (g *generation) held() int {
	weight := g.weight
	for _, block := range g.blocks[:g.inherited] {
		weight += blockOverheadBytes + sizeOf(block.parts())
		for range block.all() {
			weight += writeOverheadBytes
		}
	}
	return weight
}

func TestLargeBlockSpansSeveralTables(t *testing.T) {
	dir := t.TempDir()
	s := mustOpen(t, dir, Options{GenerationBytes: tiny})
	const keys = 50_000
	pair := func(i int) (key, value []byte) {
		return fmt.Appendf(nil, "big/%x", i*7919), bytes.Repeat([]byte{byte(i)}, 1+i%400)
	}
	d := s.Begin()
	for i := range keys {
		d.Set(pair(i))
	}
	d.Seal()
	must(t, s.Commit(recordAt(1, "")))
	fill(t, s, 40)
	must(t, s.Close())

	s = mustOpen(t, dir, Options{})
	defer s.Close()
	final := s.Final()
	defer final.Release()
	for i := range keys {
		if key, value := pair(i); !bytes.Equal(final.fromTables(tagOf(key), key), value) {
			t.Fatalf("%s is %x", key, final.fromTables(tagOf(key), key))
		}
	}
}

func TestCheckpointOrdersAnyKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefix := make([]byte, rapid.SampledFrom([]int{0, 5, 16, 600}).Draw(t, "prefix"))
		keys := rapid.SliceOfDistinct(rapid.SliceOfN(rapid.ByteRange(0, 1), 0, 20),
			func(k []byte) string { return string(k) }).Draw(t, "keys")
		// Only many keys with one beginning are sorted by counting.
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for i := range rapid.SampledFrom([]int{0, 100, 1000}).Draw(t, "more") {
			keys = append(keys, fmt.Appendf(nil, "%c%x/%d", 2+random.IntN(3), random.Uint64()>>random.IntN(64), i))
		}
		var writes []byte
		var want, got []string
		for _, key := range keys {
			key = slices.Concat(prefix, key)
			writes, want = appendWrite(writes, key, nil), append(want, string(key))
		}
		g := newGeneration(0)
		g.add(readLayer(writes), 0)
		blocks, last := g.blocks, g.successor().unsuperseded(1)
		for key := range blocks.sorted(last) {
			got = append(got, string(key))
		}
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	})
}

func TestSortedDigestDependsOnTheWritesAlone(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem()})
	defer s.Close()
	digest := func(write func(d *Draft)) string {
		d := s.Begin()
		defer d.Abandon()
		write(d)
		sum := d.SortedDigest()
		return hex.EncodeToString(sum[:])
	}
	a, b, c := []byte("a"), []byte("b"), []byte("c")
	parent := s.Begin()
	parent.Set(b, a)
	parent.Seal()
	// printf 'ferry/writes/v2\0\1\1ab\1\0b' | sha256sum
	const want = "acbd5ee10024d636654569c2816abe07b7b02c7448011f061792082a5dad3bf0"
	for name, write := range map[string]func(d *Draft){
		"in order":    func(d *Draft) { d.Set(a, b); d.Delete(b) },
		"reversed":    func(d *Draft) { d.Delete(b); d.Set(a, b) },
		"overwritten": func(d *Draft) { d.Set(a, c); d.Set(b, c); d.Set(a, b); d.Delete(b) },
		"prefetched":  func(d *Draft) { d.Prefetch(slices.Values([][]byte{c, b})); d.Set(a, b); d.Delete(b) },
		"of nothing":  func(d *Draft) { d.Delete(c); d.Set(a, b); d.Delete(b) },
		"short-lived": func(d *Draft) { d.Get(c); d.Set(c, a); d.Delete(c); d.Set(a, b); d.Delete(b) },
		"after reads": func(d *Draft) { d.Get(c); d.Get(b); d.Set(a, b); d.Delete(b) },
	} {
		if got := digest(write); got != want {
			t.Errorf("%s: %s", name, got)
		}
	}
	if digest(func(d *Draft) { d.Set(a, b) }) == want || digest(func(d *Draft) { d.Set(a, c); d.Delete(b) }) == want {
		t.Error("other writes have the same digest")
	}
}

// R11: a record can be read only once it is durable and attested.
func TestBlocksGoInOrder(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem()})
	defer s.Close()
	if s.Commit(recordAt(1, "")) == nil {
		t.Error("committed a block that was not sealed")
	}
	s.Begin().Seal()
	if s.Attest(recordAt(1, "")) == nil || s.Commit(recordAt(2, "")) == nil {
		t.Error("attested an unfinalized block, or committed out of turn")
	}
	must(t, s.Commit(recordAt(1, "")))
	for height := range uint64(3) {
		if _, err := s.Block(height); !errors.Is(err, ErrNoBlock) {
			t.Errorf("block %d: %v", height, err)
		}
	}
	must(t, s.Attest(recordAt(1, "")))
	if s.Attest(recordAt(1, "")) == nil {
		t.Error("attested a block twice")
	}
}

func TestRecordsOutliveCheckpointsUntilAttested(t *testing.T) {
	options := Options{FS: vfs.NewMem(), GenerationBytes: tiny}
	s := mustOpen(t, "data", options)
	fill(t, s, 15)
	for height := s.Height() + 1; height <= 100; height++ {
		d := s.Begin()
		script(d, height)
		d.Seal()
		must(t, s.Commit(recordAt(height, "unsigned")))
	}
	must(t, s.Close())
	s = mustOpen(t, "data", options)
	defer s.Close()
	checkScripted(t, s, 100)
}
