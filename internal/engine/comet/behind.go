package comet

import (
	"context"
	"errors"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/hindsight"
)

// tip is where the store ends.
func (n *node) tip() hindsight.Tip {
	return hindsight.Tip{
		Height: uint64(n.chain.height()), Root: n.chain.epoch.Root,
		GenesisMs: n.cfg.GenesisTime.UnixMilli(),
	}
}

// search asks the sources outside the ledger for later blocks, and shows the peers what it finds.
func (n *node) search() {
	tip := n.tip()
	found := func(proof *hindsight.Proof) {
		n.post(n.ctx, func() error {
			if n.takeProof(proof.Source, proof.Attestation) {
				n.broadcast(attestationMessage, int64(proof.Height), proof.Attestation)
			}
			return nil
		})
	}
	n.workers.Go(func() {
		proof, silent := tip.Search(n.ctx, n.cfg.Verifiers, n.cfg.Sources)
		for name, err := range silent {
			n.cfg.Logger.Debug("cannot ask for later blocks", "source", name, "error", err)
		}
		if proof != nil {
			found(proof)
		}
		n.post(n.ctx, func() error {
			n.core.Searched()
			return nil
		})
		tip.Pursue(n.ctx, n.cfg.Verifiers, n.cfg.Sources, silent, found)
	})
}

// takeProof keeps an attestation if it is of a later block than any that this node has, or knows of.
func (n *node) takeProof(source string, untrusted []byte) (taken bool) {
	proof := n.tip().Check(n.cfg.Verifiers, source, untrusted)
	return proof != nil && n.core.Prove(time.Now(), decide.Proof{
		Height: int64(proof.Height), Attestation: proof.Attestation, Root: proof.Root, Explain: proof.Explain,
	})
}

// level copies the peers' state, for a node whose next block is no longer to be had. Until that is done
// the node has no ballot, and its host no state. The core calls it off if a quorum shows that it was misled.
func (n *node) level() {
	n.cfg.Logger.Info("too far behind to follow, so copying from the other nodes", "height", n.chain.height())
	n.ballot.close(hash{})
	n.stopBackfill()
	n.courier.Close()
	n.ballot, n.whole, n.chain.started = nil, false, false
	n.host.Unload()
	atLeast := uint64(n.chain.attested() + 1)
	ctx, cancel := context.WithCancel(n.ctx)
	n.stopCopying = cancel
	n.workers.Go(func() {
		defer cancel()
		err := n.catchup.Level(ctx, atLeast)
		if calledOff := errors.Is(err, context.Canceled); calledOff {
			err = nil
		}
		n.post(n.ctx, func() error {
			if err != nil {
				return err
			}
			return n.resume()
		})
	})
}

// backfill copies the history that a copy of the state has skipped. The node votes meanwhile, but does not answer.
func (n *node) backfill() {
	ctx, cancel := context.WithCancel(n.ctx)
	done := make(chan struct{})
	n.stopBackfill = func() {
		cancel()
		<-done
	}
	n.workers.Go(func() {
		defer close(done)
		err := n.catchup.Backfill(ctx)
		n.post(ctx, func() error {
			n.whole = true
			return err
		})
	})
}
