package history

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// quiet is a disk whose first file is far from full, so that it can delete nothing.
type quiet struct{ *disk }

func (quiet) Cover(uint64) (uint64, error) { return 0, nil }

// quietWithTwoSpans returns a lone node that has archived two spans and still has them, and its archive's directory.
func quietWithTwoSpans(t *testing.T, blocks []*ledgerv1.Block) (*node, string) {
	dir := t.TempDir()
	n := startOn(t, Config{Archive: openArchive(t, dir)}, quiet{&disk{blocks: blocks}}, blocks[keptBlocks-1])
	until(t, "two spans are archived", func() bool { return n.archived.Load() == 2 })
	return n, dir
}

// watchPin returns a check that the node has pinned another copy of a span than it has now.
func (n *node) watchPin(t *testing.T, span uint64) func() bool {
	former, err := n.pins.pinned(span)
	must(t, err)
	return func() bool {
		pin, err := n.pins.pinned(span)
		return err == nil && !n.archive.SameParts(pin, former)
	}
}

func TestALostSpanIsWrittenAgainOnceAnEmptyNodeWouldNotFetchIt(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	n, dir := quietWithTwoSpans(t, blocks)
	isSecondRewritten := n.watchPin(t, 1)
	for _, object := range objects(dir, "blocks") {
		must(t, os.Remove(object))
	}
	n.Published(blocks[chainBlocks])
	until(t, "both are written again", func() bool {
		return isSecondRewritten() && n.archived.Load() == chainBlocks/SpanBlocks
	})
	n.stop()
	checkReads(t, start(t, Config{Archive: openArchive(t, dir)}, &disk{blocks: blocks, forgotten: forgettable}), blocks)
}

func TestAnUnreadableObjectKeepsNoLaterSpanFromBeingWrittenAgain(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	n, dir := quietWithTwoSpans(t, blocks)
	isSecondRewritten := n.watchPin(t, 1)
	parts := objects(dir, "blocks")
	must(t, errors.Join(os.Remove(parts[0]), os.Mkdir(parts[0], 0o700), os.Remove(parts[1])))
	n.Published(blocks[chainBlocks])
	until(t, "the second is written again", isSecondRewritten)

	isFirstRewritten := n.watchPin(t, 0)
	must(t, os.Remove(parts[0]))
	until(t, "the first is written again", isFirstRewritten)
}

func TestAnEmptyNodeReadsTheCopyThatOnlyOneSiblingHasPinned(t *testing.T) {
	g := newGroup(t)
	nodes := g.startThree()
	must(t, os.Remove(objects(g.dir, "blocks")[0]))
	again := g.archiveOf(0).Begin(1)
	for _, block := range g.blocks[1 : 1+SpanBlocks] {
		must(t, again.Add(t.Context(), block))
	}
	must(t, errors.Join(again.Finish(t.Context(), nil), nodes[0].pins.pin(0, again.Manifest())))
	_, err := nodes[0].Block(t.Context(), 1)
	must(t, err)

	empty, d := g.start(3, 2*SpanBlocks)
	awaitForgotten(t, empty, d)
	if block, err := empty.Block(t.Context(), 1); err != nil || !alike(block, g.blocks[1]) {
		t.Errorf("block 1 came back as %v: %v", block, err)
	}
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
