package comet

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater.example/ferry/internal/engine/comet/bft"
)

// longestAskGap bounds the wait between two requests for the same thing, which doubles each time.
const longestAskGap = 2 * time.Second

// lack is something that a node waits for from its peers.
type lack struct {
	height int64
	kind   byte
}

// repair asks the peers for what is overdue. Each message is sent once, straight from its author, so this is
// what makes up for a lost link, a restart, and a validator that tells its peers different things.
func (n *node) repair() {
	b, patience := n.ballot, n.pacer.patience()
	var lacking lack
	var overdue time.Time
	switch {
	case len(n.chain.unattested) > 0:
		waiting := n.chain.unattested[0]
		if lacking = (lack{waiting.height(), attestationMessage}); n.chain.started {
			overdue = waiting.since.Add(patience / 4)
		}
	case b.decision != nil:
		return
	case slices.ContainsFunc(n.peers, func(p *peer) bool { return p.decided >= b.height }):
		if b.heardDecided.IsZero() {
			b.heardDecided = time.Now()
		}
		// The machine is usually a moment from deciding by itself.
		if lacking = (lack{b.height, decisionMessage}); n.machine != nil && len(b.proposals) > 0 {
			overdue = b.heardDecided.Add(patience / 4)
		}
	case n.lacksParent():
		lacking = lack{b.height - 1, decisionMessage}
	case !b.busy.IsZero():
		lacking, overdue = lack{b.height, voteMessage}, b.expected().Add(patience/2)
	default:
		return
	}
	// An answer holds every vote of the height, so asking at one pace would bury nodes that are merely slow.
	gap := patience / 4
	if lacking == n.askedFor {
		overdue, gap = later(overdue, n.askedAt.Add(n.askGap)), min(2*n.askGap, longestAskGap)
	}
	if !n.due(overdue) {
		return
	}
	n.askedFor, n.askedAt, n.askGap = lacking, time.Now(), gap
	n.due(n.askedAt.Add(gap))
	n.broadcast(askMessage, lacking.height, nil)
	if lacking.kind == attestationMessage {
		return
	}
	// A peer's word that the block is decided may be false, so the node gets ready to decide it all the same.
	if lacking.height == b.height && n.lacksParent() {
		n.broadcast(askMessage, b.height-1, nil)
	}
	n.seat() // the ledger may be waiting for a key that has just been put in place
	if b.joined {
		n.giveVotes()
	}
}

// answer sends a peer all that this node has of a height.
func (n *node) answer(p *peer, height int64) {
	if d := n.disk.recent.decision(height); d != nil {
		p.send(decisionMessage, height, d.encode())
	}
	if waiting := n.chain.waiting(height); waiting != nil && waiting.own != nil {
		p.send(signatureMessage, height, waiting.own)
	} else if height >= 1 && height <= n.chain.attested() {
		// A node that is still copying its history lacks the block, and another peer answers.
		if record, err := n.disk.store.Block(uint64(height)); err == nil {
			p.send(attestationMessage, height, record.GetAttestation())
		}
	}
	if b := n.ballot; height == b.height {
		for _, offered := range b.proposals {
			p.send(proposalMessage, height, offered.encode())
		}
		for _, vote := range b.votes.All() {
			p.send(voteMessage, height, bft.EncodeVote(vote))
		}
	}
}

// level copies the peers' state, for a node whose next block is no longer to be had. Until that is done
// the node has no ballot, and its host no state. The driver calls it off if a quorum shows that it was misled.
func (n *node) level() {
	n.cfg.Logger.Info("too far behind to follow, so copying from the other nodes", "height", n.chain.height())
	n.stopMachine()
	n.ballot.close(hash{})
	n.stopBackfill()
	n.ballot, n.signing, n.whole, n.chain.started = nil, false, false, false
	n.setAnswering()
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
