package comet

import (
	"context"
	"errors"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/network/identity"
)

// tip is where the decided blocks end.
func (n *node) tip() hindsight.Tip {
	return hindsight.Tip{
		Height: uint64(n.chain.height()), Root: n.chain.epoch.Root,
		GenesisMs: n.cfg.GenesisTime.UnixMilli(), Start: n.disk.found,
	}
}

// searchTip is tip with all that a search needs.
func (n *node) searchTip() hindsight.Tip {
	tip := n.tip()
	if tip.Found = n.found; tip.Height > 0 {
		state := n.disk.store.Tip()
		defer state.Release()
		view := n.chain.executor.broker.View(state)
		tip.Heads, tip.Registry = hindsight.HeadsIn(view), view.Registry()
	}
	if n.standsAlone() {
		tip.CheckFence, tip.IsAwaited = n.offSite.keeper.CheckStart, n.host.IsAwaited
	}
	return tip
}

// search asks for later blocks than the present tip, in place of any earlier search.
func (n *node) search() {
	n.stopSearch()
	ctx, cancel := context.WithCancel(n.ctx)
	n.searchedAt = n.chain.height()
	n.stopSearch = sync.OnceFunc(func() {
		cancel()
		n.awaitsWitness, n.doubt.watched = false, false
	})
	n.runSearch(ctx, n.searchTip())
}

// runSearch shows the peers what it finds.
func (n *node) runSearch(ctx context.Context, tip hindsight.Tip) {
	if n.mayDoubt() || n.disk.hindsight.IsInDoubt() {
		tip.CheckWitness = func(ctx context.Context, source string, untrusted [][]byte) error {
			return n.checkWitness(ctx, tip, source, untrusted)
		}
		tip.CheckTaken = n.checkTaken
	}
	n.workers.Go(func() {
		err := n.disk.hindsight.Run(ctx, tip, func(found hindsight.Finding) bool {
			n.post(ctx, func() error {
				if n.shareProof(found.Proof); !tip.Running {
					n.takeFinding(found)
				}
				return nil
			})
			for _, proof := range found.Fresh {
				_ = n.weigh(ctx, proof.Source, [][]byte{proof.Attestation}) // It acts on what it finds.
			}
			if found.Awaited == "" {
				n.lessenDoubt(ctx, found.Doubted)
			}
			return true
		})
		n.post(ctx, func() error { return err })
	})
}

// noteStart follows a node that has yet to answer. While there is no block, it passes on the operator's names.
func (n *node) noteStart() {
	if n.hasBegun {
		return
	}
	n.began, n.hasBegun = uint64(n.chain.height()), n.core.Answering()
	if n.chain.height() == 0 && n.cfg.IsAbsent != nil {
		n.core.Excuse(n.cfg.IsAbsent)
	}
}

// recallProof takes the one that an earlier run kept, since a warm start makes no search.
func (n *node) recallProof() error {
	n.host.SetBehind(true) // The core has yet to judge.
	if err := n.disk.hindsight.CheckRival(n.ctx, n.ownChain()); err != nil {
		return err
	}
	if proof := n.disk.hindsight.Kept(n.tip()); proof != nil {
		n.takeProof(proof.Source, proof.Attestation)
	}
	return nil
}

// ownChain may be used off the driver.
func (n *node) ownChain() hindsight.Chain {
	last := n.chain.last
	block := func(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
		if height == last.GetHeight() {
			return last, nil
		}
		return n.host.History().Block(ctx, height)
	}
	return hindsight.Chain{
		Tip: n.tip(), Began: n.began, Block: block, TimeMs: last.GetTimeUnixMs(), Unseated: n.unseated,
		Generation: n.cfg.generation, RetiredAfter: n.catchup.RetiredAfter, Unattested: len(n.chain.unattested) > 0,
		Partial: !n.whole,
	}
}

// withOwnChain runs off the driver, since a block may have to come from the archive. It ends the node for a rival.
func (n *node) withOwnChain(ctx context.Context, compare func(hindsight.Chain) error) error {
	asked := make(chan hindsight.Chain, 1)
	n.post(ctx, func() error {
		n.noteStart() // Blocks may have been copied in this very turn, and are from before the node began.
		asked <- n.ownChain()
		return nil
	})
	select {
	case own := <-asked:
		err := compare(own)
		if errors.Is(err, hindsight.ErrRival) {
			n.post(n.ctx, func() error { return err })
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// weigh is a sighting.Config's.
func (n *node) weigh(ctx context.Context, source string, untrusted [][]byte) error {
	return n.withOwnChain(ctx, func(own hindsight.Chain) error {
		proof, err := n.disk.hindsight.Compare(ctx, own, source, untrusted...)
		if proof == nil || errors.Is(err, hindsight.ErrRival) {
			return err
		}
		n.post(n.ctx, func() error {
			n.shareProof(proof)
			return nil
		})
		return errors.New(proof.Explain(own.Height))
	})
}

// checkWitness is a hindsight.Tip's.
func (n *node) checkWitness(ctx context.Context, tip hindsight.Tip, source string, untrusted [][]byte) error {
	if len(untrusted) == 0 {
		return nil
	}
	return n.withOwnChain(ctx, func(own hindsight.Chain) error {
		return n.disk.hindsight.CheckWitness(ctx, tip, own, source, untrusted)
	})
}

func (n *node) shareProof(proof *hindsight.Proof) {
	if proof != nil && n.takeProof(proof.Source, proof.Attestation) {
		n.broadcast(attestationMessage, int64(proof.Height), proof.Attestation)
	}
}

func (n *node) takeFinding(found hindsight.Finding) {
	if n.awaitsWitness = found.Awaited != ""; !n.awaitsWitness {
		n.takeDoubt(found.Doubted)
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

// keepLogFor takes a sibling's word for a block that it has. A crash may yet take its last few. Any goroutine may call
// it.
func (n *node) keepLogFor(sibling identity.PublicKey, height uint64) {
	n.disk.store.KeepFor(sibling.String(), height-min(height, loadedHeights))
}

// level copies the peers' writes or state, for a node that is too far behind to run their blocks. Until that is done
// the node has no ballot, and its host no state. The core calls it off if a quorum shows that it was misled.
func (n *node) level() {
	n.cfg.Logger.Info("too far behind to follow, so copying from the other nodes", "height", n.chain.height())
	n.ballot.close(hash{})
	n.stopBackfill()
	n.courier.Close()
	n.ballot, n.whole, n.chain.started = nil, false, false
	n.host.Unload()
	n.forwarder.setCopying(true)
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
		n.forwarder.setCopying(false)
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
