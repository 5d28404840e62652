package sim

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/wire/kv"
)

// lookBack refuses data that the archive or a peer has seen past, since the watermark may have gone back with it.
// It closes cleared once the ledger may go on, and still fails if a source shows a later block after that.
func (c *chain) lookBack(ctx context.Context, cleared chan<- struct{}) error {
	tip, err := c.finalTip()
	if err != nil {
		return err
	}
	if err := c.hindsight.CheckRival(ctx, c.upTo(tip)); err != nil {
		return err
	}
	var refusal error
	var awaited string
	err = c.hindsight.Run(ctx, tip, func(found hindsight.Finding) bool {
		if refusal = c.checkProof(found.Proof); refusal != nil {
			return false
		}
		if cleared == nil {
			for _, proof := range found.Fresh {
				_ = c.weigh(ctx, proof.Source, [][]byte{proof.Attestation}) // It acts on what it finds.
			}
			return true
		}
		if found.Awaited != awaited {
			awaited = found.Awaited
			c.explain(awaited)
		}
		if awaited == "" {
			close(cleared)
			cleared = nil
		}
		return true
	})
	if err != nil {
		return err
	}
	return refusal
}

func (c *chain) upTo(tip hindsight.Tip) hindsight.Chain {
	return hindsight.Chain{Tip: tip, Began: c.began, Block: c.host.History().Block}
}

// weigh is a sighting.Config's. A proof against the data ends the run.
func (c *chain) weigh(ctx context.Context, source string, untrusted [][]byte) error {
	tip, err := c.finalTip()
	if err != nil {
		return err
	}
	proof, err := c.hindsight.Compare(ctx, c.upTo(tip), source, untrusted...)
	refusal := c.checkProof(proof)
	if errors.Is(err, hindsight.ErrRival) {
		refusal = err
	}
	if refusal != nil {
		select {
		case c.refused <- refusal:
		default:
		}
	}
	if proof != nil {
		return errors.New(proof.Explain(tip.Height))
	}
	return err
}

// showDoubt keeps data that is known to be old from clearing a peer, in the moments before it is refused.
func (c *chain) showDoubt() error {
	tip, err := c.finalTip()
	c.host.SetBehind(err != nil || tip.Traced > tip.Height || c.hindsight.Kept(tip) != nil)
	return err
}

func (c *chain) explain(reason string) {
	if reason != "" {
		c.Logger.Warn("not answering", "reason", reason)
	}
	c.host.SetReason(reason)
	if c.Waiting != nil {
		c.Waiting(reason)
	}
}

// checkProof fails unless there is none, or the ledger has that block by now, or has changed its validators.
func (c *chain) checkProof(proof *hindsight.Proof) error {
	if proof == nil {
		return nil
	}
	tip, err := c.finalTip()
	if err != nil || c.hindsight.Check(tip, proof.Source, proof.Attestation) == nil {
		return err
	}
	if err := c.hindsight.Keep(proof.Source, proof.Attestation); err != nil {
		return err
	}
	return fmt.Errorf("its data in %s is old: %s: %s", c.DataDir, proof.Explain(tip.Height), advice)
}

// checkTrace refuses data that lacks a block which was signed on this machine, though no source has seen that block.
// It comes after the search, whose proof outlasts a boot.
func (c *chain) checkTrace() error {
	if traced, height := c.found.Traced, c.store.Height(); traced > height {
		return fmt.Errorf("its data in %s is old: it ends at block %d, but this machine remembers signing block %d: "+
			"%s, or if that block was of a false history, use `ferry vouch`", c.DataDir, height, traced, advice)
	}
	return nil
}

func (c *chain) finalTip() (_ hindsight.Tip, err error) {
	defer kv.Catch(&err)
	state := c.store.Final()
	defer state.Release()
	tip := hindsight.Tip{
		Height: state.Height(), GenesisMs: c.GenesisTime.UnixMilli(), Root: c.Genesis.Root, Start: c.found,
	}
	if tip.Height > 0 {
		view := c.broker.View(state)
		tip.Root, tip.Heads, tip.Registry = view.Registry().Root, hindsight.HeadsIn(view), view.Registry()
	}
	return tip, nil
}
