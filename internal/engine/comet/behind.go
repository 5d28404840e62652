package comet

import (
	"fmt"
	"strings"
	"time"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// connectWithin is enough for a peer on another continent to dial again, shake hands and report.
	connectWithin = 1500 * time.Millisecond
	// explainAfter is how long a node makes no progress before it logs why it does not answer.
	explainAfter = 2 * time.Second
)

// tip is where the store ends.
func (n *node) tip() hindsight.Tip {
	return hindsight.Tip{
		Height: uint64(n.chain.height()), Root: n.chain.epoch.Root,
		GenesisMs: n.cfg.GenesisTime.UnixMilli(),
	}
}

// lookAround begins the two waits that follow a start: for the sources outside the ledger, and for slow peers.
func (n *node) lookAround() {
	n.standing.searching, n.standing.early = true, true
	tip := n.tip()
	n.workers.Go(func() {
		proof, silent := tip.Search(n.ctx, n.cfg.Verifiers, n.cfg.Sources)
		for name, err := range silent {
			n.cfg.Logger.Debug("cannot ask for later blocks", "source", name, "error", err)
		}
		if proof != nil {
			n.postProof(proof)
		}
		n.post(n.ctx, func() error {
			n.standing.searching = false
			n.standing.judge()
			return nil
		})
		tip.Pursue(n.ctx, n.cfg.Verifiers, n.cfg.Sources, silent, n.postProof)
	})
	n.workers.Go(func() {
		wake.Sleep(n.ctx, connectWithin)
		n.post(n.ctx, func() error {
			n.standing.early = false
			n.standing.judge()
			return nil
		})
	})
}

// postProof gives the driver a proof from outside the ledger, which the peers may not have been shown.
func (n *node) postProof(proof *hindsight.Proof) {
	n.post(n.ctx, func() error {
		if n.takeProof(proof.Source, proof.Attestation) {
			n.broadcast(attestationMessage, int64(proof.Height), proof.Attestation)
		}
		return nil
	})
}

// takeProof keeps an attestation if it is of a later block than any that this node has, or knows of.
func (n *node) takeProof(source string, untrusted []byte) (taken bool) {
	proof := n.tip().Check(n.cfg.Verifiers, source, untrusted)
	if proof == nil || int64(proof.Height) <= n.standing.proven {
		return false
	}
	n.proof, n.provenAt, n.standing.proven = proof, time.Now(), int64(proof.Height)
	return true
}

// reviewProof forgets a proof once the node has that block, or its validators have handed over. The sources are then
// asked again, since the node could not check what the new validators had signed.
func (n *node) reviewProof() {
	if n.proof == nil {
		return
	}
	handedOver := !n.proof.Root.Equal(n.chain.epoch.Root)
	if handedOver {
		n.lookAround()
	}
	if handedOver || n.standing.proven <= n.chain.attested() {
		n.proof, n.standing.proven = nil, 0
		n.standing.judge()
	}
}

// isOvertaken reports whether a later block keeps this node from answering. One that answers already is often a
// moment behind a peer, so it has a patience in which to get a block that is near.
func (n *node) isOvertaken() bool {
	if n.proof == nil {
		return false
	}
	near := n.standing.proven <= n.standing.height+n.standing.maxLag
	return !n.answering || !near || n.due(n.provenAt.Add(n.pacer.patience()))
}

// explain tells the operator why the node does not answer. Once a reason has lasted it is logged, and its proof is
// shown to the peers, who may be out of its source's reach.
func (n *node) explain() {
	reason := ""
	if !n.answering {
		reason = n.obstacle()
	}
	if reason != n.reason {
		n.reason, n.reasonSince = reason, time.Now()
		n.host.SetReason(reason)
		if n.cfg.Waiting != nil {
			n.cfg.Waiting(reason)
		}
	}
	if reason == "" || n.reasonSince.IsZero() || !n.due(n.reasonSince.Add(explainAfter)) {
		return
	}
	n.reasonSince = time.Time{}
	n.cfg.Logger.Warn("not answering", "reason", reason)
	if n.proof != nil {
		n.broadcast(attestationMessage, n.standing.proven, n.proof.Attestation)
	}
}

func (n *node) obstacle() string {
	const remedy = "; it waits to copy the blocks from over a third of the nodes, and if fewer have them, " +
		"`ferry restore` brings the ledger back from one node's data"
	s, stored := n.standing, n.chain.height()
	var absent []string
	for _, p := range n.peers {
		if p.link == nil {
			absent = append(absent, p.name)
		}
	}
	switch {
	case n.proof != nil:
		return n.proof.Explain(uint64(stored)) + remedy
	case s.marked > stored:
		return fmt.Sprintf("its watermark shows that it signed block %d, and its data has only %d blocks", s.marked,
			stored) + remedy
	case len(absent) > 0 && !s.lagging && !s.mayAnswer():
		return "it has heard from too few validators to know that it is up to date; start or reconnect " +
			strings.Join(absent, ", ")
	}
	return fmt.Sprint("it is catching up, and has block ", stored)
}
