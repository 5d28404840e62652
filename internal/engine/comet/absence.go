package comet

import "tidewater.example/ferry/internal/engine/comet/decide"

// doubtTurns is how long a validator is first passed over, and how long a miss is held against it.
const doubtTurns = 16

// misses is a validator's recent turns that were waited for and made no block.
type misses struct {
	count int
	// until is the height up to which it is passed over, and last that of its last miss.
	until, last int64
}

// outlook finds the validators who will not propose, from half an interval before the slot. Their rounds are
// then spent before the slot, and cost no time. A wrong guess costs one vote for nothing, or one quick round.
//
// A validator is present if its node is connected, signing, and has the last block. It may be a little late with that.
func (n *node) outlook() *decide.Outlook {
	b := n.ballot
	view := &decide.Outlook{
		Turns: n.chain.epoch.Turns, Self: n.signer.Address, Slot: b.slot, Patience: n.pacer.patience(),
		Held: b.longestHold,
	}
	ready := n.standing.others(func(p *heard) bool { return p.connected && p.Signing && p.Height >= b.height-1 })
	nearly := n.standing.others(func(p *heard) bool { return p.connected && p.Signing && p.Height == b.height-2 })
	for _, validator := range n.chain.epoch.Turns {
		present := ready[validator] || n.keys.keys[validator] != nil
		if present && n.misses[validator].until < b.height || !n.due(b.slot.Add(-n.cfg.Interval/2)) ||
			nearly[validator] && !n.due(b.opened.Add(view.Patience/2)) {
			continue
		}
		if view.Absent == nil {
			view.Absent = map[address]bool{}
		}
		view.Absent[validator], b.skipped[validator] = true, true
	}
	return view
}

// judgeProposers notes the turns that were wasted before the round that decided the ballot. After two a
// validator that seems present is passed over, and for twice as long after each further miss. One good turn does not
// clear it, or a faulty one could waste every other turn for good.
func (n *node) judgeProposers(decided int32) {
	b, e := n.ballot, n.chain.epoch
	doubt := doubtTurns * int64(len(e.Turns))
	n.metrics.lostRounds.Add(float64(decided))
	for round := range min(decided, int32(len(e.Turns))) {
		if proposer := e.Proposer(b.height, round); b.joined && !b.skipped[proposer] {
			missed := n.misses[proposer]
			missed.count, missed.last = missed.count+1, b.height
			if missed.count >= 2 {
				missed.until = b.height + doubt<<min(missed.count-2, 6)
			}
			n.misses[proposer] = missed
		}
	}
	proposer := e.Proposer(b.height, decided)
	if missed := n.misses[proposer]; b.height > max(missed.last, missed.until)+doubt {
		delete(n.misses, proposer)
	}
}
