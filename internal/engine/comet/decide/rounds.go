package decide

import (
	"slices"
	"time"
)

// A validator that may have forgotten its votes, and is needed, helps only in a round that it cannot have reached.
// It passes the earlier ones: it records them and tells its peers, and signs nothing in them. The others then leave
// those rounds as they would on a timeout, with their locks. journal/fresh-rounds.md has the argument, which rests
// on one invariant: no node enters a round until a quorum has voted in the one before, passed it, or gone further.

// progress is how far the validators have come in the open ballot.
type progress struct {
	// reached is the last round that a quorum has come to, and left the last that anyone is done with, or -1.
	reached, left int32
	// hopeless says that too few remain in reach, and in the round reached, to decide it.
	hopeless bool
}

func (n *Node) progress() progress {
	b, needed := n.ballot, n.ballot.votes.needed
	left, inReach := slices.Repeat([]int32{-1}, len(b.Turns)), n.others(isConnected)
	for _, p := range n.peers {
		if p.turn != noTurn {
			left[p.turn] = max(left[p.turn], b.roundOf(StepNumbered(p.Passed)))
		}
	}
	own := slices.Index(b.Turns, n.self)
	left[own], inReach[own] = b.roundOf(n.passed), true

	reached := slices.Clone(left)
	for turn, validator := range b.Turns {
		round := b.votes.highest(validator)
		reached[turn], left[turn] = max(reached[turn], round), max(left[turn], round-1)
	}
	slices.Sort(reached)
	found, remaining := progress{reached: reached[len(reached)-needed], left: slices.Max(left)}, 0
	for turn := range b.Turns {
		if inReach[turn] && left[turn] < found.reached {
			remaining++
		}
	}
	found.hopeless = remaining < needed
	return found
}

// roundOf is -1 for a step of another height.
func (b *ballot) roundOf(step Step) int32 {
	if step.Height != b.Height {
		return -1
	}
	return step.Round
}

// takesPart reports whether this node may sign in the open ballot. At a doubtful height it first passes every
// round that it may have signed in, and only if the ledger needs it.
func (n *Node) takesPart() bool {
	b := n.ballot
	if n.maySign(b.Height, false) {
		return true
	}
	// A node that lost its data may once have passed a later height, and this one is then decided.
	if !n.maySign(b.Height, true) || n.passed.Height > b.Height || !n.isNeeded() {
		return false
	}
	// It keeps pace with a quorum, so a witness that overstates its round cannot make it run ahead for good.
	for next := b.roundOf(n.passed) + 1; !n.isFresh(b.Height, next); next++ {
		if next > n.progress().reached+1 {
			return false
		}
		n.passed = Step{b.Height, next, Passed}
		n.do(Pass{n.passed})
	}
	return true
}

// isNeeded reports whether the open ballot cannot be decided without this node, or has not been for too long.
func (n *Node) isNeeded() bool {
	b := n.ballot
	return n.passed.Height == b.Height || n.lacksSigners() || n.due(b.opened.Add(n.cfg.Interval+2*n.cfg.Patience()))
}

// skipRounds takes the machine out of each round that a quorum has reached and some validator has left. While that
// round could still be decided it waits, and longer for each, so a faulty validator cannot hurry a ballot for good.
func (n *Node) skipRounds() {
	b, round := n.ballot, n.machine.round
	if b.votes.top <= round && !n.anyonePassed() {
		return
	}
	found := n.progress()
	last := min(found.reached, found.left)
	if last < round {
		return
	}
	if b.leaving.IsZero() || last != b.leavingRound {
		b.leavingRound, b.leaving = last, n.facts.Now
	}
	overtaken := round < found.reached
	if overtaken || found.hopeless || n.due(b.leaving.Add(n.cfg.Patience()*time.Duration(1+last)/2)) {
		b.skipped[n.proposer(round)] = true
		n.do(EndRound{round})
	}
}

// anyonePassed reports whether a validator has passed a round of the open ballot.
func (n *Node) anyonePassed() bool {
	hasPassed := func(p *peer) bool { return StepNumbered(p.Passed).Height == n.ballot.Height }
	return n.passed.Height == n.ballot.Height || slices.ContainsFunc(n.peers, hasPassed)
}
