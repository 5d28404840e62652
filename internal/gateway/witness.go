package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// testifyEvery is shorter than the start of a ledger's nodes.
const testifyEvery = 500 * time.Millisecond

// A gateway whose disk takes slowNote over one block stands aside, if its apps have another to turn to.
const slowNote = time.Second

// startProofWait ends a start whose nodes have gone, since Follow would wait for them in silence. The proof is small.
const startProofWait = 10 * time.Second

// Witness holds a ledger to the blocks that its gateway has reported, even in an earlier run.
type Witness struct {
	// Note returns once the attestation of a block that did any work is durable. Begin does so for any block.
	Begin, Note func(*ledgerv1.Block) error
	// Show fails until enough nodes have the blocks that were noted.
	Show func(context.Context) error
}

// ErrUnwitnessed ends a gateway that cannot note a block. It may be the only witness of an answer from that.
var ErrUnwitnessed = errors.New("it cannot record the blocks that it reports")

// note comes before any answer from a block.
func (g *gateway) note(block *ledgerv1.Block) error {
	if g.witness == nil {
		return nil
	}
	g.noting.Store(true)
	defer g.noting.Store(false)
	if !g.access.Load().alone && g.outage.Load() == nil {
		defer time.AfterFunc(slowNote, func() { wake.Raise(g.lagging) }).Stop()
	}
	err := g.witness.Note(block)
	block.Statements, block.Attestation = nil, nil
	return unwitnessed(err)
}

// noteStart comes before any answer from the blocks up to a height, which the gateway has not followed.
func (g *gateway) noteStart(ctx context.Context, height uint64) error {
	if g.witness == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, startProofWait)
	defer cancel()
	req := &ledgerv1.FollowRequest{
		From: height, To: height, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_PROOF},
	}
	return g.ledger.Follow(ctx, req, func(res *ledgerv1.FollowResponse) error {
		return unwitnessed(g.witness.Begin(res.GetBlock()))
	})
}

func unwitnessed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnwitnessed, err)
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
