package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/wire/kv"
)

func TestOldKeysAreRememberedAndNeverTakenForEachOther(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: tiny})
	defer s.Close()
	const keys = 20 * tiny / memoShare
	// Some are too long for an entry of the draft, and there are more than the memo holds.
	key := func(i int) []byte { return fmt.Appendf(nil, "%0*d", 1+i%(2*longKey), i) }
	for _, round := range []string{"first", "second"} {
		d := s.Begin()
		for i := 0; i < keys; i += 2 {
			d.Set(key(i), fmt.Append(nil, round, i))
		}
		d.Seal()
		must(t, s.Commit(recordAt(s.Height()+1, "")))
		fill(t, s, s.Height()+60)
		final := s.Final()
		for i := range keys {
			var want []byte
			if i%2 == 0 {
				want = fmt.Append(nil, round, i)
			}
			got := final.Get(key(i))
			remembered, found := final.epoch.tables.memo.get(tagOf(key(i)), key(i))
			if !bytes.Equal(got, want) || !found || !bytes.Equal(remembered, want) {
				t.Fatalf("%s is %q and remembered (%v) as %q, want %q", key(i), got, found, remembered, want)
			}
		}
		final.Release()
	}
}

func TestACheckpointKeepsTheMemoTrue(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem()})
	defer s.Close()
	key := []byte("pair")
	for _, value := range [][]byte{[]byte("first"), []byte("second"), nil, make([]byte, 2*maxMemoBytes), {1}, nil} {
		d := s.Begin()
		d.write(key, value)
		d.Seal()
		must(t, s.Commit(recordAt(s.Height()+1, "")))
		for written := s.Height(); s.epoch.memory.base < written; s.target = 1 {
			s.Begin().Seal()
			must(t, s.Commit(recordAt(s.Height()+1, "")))
			<-s.checkpointing
		}
		final := s.Final()
		_, remembered := final.epoch.tables.memo.get(tagOf(key), key)
		small := value != nil && len(value) < maxMemoBytes
		if got := final.Get(key); !bytes.Equal(got, value) || remembered != small {
			t.Fatalf("got %.9q, want %.9q; it was remembered: %v", got, value, remembered)
		}
		final.Release()
	}
}

func TestReadsAreTrueAcrossCheckpointsWithAnySizeOfMemo(t *testing.T) {
	var keys [][]byte
	for i := range scriptKeys {
		keys = append(keys, scriptKey(i))
	}
	for _, generationBytes := range []int{tiny, defaultGenerationBytes} {
		s, want := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: generationBytes}), kv.Memory{}
		for height := uint64(1); height <= 200; height++ {
			s.target = 1
			must(t, commitScripted(s))
			script(want, height)
			d := s.Begin()
			if height%2 == 0 {
				d.Prefetch(slices.Values(keys))
			}
			must(t, differs(d, want))
			d.Abandon()
		}
		must(t, s.Close())
	}
}
