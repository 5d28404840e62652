package history

import (
	"os"
	"path/filepath"
	"testing"
)

// quiet is a disk whose first file is far from full, so that it can delete nothing.
type quiet struct{ *disk }

func (quiet) Cover(uint64) (uint64, error) { return 0, nil }

func TestALostSpanIsWrittenAgainOnceAnEmptyNodeWouldNotFetchIt(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	dir := t.TempDir()
	n := startOn(t, Config{Archive: openArchive(t, dir)}, quiet{&disk{blocks: blocks}}, blocks[keptBlocks-1])
	until(t, "two spans are archived", func() bool { return n.archived.Load() == 2 })
	lost, err := n.pins.pinned(1)
	must(t, err)
	for _, object := range objects(dir, "blocks") {
		must(t, os.Remove(object))
	}
	n.Published(blocks[chainBlocks])
	until(t, "both are written again", func() bool {
		pin, err := n.pins.pinned(1)
		return err == nil && !n.archive.SameParts(pin, lost) && n.archived.Load() == chainBlocks/SpanBlocks
	})
	n.stop()
	checkReads(t, start(t, Config{Archive: openArchive(t, dir)}, &disk{blocks: blocks, forgotten: forgettable}), blocks)
}

func TestANodeKeepsItsPinIfTheSiblingsCopyIsLostToo(t *testing.T) {
	g := newGroup(t)
	g.startThree()
	for _, object := range objects(g.dir, "blocks") {
		must(t, os.Remove(object))
	}
	writer, d := g.start(3, 0)
	awaitForgotten(t, writer, d)
	own, err := writer.pins.pinned(0)
	must(t, err)

	// The only copy that is left goes missing for a while.
	object, aside := objects(g.dir, "blocks")[0], filepath.Join(t.TempDir(), "aside")
	must(t, os.Rename(object, aside))
	_, err = writer.archive.Lost(t.Context(), own, 1, SpanBlocks) // This empties the cache.
	must(t, err)
	if _, err := writer.Block(t.Context(), 1); err == nil {
		t.Fatal("it read a block that is nowhere")
	}
	must(t, os.Rename(aside, object))
	checkReads(t, writer, g.blocks)
}
