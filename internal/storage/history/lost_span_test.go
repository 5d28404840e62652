package history

import (
	"os"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestALostSpanThatIsNotIndexedIsNotNamedForLaterTimes(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	dir, d := archivedAlone(t, blocks)
	must(t, os.Remove(objects(dir, "manifest")[0]))
	n := start(t, Config{Archive: openArchive(t, dir)}, d)
	until(t, "all is archived", func() bool { return n.archived.Load() == chainBlocks/SpanBlocks })

	for timeMs := range blocks[chainBlocks].TimeUnixMs + 1 {
		want := 1 + slices.IndexFunc(blocks[1:], func(b *ledgerv1.Block) bool { return b.TimeUnixMs >= timeMs })
		if want <= SpanBlocks+1 {
			want = 1 // Any block of the lost span may be so late.
		}
		found := n.Find(&ledgerv1.FindRequest{From: 1, To: chainBlocks, SinceUnixMs: timeMs})
		if found.Heights[0] != uint64(want) {
			t.Fatalf("the first block from time %d is given as %d, want %d", timeMs, found.Heights[0], want)
		}
	}
}
