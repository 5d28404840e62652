package history

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/storage/catalog"
)

// seated is a node's config in a ledger of four validators, whose other nodes are spares.
func (g *group) seated(rank int) Config {
	config := g.config(rank)
	config.Vouch = func(_ context.Context, names []string) bool {
		return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name > "3" })) > 1
	}
	return config
}

func TestAnEmptyNodeWaitsForNoArchiveThatHangs(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	g.startAndForget(2)
	var gaveUp atomic.Bool
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Done():
			gaveUp.Store(true)
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(hung.Close)
	g.place = buckettest.URLAt(hung.Listener.Addr().String())
	n := g.start(3, g.disk().without(forgettable))
	n.awaitCovered(t)
	if n.awaitProof(t, g.needed.Load()); gaveUp.Load() {
		t.Error("it first waited out a request to the archive")
	}
}

func TestEmptyNodesThatNoSiblingCanTellGoByTheArchive(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	g.startAndForget(1)
	bucket.Down.Store(true)
	nodes := []*node{g.start(1, g.disk().without(forgettable)), g.start(2, g.disk().without(forgettable))}
	if nodes[0].siblingsDropped(t.Context(), 1) {
		t.Error("it goes without blocks on one sibling's word")
	}
	bucket.Down.Store(false)
	for _, n := range nodes {
		n.awaitCovered(t)
		n.checkReads(t)
	}
}

func TestThreeNodesWithNoNotesDoNotWaitForTheFourth(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	g.startAndForget(1)[0].stop()
	g.dirs[0] = t.TempDir()
	for _, n := range g.startAll(g.disk().freed(), g.disk().freed(), g.disk().freed()) {
		n.awaitCovered(t)
		n.awaitProof(t, g.needed.Load())
		n.awaitIndex(t)
		n.checkReads(t)
		checkFind(t, n, g.blocks, g.topics)
	}
}

func TestOnlyValidatorsTellAnEmptyNodeWhatHasLeftAndNoSpareIsWaitedFor(t *testing.T) {
	t.Parallel()
	_, bucket := newVersionedGroup(t)
	g := newGroup(t, 10, bucket.URL)
	g.versioned = true
	g.list(1)
	for _, rank := range []int{0, 4, 5, 6, 7} {
		g.start(rank, g.disk()).awaitForgotten(t)
	}
	second := g.start(1, g.disk())
	second.awaitForgotten(t)
	second.stop()
	bucket.Down.Store(true)
	n := start(t, g.seated(3), g.disk().without(forgettable))
	if n.siblingsDropped(t.Context(), 1) || n.keepVouched(t.Context(), g.needed.Load()) == nil {
		t.Fatal("it believes one validator and four spares")
	}

	for _, spare := range g.running[4:8] {
		spare.Load().stop()
	}
	g.start(1, second.disk)
	n.awaitCovered(t)
	n.awaitProof(t, g.needed.Load())
}

func TestAValidatorAndASpareVouchForNoOldSpan(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 5, t.TempDir())
	g.archiveOld(g.blocks, 5)
	g.dirs[3] = t.TempDir()
	g.start(0, g.fullDisk())
	g.start(4, g.fullDisk())
	n := startUntold(t, g.seated(3), g.fullDisk())
	if pin, _ := n.pin(t.Context(), 0); pin != nil {
		t.Fatal("their pin was taken")
	}
	g.start(1, g.fullDisk())
	until(t, "it takes the pin of two validators", func() bool {
		pin, _ := n.pin(t.Context(), 0)
		return pin != nil
	})
}

func TestP3AnEmptyNodeTakesNoFalsePageFromASiblingOrTheArchive(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	g.startAndForget(1)[0].stop()
	config := g.config(3)
	g.place = ""
	other, _ := drawChain(chainBlocks + 1)
	faulty := g.start(1, &disk{blocks: other})
	faulty.awaitTended(t)
	remove(t, objects(g.bucketDir+"/.versions", 0, "*.manifest/*"))
	entry, _ := catalog.EntryOf(g.state.memory, 0)
	forged := faulty.pageFrom(0, faulty.disk.Block).Encode()
	must(t, config.Archive.Span(0, entry.Key).PutManifest(t.Context(), forged))

	n := start(t, config, g.disk().freed())
	n.awaitIndex(t)
	checkFind(t, n, g.blocks, g.topics)
	n.checkReads(t)
}

// An idle ledger makes no block until its nodes answer, so they cannot wait for the gap to grow old.
func TestRestoredDataGoesWithoutItsNewestArchivedBlocks(t *testing.T) {
	t.Parallel()
	const gap = chainBlocks / catalog.SpanBlocks * catalog.SpanBlocks
	config, whole := archivedIn(t, t.TempDir())
	config.NotesDir = t.TempDir()
	restored := func() *disk { return (&disk{blocks: whole.blocks, state: whole.state}).without(gap) }
	stopped, err := OpenIdle(config, restored(), slog.New(slog.DiscardHandler))
	must(t, err)
	must(t, stopped.Cover(gap))
	stopped.Close()

	n := startUntold(t, config, restored())
	if n.disk.covered != gap {
		t.Fatalf("it waits for the blocks from %d to %d", n.disk.covered+1, gap)
	}
	n.checkReads(t)
}
