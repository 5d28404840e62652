package history

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
)

// fallenChain is as a Cosmos chain that an earlier build restarted from exports. Its time falls within a span, at the
// end of one, for more than a whole one, and in the open one.
func fallenChain() []*ledgerv1.Block {
	blocks, _ := drawChain(8*catalog.SpanBlocks + 50)
	for _, height := range []int{catalog.SpanBlocks + 33, 3 * catalog.SpanBlocks, 8*catalog.SpanBlocks + 26} {
		blocks[height].TimeUnixMs = 0
	}
	for _, block := range blocks[5*catalog.SpanBlocks-2 : 6*catalog.SpanBlocks+2] {
		block.TimeUnixMs -= 100
	}
	return blocks
}

func checkSince(t *testing.T, n *node, blocks []*ledgerv1.Block) {
	t.Helper()
	n.awaitIndex(t)
	for timeMs := range blocks[len(blocks)-1].TimeUnixMs + 1 {
		want := 1 + slices.IndexFunc(blocks[1:], func(b *ledgerv1.Block) bool { return b.TimeUnixMs >= timeMs })
		if got, err := n.Since(timeMs); got != uint64(want) || err != nil {
			t.Fatalf("the first block from time %d is given as %d, want %d: %v", timeMs, got, want, err)
		}
	}
}

func TestABlockWhoseTimeFellHidesNoOther(t *testing.T) {
	blocks := fallenChain()
	checkSince(t, start(t, Config{}, &disk{blocks: blocks}), blocks)
}

// Earlier builds filed each span under the time of its last block.
func TestAnEarlierIndexOfFallenTimesIsMended(t *testing.T) {
	blocks, config := fallenChain(), Config{IndexDir: filepath.Join(t.TempDir(), "index")}
	x, err := openIndex(config, slog.New(slog.DiscardHandler))
	must(t, err)
	must(t, x.db.DeleteRange([]byte{0}, []byte{0xff}, pebble.NoSync))
	for span := range uint64(len(blocks) / catalog.SpanBlocks) {
		var timesMs []int64
		for _, block := range blocks[catalog.FirstOf(span) : catalog.LastOf(span)+1] {
			timesMs = append(timesMs, block.TimeUnixMs)
		}
		must(t, x.set(key(indexedKind, nil, span), nil))
		must(t, x.set(timesKey(timesMs[catalog.SpanBlocks-1], span), catalog.AppendTimes(nil, timesMs)))
	}
	must(t, x.sync())
	must(t, x.db.Close())
	checkSince(t, start(t, config, &disk{blocks: blocks}), blocks)
}
