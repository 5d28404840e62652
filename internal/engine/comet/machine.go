package comet

import (
	"time"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/courier"
	"tidewater.example/ferry/internal/engine/comet/decide"
)

// runMachine starts one on the ballot, unless one runs.
func (n *node) runMachine(view *decide.Outlook) (err error) {
	if n.machine != nil {
		n.machine.SetOutlook(view)
		return nil
	}
	b := n.ballot
	if b.unrunnable != nil {
		return b.unrunnable
	}
	cfg := bft.Config{
		Signer: n.seating.signer, Height: b.height, Outlook: view, Log: n.disk.recent, Logger: n.cfg.Logger,
	}
	if !b.beginsEpoch {
		cfg.Parent = n.disk.recent.decision(b.height - 1).Block
	}
	if isOutside(n.seatedKey()) {
		n.repeatVotes() // The last machine may have been stopped while it waited for a vote that it had recorded.
	}
	n.machine, err = bft.Start(n.ctx, cfg)
	return err
}

func (n *node) repeatVotes() {
	b, signer := n.ballot, n.seating.signer
	n.withKey(b.ctx, n.seatedKey(), func() func() {
		votes := signer.LastVotes(b.ctx, b.height)
		return func() {
			for _, vote := range votes {
				n.cast(vote)
			}
		}
	})
}

func (n *node) lastSync() time.Duration {
	if n.machine == nil {
		return 0
	}
	return n.machine.LastSync()
}

func (n *node) stopMachine() {
	if n.machine != nil {
		n.machine.Stop()
		n.machine = nil
		n.core.Stopped()
	}
}

// hearMachine takes one of the machine's outputs. A block's content is lacking only if the node's files were
// tampered with, and a peer then supplies the decision.
func (n *node) hearMachine(output any) error {
	b := n.ballot
	switch output := output.(type) {
	case error:
		return output
	case bft.Entered:
		n.core.Entered(output.Height, output.Round)
	case bft.Wanted:
		n.core.Wants(output.Height)
	case decide.Doubt:
		output.Since, output.Lost = time.Now(), true
		if c := n.disk.recent.content(output.Height, output.Manifest); c != nil {
			output.Age, output.Lost = n.clock.now().Sub(c.stamp), false
		}
		n.core.Doubts(output)
	case decide.Vote:
		n.metrics.voted.Set(float64(output.Height))
		n.cast(output)
	case bft.Proposed:
		if c := n.disk.recent.content(b.height, output.Manifest); c != nil {
			p := &candidate{c.manifest, output.Block}
			b.proposals[p.Round] = offer{candidate: p}
			n.core.Proposed(p.offer(0))
			n.broadcast(proposalMessage, b.height, p.encode())
			n.follow(p.Block, courier.Self)
		}
	case bft.Decided:
		if c := n.disk.recent.content(b.height, output.Manifest); c != nil {
			b.decision, b.decidedBy = &candidate{c.manifest, output.Block}, -1
		}
	}
	return nil
}

// cast sends out one of this node's own votes.
func (n *node) cast(vote decide.Vote) {
	parcel := voteParcel(vote)
	if !n.core.Votes().Has(vote) {
		n.courier.Count(parcel)
	}
	n.core.Cast(vote)
	n.dispatch(parcel)
}

func (n *node) giveVotes(votes ...decide.Vote) {
	for _, vote := range votes {
		n.machine.GiveVote(vote, len(n.core.Votes().InPlaceOf(vote)) > 1)
	}
}
