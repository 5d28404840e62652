package decide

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
func (n *Node) outlook() *Outlook {
	b := n.ballot
	view := &Outlook{Turns: b.Turns, Self: n.self, Slot: b.slot, Patience: n.cfg.Patience(), Held: b.longestHold}
	ready := n.others(func(p *peer) bool { return isSigning(p) && p.Height >= b.Height-1 })
	nearly := n.others(func(p *peer) bool { return isSigning(p) && p.Height == b.Height-2 })
	for turn, validator := range b.Turns {
		trusted := (ready[turn] || n.holds(validator)) && n.misses[validator].until < b.Height
		if trusted || !n.due(b.slot.Add(-n.cfg.Interval/2)) || nearly[turn] && !n.due(b.opened.Add(view.Patience/2)) {
			continue
		}
		if view.Absent == nil {
			view.Absent = map[Address]bool{}
		}
		view.Absent[validator], b.skipped[validator] = true, true
	}
	return view
}

// Decided notes the turns that were wasted before the round that decided the ballot. After two a
// validator that seems present is passed over, and for twice as long after each further miss. One good turn does not
// clear it, or a faulty one could waste every other turn for good.
func (n *Node) Decided(decided int32) {
	b := n.ballot
	doubt := doubtTurns * int64(len(b.Turns))
	for round := range min(decided, int32(len(b.Turns))) {
		if proposer := n.proposer(round); n.Joined() && !b.skipped[proposer] {
			missed := n.misses[proposer]
			missed.count, missed.last = missed.count+1, b.Height
			if missed.count >= 2 {
				missed.until = b.Height + doubt<<min(missed.count-2, 6)
			}
			n.misses[proposer] = missed
		}
	}
	proposer := n.proposer(decided)
	if missed := n.misses[proposer]; b.Height > max(missed.last, missed.until)+doubt {
		delete(n.misses, proposer)
	}
}
