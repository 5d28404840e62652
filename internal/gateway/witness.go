package gateway

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// testifyEvery is shorter than the start of a ledger's nodes.
const testifyEvery = 500 * time.Millisecond

// Witness holds a ledger to the blocks that its gateway has reported, even in an earlier run.
type Witness struct {
	// Note returns once a block's attestation is durable.
	Note func(*ledgerv1.Block) error
	// Show fails until enough nodes have the blocks that were noted.
	Show func(context.Context) error

	failing bool
}

// note comes before any answer from a block. The ledger has other witnesses, so a gateway's full disk stops no call.
func (g *gateway) note(block *ledgerv1.Block) {
	if w := g.witness; w != nil {
		err := w.Note(block)
		if err != nil && !w.failing {
			g.log.Error("cannot record the blocks that it reports, so it is no witness of them", "error", err)
		}
		w.failing = w.failing || err != nil
		block.Statements, block.Attestation = nil, nil
	}
}

func (g *gateway) show(ctx context.Context) error {
	if g.witness == nil {
		return nil
	}
	return g.witness.Show(ctx)
}

// testify shows the nodes its blocks for as long as the ledger is lost, since they may come back with old disks.
func (g *gateway) testify(ctx context.Context) {
	for wake.Sleep(ctx, testifyEvery) {
		select {
		case <-g.feed.WhileReached().Done():
			_ = g.show(ctx) // The loss of the ledger is logged already.
		case <-ctx.Done():
		}
	}
}
