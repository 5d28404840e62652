package comet

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// A validator that may have forgotten its votes, and is needed, helps only in a round that it cannot have reached.
// It passes the earlier ones: it records them and tells its peers, and signs nothing in them. The others then leave
// those rounds as they would on a timeout, with their locks. journal/fresh-rounds.md has the argument, which rests
// on one invariant: no node enters a round until a quorum has voted in the one before, passed it, or gone further.

// skippingRules is the first version of the rules under which every node leaves a round that another has passed.
const skippingRules = 3

// progress is how far the validators have come in the open ballot.
type progress struct {
	// reached is the last round that a quorum has come to, and left the last that anyone is done with, or -1.
	reached, left int32
	// hopeless says that too few remain in reach, and in the round reached, to decide it.
	hopeless bool
}

func (n *node) progress() progress {
	b, e := n.ballot, n.chain.epoch
	passed, inReach := map[address]int32{}, map[address]bool{}
	note := func(validator address, pass decide.Step, connected bool) {
		inReach[validator] = connected
		if pass.Height == b.height {
			passed[validator] = pass.Round
		}
	}
	for _, p := range n.standing.peers {
		if validator, holds := n.standing.seatOf(p); holds {
			note(validator, decide.StepNumbered(p.Passed), p.connected)
		}
	}
	note(n.signer.Address, n.passed(), true)

	reached, left := make([]int32, len(e.Turns)), make([]int32, len(e.Turns))
	for i, validator := range e.Turns {
		reached[i], left[i] = -1, -1
		if round, voted := b.votes.Highest(validator); voted {
			reached[i], left[i] = round, round-1
		}
		if round, has := passed[validator]; has {
			reached[i], left[i] = max(reached[i], round), max(left[i], round)
		}
	}
	slices.Sort(reached)
	needed := quorum.Threshold(len(e.Turns))
	found, remaining := progress{reached: reached[len(reached)-needed], left: slices.Max(left)}, 0
	for i, validator := range e.Turns {
		if inReach[validator] && left[i] < found.reached {
			remaining++
		}
	}
	found.hopeless = remaining < needed
	return found
}

// maySign reports whether this node may take part in the open ballot. At a doubtful height it first passes every
// round that it may have signed in, and only if the ledger needs it.
func (n *node) maySign() (bool, error) {
	b := n.ballot
	if n.standing.maySign(b.height, false) {
		return true, nil
	}
	// A node that lost its data may once have passed a later height, and this one is then decided.
	if !n.standing.maySign(b.height, true) || n.passed().Height > b.height || !n.isNeeded() {
		return false, nil
	}
	next := int32(0)
	if passed := n.passed(); passed.Height == b.height {
		next = passed.Round + 1
	}
	// It keeps pace with a quorum, so a witness that overstates its round cannot make it run ahead for good.
	for ; !n.standing.isFresh(b.height, next); next++ {
		if next > n.progress().reached+1 {
			return false, nil
		}
		if err := n.disk.lastSigned.Pass(decide.Step{Height: b.height, Round: next, Kind: decide.Passed}); err != nil {
			return false, err
		}
	}
	return true, nil
}

// passed is the last round that this node has passed.
func (n *node) passed() decide.Step { return n.disk.lastSigned.Passed() }

// isNeeded reports whether the open ballot cannot be decided without this node, or has not been for too long.
func (n *node) isNeeded() bool {
	b := n.ballot
	return n.passed().Height == b.height || n.standing.lacksSigners() ||
		n.due(b.opened.Add(n.cfg.Interval+2*n.pacer.patience()))
}

// skipRounds takes the machine out of each round that a quorum has reached and some validator has left. While that
// round could still be decided it waits, and longer for each, so a faulty validator cannot hurry a ballot for good.
func (n *node) skipRounds() {
	b := n.ballot
	if b.votes.Top() <= n.at.Round && !n.anyonePassed() {
		return
	}
	found := n.progress()
	last := min(found.reached, found.left)
	if last < n.at.Round {
		return
	}
	if b.leaving.IsZero() || last != b.leavingRound {
		b.leavingRound, b.leaving = last, time.Now()
	}
	overtaken := n.at.Round < found.reached
	if overtaken || found.hopeless || n.due(b.leaving.Add(n.pacer.patience()*time.Duration(1+last)/2)) {
		b.skipped[n.chain.epoch.Proposer(b.height, n.at.Round)] = true
		n.machine.EndRound(b.height, n.at.Round)
	}
}

// anyonePassed reports whether a validator has passed a round of the open ballot.
func (n *node) anyonePassed() bool {
	height := n.ballot.height
	for _, p := range n.standing.peers {
		if decide.StepNumbered(p.Passed).Height == height {
			return true
		}
	}
	return n.passed().Height == height
}
