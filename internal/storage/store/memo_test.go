package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOldKeysAreRememberedAndNeverTakenForEachOther(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: tiny})
	defer s.Close()
	// Some are too long for an entry of the draft, and there are more than the memo holds.
	key := func(i int) []byte { return fmt.Appendf(nil, "%0*d", 1+i%(2*longKey), i) }
	for _, round := range []string{"first", "second"} {
		d := s.Begin()
		for i := 0; i < 3*memoSlots; i += 2 {
			d.Set(key(i), fmt.Append(nil, round, i))
		}
		d.Seal()
		must(t, s.Commit(recordAt(s.Height()+1, "")))
		fill(t, s, s.Height()+60)
		final := s.Final()
		for i := range 3 * memoSlots {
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
