package history

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
)

// Operators delete the objects of earlier releases once the archived height has passed them.

func TestOldObjectsDoNotCountAsArchived(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	g.archiveOld(g.blocks, 1)
	nodes := g.startAll(g.fullDisk())
	n := nodes[0]
	n.awaitTended(t)
	if height := n.ArchivedHeight(); height != 0 {
		t.Fatalf("with nothing but old objects, blocks up to %d count as archived", height)
	}
	n.awaitTrouble(t, ledgerv1.Trouble_TROUBLE_WAITING_ARCHIVE, "after block 128 ")

	g.raiseRules(nodes, 0, 1, 2, 3)
	until(t, "all count as archived", func() bool { return n.ArchivedHeight() == catalog.LastOf(3) })
}

func TestANewDiskCountsASpanAsArchivedOnlyIfItOrItsSiblingsHaveFoundIt(t *testing.T) {
	t.Parallel()
	for name, found := range map[string]bool{"they have found it": true, "they have yet to write it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, _ := newVersionedGroup(t)
			siblings := []*disk{g.fullDisk(), g.fullDisk()}
			if found {
				siblings = []*disk{g.disk(), g.disk()}
			}
			for _, n := range g.startAll(siblings...) {
				if found {
					n.awaitForgotten(t)
				}
			}

			// No patrol runs, since on a long history it comes much later.
			d := g.disk().without(forgettable)
			h, err := OpenIdle(g.config(2), d, g.running[0].Load().logger)
			must(t, err)
			defer h.Close()
			h.dialSiblings(h.config.Siblings.Get())
			h.Published(g.blocks[chainBlocks])
			must(t, h.Cover(catalog.LastOf(1)))
			// A sibling that is slow to answer only makes the node look for itself.
			until(t, "it has heard its siblings", func() bool { return h.siblingsArchived(t.Context(), 0) == found })
			must(t, h.tendNew(t.Context()))
			if height := h.ArchivedHeight(); !found && height != 0 {
				t.Fatalf("blocks up to %d count as archived, though the archive has none of the first", height)
			}
		})
	}
}

func TestANodeThatDoesNotKnowItsHeightReportsNoBacklog(t *testing.T) {
	t.Parallel()
	g, metrics := newGroup(t, 1, t.TempDir()), prometheus.NewRegistry()
	h, err := Open(g.config(0), g.disk(), slog.New(slog.DiscardHandler), metrics)
	must(t, err)
	defer h.Close()
	for _, want := range []int{0, 2} {
		if families, err := metrics.Gather(); len(families) != want || err != nil {
			t.Errorf("it reports %v: %v", families, err)
		}
		h.Published(g.blocks[chainBlocks])
	}
}
