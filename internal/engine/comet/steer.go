package comet

import (
	"time"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
)

// round is the one that this node's machine has reached, or 0.
func (n *node) round() int32 {
	if n.at.Height != n.ballot.height {
		return 0
	}
	return n.at.Round
}

// steer does this node's part in deciding the open ballot. A node that may not sign runs no machine, and
// takes each decision from a peer.
func (n *node) steer() (err error) {
	b := n.ballot
	if b.busy.IsZero() && (n.cfg.EmptyBlocks || n.chain.due || b.drafted || b.votes.Len()+len(b.proposals) > 0 ||
		n.host.Backlogged() || n.anyonePassed()) {
		b.busy = time.Now()
	}
	// Repeating its last votes contradicts nothing, so even a node that may not sign does that.
	if n.signer != nil && !b.repeated {
		b.repeated = true
		for _, vote := range n.signer.LastVotes(b.height) {
			n.cast(vote)
		}
	}
	n.signing = false
	if n.signer != nil && !n.lacksParent() {
		n.signing, err = n.maySign()
	}
	if !n.signing {
		n.stopMachine()
		return err
	}
	view := n.outlook()
	if n.machine == nil {
		if err := n.startMachine(view); err != nil {
			return err
		}
	}
	n.machine.SetOutlook(view)
	// A later round's block usually has limits, so what is slow in it is more likely this machine.
	rounds := time.Duration(1 + n.round())
	n.judgeTrial(view.Patience * 3 / 4 * rounds * rounds)
	n.settleDoubt()
	n.propose()
	if n.at.Height != b.height {
		return nil
	}
	if !b.joined {
		b.joined = true
		n.giveVotes()
	}
	n.cutAhead()
	n.giveProposal()
	n.skipRounds()
	if !b.begun && !b.busy.IsZero() && n.due(n.beginning(view)) {
		b.begun = true
		n.machine.Begin(b.height)
	}
	return nil
}

func (n *node) startMachine(view *decide.Outlook) (err error) {
	b := n.ballot
	cfg := bft.Config{Signer: n.signer, Height: b.height, Outlook: view, Log: n.disk.log, Logger: n.cfg.Logger}
	if !n.chain.beginsEpoch() {
		cfg.Parent = n.disk.recent.decision(b.height - 1).Block
	}
	n.machine, err = bft.Start(n.ctx, cfg)
	return err
}

func (n *node) stopMachine() {
	if n.machine == nil {
		return
	}
	n.machine.Stop()
	n.machine, n.at, n.wanted, n.doubt = nil, bft.Entered{}, nil, nil
	b := n.ballot
	b.joined, b.begun, b.repeated, b.own = false, false, false, nil
	for _, p := range b.proposals {
		p.given = false
	}
}

// hearMachine takes one of the machine's outputs.
func (n *node) hearMachine(output any) error {
	b := n.ballot
	switch output := output.(type) {
	case error:
		return output
	case bft.Entered:
		n.at = output
	case bft.Wanted:
		n.wanted = &output
	case bft.Doubt:
		n.doubt = &doubt{output, time.Now()}
	case decide.Vote:
		n.metrics.voted.Set(float64(output.Height))
		n.cast(output)
	case bft.Proposed:
		if p := n.candidateOf(output.Block); p != nil {
			b.proposals[p.Round] = &offer{candidate: p, timely: true, given: true}
			n.broadcast(proposalMessage, b.height, p.encode())
		}
	case bft.Decided:
		if d := n.candidateOf(output.Block); d != nil {
			b.decision, b.decidedBy = d, -1
		}
	}
	return nil
}

// candidateOf finds a block's manifest. That is lacking only if the node's files were tampered with, and a peer then
// supplies the decision.
func (n *node) candidateOf(block *bft.Block) *candidate {
	if c := n.disk.recent.content(n.ballot.height, block.Manifest); c != nil {
		return &candidate{c.manifest, block}
	}
	return nil
}

// cast sends out one of this node's own votes.
func (n *node) cast(vote decide.Vote) {
	if b := n.ballot; vote.Height == b.height {
		b.votes.Add(vote)
	}
	n.broadcast(voteMessage, vote.Height, bft.EncodeVote(vote))
}

func (n *node) giveVotes() {
	for _, vote := range n.ballot.votes.All() {
		n.machine.GiveVote(vote, len(n.ballot.votes.InPlaceOf(vote)) > 1)
	}
}

// giveProposal shows the machine its round's proposal, once this node has it whole and has no objection.
// No objection stands against a block that a quorum has backed: some may be locked on it, and could vote for no other.
// An early proposal is kept waiting, with a quarter of the interval allowed for clocks that differ.
func (n *node) giveProposal() {
	b := n.ballot
	p := b.proposals[n.at.Round]
	if p == nil || p.given || !p.timely && !b.votes.Backed(p.ID) {
		return
	}
	g := n.gather(p.manifest, p.source, nil)
	if n.awaitsKey(p) {
		return
	}
	if g.content == nil || !n.due(b.slot.Add(-n.cfg.Interval/4)) {
		return
	}
	if g.refusal != nil && !b.votes.Backed(p.ID) {
		if !p.refused {
			n.cfg.Logger.Error("not voting for a block", "height", b.height, "reason", g.refusal)
		}
		p.refused = true
		return
	}
	p.given = true
	n.machine.GiveProposal(p.Block)
}

// beginning is when to end the machine's wait in round 0.
func (n *node) beginning(view *decide.Outlook) time.Time {
	b := n.ballot
	switch proposer := n.chain.epoch.Proposer(b.height, 0); {
	case proposer == n.signer.Address:
		return b.slot
	case view.Absent[proposer], b.trialFailed():
		return time.Time{}
	case b.drafted || len(b.proposals) > 0:
		return b.expected().Add(3 * view.Patience) // its transactions are on their way
	}
	return b.expected().Add(view.Patience)
}

// expected is when a busy ballot's block should be cut.
func (b *ballot) expected() time.Time { return later(b.slot, b.busy) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// propose cuts a block at its slot if the machine wants one. The manifest goes to the peers at once, so
// that they collect, sync and execute it while this node does.
func (n *node) propose() {
	b := n.ballot
	if n.wanted == nil || n.wanted.Height != b.height || !n.due(b.slot) {
		return
	}
	var bodies [][]byte
	if b.own == nil {
		// The others may have failed the last round's trial just before this node would have.
		n.judgeTrial(n.pacer.patience() / 4)
		b.own, bodies = n.cut()
		n.broadcast(draftMessage, b.height, b.own.encoded)
	}
	if n.gather(b.own, -1, bodies).content != nil {
		n.machine.Propose(b.own.id)
		n.wanted, b.own = nil, nil
	}
}
