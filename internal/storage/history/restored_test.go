package history

import "testing"

// An idle ledger makes no block until its nodes answer, so they cannot wait for the gap to grow old.
func TestRestoredDataGoesWithoutItsNewestArchivedBlocks(t *testing.T) {
	const gap = chainBlocks / SpanBlocks * SpanBlocks
	blocks, _ := drawChain(chainBlocks)
	dir, whole := t.TempDir(), &disk{blocks: blocks}
	writer := start(t, Config{Archive: openArchive(t, dir)}, whole)
	awaitForgotten(t, writer, whole)
	writer.stop()

	config := Config{Archive: openArchive(t, dir), PinDir: t.TempDir()}
	must(t, config.Cover(&disk{blocks: blocks, forgotten: gap}, gap, nil))
	young := &disk{blocks: blocks, forgotten: gap}
	n := startOn(t, config, young, nil)
	if covered := young.covered.Load(); covered != gap {
		t.Fatalf("it waits for the blocks from %d to %d", covered+1, gap)
	}
	n.Published(blocks[chainBlocks])
	checkReads(t, n, blocks)
}
