package sim

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

func TestALaterBlockKeepsAnEmptyLedgerFromItsGenesisOrStopsIt(t *testing.T) {
	f := newFixture(t)
	keys, err := f.heldKeys()
	must(t, err)
	seen, err := quorum.Attest(f.Genesis.Root, keys, quorum.Header{Height: 1 << 20, TimeMs: time.Now().UnixMilli()})
	must(t, err)
	var down atomic.Bool
	f.Sources = []hindsight.Source{{Name: "the archive", Ask: func(context.Context, hindsight.Tip) ([][]byte, error) {
		if down.Swap(false) {
			return nil, os.ErrDeadlineExceeded
		}
		return [][]byte{seen}, nil
	}}}
	for _, want := range []string{"is empty", "ends at block"} {
		f.inMemory(vfs.NewMem())
		want = "the archive holds an attestation of block 1048576, and this data " + want
		if err := f.serve().wait(); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want %q", err, want)
		}
		down.Store(true)
	}
}
