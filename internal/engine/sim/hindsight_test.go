package sim

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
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
	ask := func(context.Context, hindsight.Tip) ([][]byte, error) {
		if down.Load() {
			return nil, os.ErrDeadlineExceeded
		}
		return [][]byte{seen}, nil
	}
	f.Sources = hindsight.Fixed(hindsight.Source{Name: "the archive", Ask: ask}, hindsight.Proceeding())
	for _, want := range []string{"is empty", "ends at block"} {
		f.inMemory(vfs.NewMem())
		want = "the archive holds an attestation of block 1048576, and this data " + want
		s := f.serve()
		if down.Load() { // The archive comes back once the ledger has begun.
			s.follow(t, 1, func(*ledgerv1.Block) bool { return true })
			down.Store(false)
		}
		if err := s.wait(); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want %q", err, want)
		}
		down.Store(true)
	}
}

func TestAWatermarkFromABackupIsTakenOnceItsBlockIsArchived(t *testing.T) {
	f := newFixture(t)
	c := f.mustOpen()
	backup, err := os.ReadFile(f.Watermark)
	must(t, err)
	// The history begins another file, and can drop the first, once it has enough bytes.
	for _, err = c.store.Block(1); err == nil; _, err = c.store.Block(1) {
		record := &ledgerv1.Block{Height: c.store.Height() + 1, Results: make([]byte, 6<<20)}
		_, _ = rand.Read(record.Results)
		c.store.Begin().Seal()
		must(t, c.commit(&block{record: record, root: f.Genesis.Root}))
		must(t, c.store.Forget(record.GetHeight()))
	}
	last := c.store.Height()
	must(t, errors.Join(c.close(), os.WriteFile(f.Watermark, backup, 0o600)))
	c = f.mustOpen()
	if next := advance(t, c).GetHeight(); next != last+1 {
		t.Errorf("block %d follows block %d", next, last)
	}
	must(t, c.close())
}
