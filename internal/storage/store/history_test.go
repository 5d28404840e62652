package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

// shortRuns makes a store begin a history file about every five blocks.
func shortRuns(disk vfs.FS) Options { return Options{FS: disk, GenerationBytes: tiny, runBytes: 200} }

// copyState imports the state of another store's last block.
func copyState(t testing.TB, to, from *Store) {
	t.Helper()
	export, err := from.Export(from.Height())
	must(t, err)
	defer export.Release()
	state, err := to.BeginImport(recordAt(from.Height(), "signed"))
	must(t, err)
	defer state.Abandon()
	for next, more := []byte(nil), true; more; more = next != nil {
		var chunk []byte
		chunk, next, err = export.Chunk(next, 1000)
		must(t, err)
		must(t, state.Add(chunk))
	}
	must(t, state.Install())
}

func backfill(t testing.TB, s *Store, blocks uint64) {
	t.Helper()
	for first, last, found := s.Gap(); found && blocks > 0; first, last, found = s.Gap() {
		var records []*ledgerv1.Block
		for height := first; height <= min(last, first+6) && blocks > 0; height, blocks = height+1, blocks-1 {
			records = append(records, recordAt(height, "signed"))
		}
		must(t, s.Backfill(records))
	}
}

func TestForgottenHistoryFreesItsFiles(t *testing.T) {
	disk := vfs.NewMem()
	s := mustOpen(t, "data", shortRuns(disk))
	defer s.Close()
	fill(t, s, 50)
	must(t, s.Forget(1000))
	if _, err := s.Block(40); !errors.Is(err, ErrNoBlock) {
		t.Fatalf("got %v", err)
	}
	_, err := s.Block(50)
	must(t, err)
	if files := strings.Count(disk.String(), historyName); files != 1 {
		t.Fatalf("%d files are left:\n%s", files, disk)
	}
}

func TestPowerCutAtEveryWriteOfImportingAndForgetting(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	peer := mustOpen(t, "data", shortRuns(vfs.NewMem()))
	defer peer.Close()
	fill(t, peer, 50)

	type cut struct {
		disk                 *vfs.MemFS
		committed, forgotten uint64
	}
	var cuts []cut
	var mu sync.Mutex
	var committed, forgotten atomic.Uint64
	disk := vfs.NewCrashableMem()
	s := mustOpen(t, "data", shortRuns(disktest.Before(disk, func(string) error {
		mu.Lock()
		defer mu.Unlock()
		height := committed.Load()
		cuts = append(cuts, cut{disktest.PowerCut(disk, random), height, forgotten.Load()})
		return nil
	})))
	forget := func(height uint64) {
		forgotten.Store(height)
		must(t, s.Forget(height))
	}
	fill(t, s, 14)
	committed.Store(14)
	forget(8)
	copyState(t, s, peer)
	committed.Store(50)
	backfill(t, s, 10)
	if freeable, err := s.Cover(28); err != nil || freeable != 28 {
		t.Fatalf("covering part of the gap would free up to block %d: %v", freeable, err)
	}
	if first, _, _ := s.Gap(); first != 29 {
		t.Fatalf("the gap that is left starts at %d", first)
	}
	if _, err := s.Block(14); err != nil {
		t.Fatalf("covering deleted a block: %v", err)
	}
	forget(30)
	if first, last, _ := s.Gap(); first != 31 || last != 49 {
		t.Fatalf("the gap is from %d to %d", first, last)
	}
	fill(t, s, 62)
	committed.Store(62)
	backfill(t, s, 100)
	forget(58)
	must(t, s.Close())

	for i, cut := range cuts {
		s, err := Open("data", shortRuns(cut.disk))
		if err != nil {
			t.Fatalf("cut %d: %v\n%s", i, err, cut.disk)
		}
		backfill(t, s, 100)
		checkScriptedAfter(t, s, cut.committed, cut.forgotten)
		fill(t, s, s.Height()+2)
		must(t, s.Close())
		s = mustOpen(t, "data", shortRuns(cut.disk))
		checkScriptedAfter(t, s, cut.committed+2, cut.forgotten)
		must(t, s.Close())
	}
}
