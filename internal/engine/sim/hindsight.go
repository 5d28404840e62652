package sim

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/wire/kv"
)

// lookBack refuses data that the archive or a peer has seen past, since the watermark may have gone back with it.
// A source that answers only later ends the group.
func (c *chain) lookBack(ctx context.Context, group *errgroup.Group) error {
	tip := c.finalTip()
	proof, silent := tip.Search(ctx, c.Verifiers, c.Sources)
	if proof != nil {
		return c.checkProof(proof)
	}
	group.Go(func() (err error) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		tip.Pursue(ctx, c.Verifiers, c.Sources, silent, func(proof *hindsight.Proof) {
			if err = c.checkProof(proof); err != nil {
				stop()
			}
		})
		return err
	})
	return nil
}

// checkProof fails unless the ledger has that block by now, or has changed its validators.
func (c *chain) checkProof(proof *hindsight.Proof) (err error) {
	defer kv.Catch(&err)
	tip := c.finalTip()
	if tip.Check(c.Verifiers, proof.Source, proof.Attestation) == nil {
		return nil
	}
	return fmt.Errorf("its data in %s is old: %s: %s", c.DataDir, proof.Explain(tip.Height), advice)
}

func (c *chain) finalTip() hindsight.Tip {
	state := c.store.Final()
	defer state.Release()
	tip := hindsight.Tip{Height: state.Height(), GenesisMs: c.GenesisTime.UnixMilli(), Root: c.Genesis.Root}
	if tip.Height > 0 {
		tip.Root = c.broker.View(state).Registry().Root
	}
	return tip
}
