package store

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDeletedLargeValuesLeaveMemoryOnceNoReaderCanWantThem(t *testing.T) {
	const blocks, life, held = 70, 3, 50
	key := func(height uint64) []byte { return fmt.Append(nil, "body", height) }
	body := func(height uint64) []byte { return bytes.Repeat([]byte{byte(height)}, leastShedBytes) }
	options := Options{FS: vfs.NewMem(), GenerationBytes: 20 * leastShedBytes}
	s := mustOpen(t, "data", options)
	check := func(state *Snapshot) {
		t.Helper()
		for height := range uint64(blocks + 1) {
			var want []byte
			if height > 0 && height <= state.Height() && height+life > state.Height() {
				want = body(height)
			}
			if got := state.Get(key(height)); !bytes.Equal(got, want) {
				t.Fatalf("after block %d, body %d has %d bytes", state.Height(), height, len(got))
			}
		}
	}
	var bodies []weak.Pointer[byte]
	var early *Snapshot
	for height := uint64(1); height <= blocks; height++ {
		d, value := s.Begin(), body(height)
		bodies = append(bodies, weak.Make(&value[0]))
		d.Set(key(height), value)
		d.Delete(key(height - life))
		d.Seal()
		must(t, s.CommitAttested(recordAt(height, "unsigned"), recordAt(height, "signed")))
		if height%5 == 0 {
			s.shed(time.Now().Add(exportWithin))
		}
		if height == held {
			early = s.Final()
		}
		for back := range min(height, 6) {
			if export, err := s.Export(height - back); err == nil {
				check(export.snapshot)
				export.Release()
			} else if back == 0 || !errors.Is(err, ErrNoState) {
				t.Fatal(err)
			}
		}
	}
	check(early)
	early.Release()
	<-s.checkpointing
	runtime.GC()
	for i, value := range bodies[:blocks-life] {
		if value.Value() != nil {
			t.Errorf("body %d is still in memory", i+1)
		}
	}
	must(t, s.Close())
	s = mustOpen(t, "data", options)
	final := s.Final()
	check(final)
	final.Release()
	must(t, s.Close())
}
