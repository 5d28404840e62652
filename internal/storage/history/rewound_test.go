package history

import (
	"testing"

	"tidewater.example/ferry/internal/storage/catalog"
)

func TestAnIndexOutlastsOnlyTheChainThatItDescribes(t *testing.T) {
	t.Parallel()
	const indexed = 4 * catalog.SpanBlocks
	former, _ := drawChain(indexed)
	// Each length draws another chain.
	for length, wantKept := range map[int]uint64{indexed / 2: 0, indexed: indexed, 2 * indexed: 0} {
		config := Config{IndexDir: t.TempDir()}
		n := start(t, config, &disk{blocks: former})
		until(t, "every span is closed", func() bool {
			spans, err := n.index.count(indexedKind)
			return err == nil && spans*catalog.SpanBlocks == indexed
		})
		n.stop()

		blocks, topics := drawChain(length)
		n = startUntold(t, config, &disk{blocks: blocks})
		must(t, n.CheckIndex(uint64(length)))
		if kept := n.indexedHeight(); kept != wantKept {
			t.Fatalf("beside a chain of %d blocks, the index keeps %d, want %d", length, kept, wantKept)
		}
		n.Published(blocks[length])
		n.awaitIndex(t)
		checkFind(t, n, blocks, topics)
	}
}
