package history

import (
	"fmt"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

func TestInventedServicesTakeBoundedRoomInTheCatalogAndHideNoCall(t *testing.T) {
	const unfolded, folded, invented = 3, 40, 500
	blocks, _ := drawChain(4 * catalog.SpanBlocks)
	for _, height := range []int{unfolded, folded} {
		for i := range invented {
			place := event.Place{Peer: "rogue", Pair: route.Pair{From: "far", To: fmt.Sprint("none", height, "-", i)}}
			verdict := event.Verdict{Place: place, Reason: contract.UnknownService}
			blocks[height].Verdicts = verdict.AppendTo(blocks[height].Verdicts)
		}
	}
	shared := new(state)
	shared.list(blocks[1:20])
	shared.change(func(memory kv.Store) { catalog.FoldFrom(memory, 20) })
	shared.list(blocks[20:])
	n := start(t, Config{IndexDir: t.TempDir()}, &disk{blocks: blocks, state: shared})
	n.awaitIndex(t)

	page := n.pageFrom(0, n.local.Block)
	if entry, _ := catalog.EntryOf(shared.memory, 0); page.Digest() != entry.Digest {
		t.Error("the page that the blocks give is not the state's")
	}
	if lines := page.Lines(); len(lines[unfolded-1].Topics) < invented || len(lines[folded-1].Topics) > 20 {
		t.Errorf("the lines have %d and %d topics", len(lines[unfolded-1].Topics), len(lines[folded-1].Topics))
	}
	for _, height := range []uint64{unfolded, folded} {
		service := fmt.Sprint("none", height, "-7")
		found := n.Find(&ledgerv1.FindRequest{From: 1, To: 200, Incoming: true, Services: []string{service}})
		if !slices.Equal(found.Heights, []uint64{unfolded, folded}) {
			t.Errorf("calls to %s may be in %v", service, found.Heights)
		}
	}
}
