package comet

import (
	"context"
	"errors"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/hindsight"
)

// tip is where the decided blocks end.
func (n *node) tip() hindsight.Tip {
	return hindsight.Tip{
		Height: uint64(n.chain.height()), Root: n.chain.epoch.Root,
		GenesisMs: n.cfg.GenesisTime.UnixMilli(), Start: n.disk.found,
	}
}

// search asks for later blocks than the present tip, in place of any earlier search. It shows the peers what it finds.
func (n *node) search() {
	tip := n.tip()
	if tip.Height > 0 {
		state := n.disk.store.Tip()
		defer state.Release()
		tip.Heads = hindsight.HeadsIn(n.chain.executor.broker.View(state))
	}
	n.stopSearch()
	ctx, cancel := context.WithCancel(n.ctx)
	n.stopSearch = cancel
	n.workers.Go(func() {
		err := n.disk.hindsight.Run(ctx, tip, func(found hindsight.Finding) bool {
			n.post(ctx, func() error {
				n.takeFinding(found)
				return nil
			})
			return true
		})
		n.post(ctx, func() error { return err })
	})
}

// excuseAbsent passes on the operator's names while the ledger has no block.
func (n *node) excuseAbsent() {
	if n.chain.height() == 0 && n.cfg.IsAbsent != nil {
		n.core.Excuse(n.cfg.IsAbsent)
	}
}

// recallProof takes the one that an earlier run kept, since a warm start makes no search.
func (n *node) recallProof() {
	n.host.SetBehind(true) // The core has yet to judge.
	if proof := n.disk.hindsight.Kept(n.tip()); proof != nil {
		n.takeProof(proof.Source, proof.Attestation)
	}
}

func (n *node) takeFinding(found hindsight.Finding) {
	if proof := found.Proof; proof != nil && n.takeProof(proof.Source, proof.Attestation) {
		n.broadcast(attestationMessage, int64(proof.Height), proof.Attestation)
	}
	n.core.Searched(found.Awaited)
}

// takeProof holds an attestation if it is of a later block than any that this node has, or knows of.
func (n *node) takeProof(source string, untrusted []byte) (taken bool) {
	proof := n.disk.hindsight.Check(n.tip(), source, untrusted)
	if proof == nil {
		return false
	}
	if !n.core.Answering() && n.core.Proof().Height == 0 {
		n.cfg.Logger.Info("shown a later block", "proof", proof.Explain(uint64(n.chain.height())))
	}
	return n.core.Prove(time.Now(), decide.Proof{
		Height: int64(proof.Height), Attestation: proof.Attestation, Root: proof.Root, Source: source,
		Explain: proof.Explain,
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
	// The generation's base may follow a block of this node's that is not attested yet.
	atLeast := max(uint64(n.chain.attested()+1), n.cfg.generation.Height)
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
		if err != nil {
			return
		}
		if err := n.catchup.CheckSeams(ctx); err != nil {
			n.post(ctx, func() error { return err })
		}
	})
}
