package comet

import (
	"time"

	"tidewater.example/ferry/internal/host/keyring"
)

// keyPoll is how soon a proposal whose new key this node does not back is looked at again.
const keyPoll = 5 * time.Millisecond

// awaitsKey reports whether a proposal's new encryption key keeps this node from voting for it (R19).
func (n *node) awaitsKey(p *offer) bool {
	if p.choices.Key.IsZero() || n.ballot.votes.Backed(p.ID) {
		return false
	}
	e, round := n.chain.epoch, p.Round
	mayBeFaulty := (len(e.Turns) - 1) / 3
	if n.host.BacksKey(keyring.Offer{
		Key: p.choices.Key, Proposer: string(e.Proposer(p.height, round)), Late: int(round) > mayBeFaulty,
	}) {
		return false
	}
	n.due(time.Now().Add(keyPoll))
	return true
}
