package comet

import (
	"tidewater.example/ferry/internal/engine/comet/bft"
)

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
		for _, vote := range n.core.Votes().All() {
			p.send(voteMessage, height, bft.EncodeVote(vote))
		}
		for _, vote := range n.courier.Piled() {
			p.send(voteMessage, vote.Height, vote.Body)
		}
	}
}
