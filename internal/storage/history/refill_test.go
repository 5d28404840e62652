package history

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// emptied is a disk that takes no old block until it is level, as a store does that has come back empty.
type emptied struct {
	*disk
	level atomic.Bool
}

func (d *emptied) Refill(blocks []*ledgerv1.Block) error {
	if d.level.Load() {
		return d.disk.Refill(blocks)
	}
	return nil
}

// It had let go of blocks up to the middle of a span.
func TestANodeThatKeptOnlyItsNotesTakesEveryBlockBack(t *testing.T) {
	t.Parallel()
	const dropped = forgettable + 10
	g := newGroup(t, 4, t.TempDir())
	g.list(1)
	g.start(1, g.disk()).awaitTended(t)
	before := g.disk()
	must(t, before.Forget(dropped))
	startUntold(t, g.config(0), before).stop()

	d := &emptied{disk: g.disk().without(dropped)}
	h, err := Open(g.config(0), d, slog.New(slog.DiscardHandler), nil)
	must(t, err)
	defer h.Close()
	h.Published(g.blocks[chainBlocks])
	if err := h.tend(t.Context(), 0); !errors.Is(err, errOnlyArchived) {
		t.Fatalf("the disk took nothing, and the span is tended with %v", err)
	}
	d.level.Store(true)
	until(t, "it has every block", d.isWhole)
}
