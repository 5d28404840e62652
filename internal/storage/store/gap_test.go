package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/wire/kv"
)

func TestAGapSparesSeeksAndHidesNoKey(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: vfs.NewMem(), GenerationBytes: tiny})
	defer s.Close()
	key := func(i int) []byte { return fmt.Appendf(nil, "D%04d", i) }
	d, want := s.Begin(), kv.Memory{}
	for _, present := range [][]byte{key(100), key(101), key(400), key(900), []byte("K0123456789abcdef")} {
		d.Set(present, present)
		want.Set(present, present)
	}
	d.Seal()
	must(t, s.Commit(recordAt(1, "")))
	fill(t, s, 60)
	must(t, s.epoch.tables.read(func(c *cursor) {
		check := func(key []byte) {
			if got := c.get(key); !bytes.Equal(got, want.Get(key)) {
				t.Errorf("%s is %q, want %q", key, got, want.Get(key))
			}
		}
		for i := range 1000 {
			check(key(i))
			check(fmt.Append(nil, "K", i)) // of the permanent keys' kind, though not one of them
		}
		check([]byte("K0123456789abcdef"))
		for i := 999; i >= 0; i-- {
			check(key(i))
		}
		for i := 401; i < 900; i++ {
			check(key(i))
		}
		if !c.inGap(key(401)) || !c.inGap(key(899)) || c.inGap(key(400)) || c.inGap(key(900)) {
			t.Errorf("the gap is %+v", c.gaps['D'])
		}
	}))
}
