package decide

import (
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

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
// A validator is present if its node is connected, signing and not silent, and has the last block. It may be a little
// late with that, unless it says that it usually is.
func (n *Node) outlook() *Outlook {
	b := n.ballot
	view := &Outlook{Turns: b.Turns, Self: n.self, Slot: b.slot, Patience: n.cfg.Patience()}
	view.Held = max(b.longestHold, n.strain)
	ready := n.others(func(p *peer) bool { return isSigning(p) && p.Height >= b.Height-1 })
	nearly := n.others(func(p *peer) bool { return isSigning(p) && p.Height == b.Height-2 })
	waitsForAll := n.strain > 0 || n.spareSeats() <= 0
	audible := n.others(func(p *peer) bool { return isSigning(p) && (!p.silent || waitsForAll) })
	for turn, late := range n.latecomers() {
		ready[turn], nearly[turn] = ready[turn] && !late, nearly[turn] && !late
	}
	for turn, validator := range b.Turns {
		trusted := (ready[turn] || n.holds(validator)) && n.misses[validator].until < b.Height
		if trusted && (audible[turn] || n.holds(validator)) || !n.due(b.slot.Add(-n.cfg.Interval/2)) ||
			nearly[turn] && audible[turn] && !n.due(b.opened.Add(view.Patience/2+n.strain)) {
			continue
		}
		if view.Absent == nil {
			view.Absent = map[Address]bool{}
		}
		view.Absent[validator] = true
		// One that is found silent only after a long wait has wasted its turn all the same.
		if !trusted || b.busy.IsZero() || n.facts.Now.Before(b.expected().Add(view.Patience/2)) {
			b.skipped[validator] = true
		}
	}
	return view
}

// SetSilent says whether a peer seems to have hung.
func (n *Node) SetSilent(peer int, silent bool) (was bool) {
	was, n.peers[peer].silent = n.peers[peer].silent, silent
	return was
}

// Awaits returns the time from which a peer's silence is to be judged, or zero. While a proposal is owed, that is for
// its proposer, and for as many of the next as may have failed with it.
func (n *Node) Awaits(peer int) time.Time {
	b, turn := n.ballot, n.peers[peer].turn
	if n.machine == nil || b == nil || b.busy.IsZero() || n.facts.Decided || turn == noTurn {
		return time.Time{}
	}
	if p := b.offers[n.round()]; p != nil && p.givenTo == n.machine {
		return time.Time{}
	}
	for ahead := range int32(quorum.Faulty(len(b.Turns))) {
		if n.proposer(n.round()+ahead) == n.turns[turn] {
			return b.expected()
		}
	}
	return time.Time{}
}

// Decided notes the turns that were wasted before the round that decided the ballot. After two a
// validator that seems present is passed over, and for twice as long after each further miss. One good turn does not
// clear it, or a faulty one could waste every other turn for good.
func (n *Node) Decided(decided int32) {
	b := n.ballot
	n.noteStrain()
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
