package history

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/internal/storage/catalog"
)

func TestNodesKeepWhatOneOfThemCouldDestroy(t *testing.T) {
	t.Parallel()
	// The bucket would pass the probe, which cannot see its lifecycle.
	g, bucket := newVersionedGroup(t)
	g.versioned = false
	n := g.start(0, g.disk())
	n.awaitTended(t)
	must(t, n.free(t.Context()))
	bucket.Down.Store(true)
	n.checkReads(t)
}

func TestABlockThatCanBeReadAgainIsArchivedBeforeItLeaves(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	g.list(1)
	n := startUntold(t, g.config(0), g.disk().damage(9, 9))
	n.latest.Store(g.blocks[chainBlocks])
	must(t, n.tendNew(t.Context()))
	n.disk.setFault(nil, 9, 9)
	if must(t, n.free(t.Context())); n.disk.First() <= forgettable {
		t.Fatal("the blocks have not left")
	}
	n.checkReads(t)
}

func TestAnObjectThatCannotBeReplacedKeepsItsBlocksOnTheNodeAndHoldsUpNoLaterSpan(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	g.list(1)
	n := startUntold(t, g.config(0), g.disk())
	n.Published(g.blocks[catalog.FirstOf(2)])
	n.awaitTended(t)
	n.stop()
	parts := slices.Concat(objects(g.place, 0, "*.blocks"), objects(g.place, 1, "*.blocks"))
	remove(t, parts)
	must(t, os.Mkdir(parts[0], 0o700))

	n = g.start(0, n.disk)
	n.awaitTrouble(t, fewCopies, "blocks 1 to 64")
	until(t, "the second span is written again", func() bool { return len(objects(g.place, 1, "*.blocks")) == 1 })
	if err := n.free(t.Context()); err == nil || !n.disk.isWhole() {
		t.Fatalf("freeing gave %v", err)
	}
	must(t, os.Remove(parts[0]))
	n.awaitForgotten(t)
	n.checkReads(t)
}

func TestAMoveOutlastsAnOutageOfTheFormerPlaceAndReplacesWhatWasCopiedInPart(t *testing.T) {
	t.Parallel()
	former, next := t.TempDir(), t.TempDir()
	config, d := archivedIn(t, former)
	must(t, os.CopyFS(next, os.DirFS(former)))
	must(t, errors.Join(os.Truncate(objects(next, 0, "*.blocks")[0], 100), os.Rename(former, former+".down")))
	config.Archive = openArchiveAs(t, next, config.Key, config.Key)
	n := start(t, config, d)
	if _, err := n.Block(t.Context(), 1); !errors.Is(err, ErrOutOfReach) || !strings.Contains(err.Error(), former) {
		t.Errorf("a block that is yet to move gave %v", err)
	}
	n.awaitTrouble(t, fewCopies, "blocks 1 to 64")
	must(t, os.Rename(former+".down", former))
	until(t, "the move is over", func() bool { return !n.isMoving() })
	n.stop()
	must(t, os.RemoveAll(former))
	start(t, config, d).checkReads(t)
}

func TestANodeFetchesASpansManifestOnceAtMostToArchiveIt(t *testing.T) {
	t.Parallel()
	_, bucket := newVersionedGroup(t)
	var fetches atomic.Uint64
	g := newGroup(t, 1, guarded(t, bucket, func(r *http.Request) bool {
		if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".manifest") {
			fetches.Add(1)
		}
		return true
	}))
	g.list(1)
	n := startUntold(t, g.config(0), g.disk())
	n.History.stop()
	n.workers.Wait()
	n.latest.Store(g.blocks[chainBlocks])
	for round := range uint64(2) {
		if must(t, n.tend(t.Context(), 0)); fetches.Load() != round {
			t.Fatalf("%d fetches by round %d", fetches.Load(), round)
		}
	}
}
