package history

import (
	"errors"
	"os"
	"testing"

	"tidewater.example/ferry/internal/storage/store"
)

// awaitAccounted returns once a node has done all that it will about the spans that could be freed.
func awaitAccounted(t *testing.T, n *node) {
	t.Helper()
	until(t, "all is archived", func() bool { return n.archived.Load() == chainBlocks/SpanBlocks })
	must(t, newArchiver(n.History).free(t.Context()))
}

func TestNodesKeepWhatOneOfThemCouldDestroy(t *testing.T) {
	g := newGroup(t)
	g.unversioned = true
	n, d := g.start(0, 0)
	awaitAccounted(t, n)
	for _, object := range objects(g.dir, "blocks") {
		must(t, os.WriteFile(object, []byte("junk"), 0o600))
	}
	if d.gone() != 0 {
		t.Fatalf("it let go of %d blocks", d.gone())
	}
	checkReads(t, n, g.blocks)
}

func TestANodeThatKeepsAllFetchesWhatItsSiblingsStillHave(t *testing.T) {
	g := newGroup(t)
	g.unversioned = true
	writer, _ := g.start(0, 0)
	until(t, "all is archived", func() bool { return writer.archived.Load() == chainBlocks/SpanBlocks })
	// These let go of the first span under an earlier release.
	for rank := 1; rank < 3; rank++ {
		n, _ := g.start(rank, SpanBlocks)
		defer n.awaitIndex(t)
	}
	empty, d := g.start(3, forgettable)
	until(t, "it gives up the first span", func() bool { return d.covered.Load() > 0 })
	empty.awaitIndex(t)
	if d.covered.Load() != SpanBlocks {
		t.Errorf("it does not fetch the blocks up to %d", d.covered.Load())
	}
	for _, object := range objects(g.dir, "blocks") {
		must(t, os.Remove(object))
	}
	manifest, err := empty.pins.pinned(1)
	must(t, err)
	_, err = empty.archive.Lost(t.Context(), manifest, firstOf(1), lastOf(1)) // This empties the cache.
	must(t, err)
	if _, err := empty.Block(t.Context(), firstOf(1)); !errors.Is(err, store.ErrNoBlock) {
		t.Errorf("a block that its siblings have gave %v", err)
	}
}

func TestANodeThatHasAnsweredWithAGapWaitsForNobodyToDoSoAgain(t *testing.T) {
	for _, unversioned := range []bool{true, false} {
		g := newGroup(t)
		g.startThree()
		g.unversioned = unversioned
		n, d := g.start(3, forgettable)
		until(t, "it has covered the gap", func() bool { return d.covered.Load() == forgettable })
		n.stop()

		// It is told of no block, so it asks neither its siblings nor the archive.
		d = &disk{blocks: g.blocks, forgotten: forgettable}
		startOn(t, n.config, d, nil)
		if d.covered.Load() != forgettable {
			t.Errorf("after a restart, it waits for the blocks after %d", d.covered.Load())
		}
	}
}
