package decide

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// A block that validators run differently can be decided and yet never attested. So each tells the others a checksum
// of what its contracts did in a trial, and prevotes for the block only if its proposer or a quorum has the same.
// Once two differ, later trials at that height sum each run apart. If over a third then have another result, which no
// liar can bring about, the runs that differ are blamed. See journal/comparing-results.md.

// slowerBy is how many times the length of its own trial a node waits for the others' results, beside its patience.
const slowerBy = 3

// Result is what a node's contracts did in a block. The zero value is none, as for a block that ran no contract.
type Result struct {
	Manifest Hash
	Sum      uint32
	// Runs has the checksum of each run, if the trial was traced.
	Runs []RunSum
}

// RunSum has checksums of a run's name, and of what it did.
type RunSum struct{ Name, Did uint16 }

// comparison is how far a ballot has got with the result of its latest trial.
type comparison struct {
	told   *Result
	toldAt time.Time
	// blamedFor is how many validators differed when its runs were last blamed.
	blamedFor int
	// traced says that the ballot's later trials are.
	traced bool
}

// HearResult takes the result of a peer's latest trial.
func (n *Node) HearResult(from int, r Result) { n.peers[from].result = r }

func (p *peer) has(r *Result) bool { return p.result.Manifest == r.Manifest && p.result.Sum == r.Sum }

func (p *peer) contradicts(r *Result) bool {
	return p.result.Manifest == r.Manifest && p.result.Sum != r.Sum
}

// agreeing counts the other validators that have this result.
func (n *Node) agreeing(r *Result) int {
	return n.count(func(p *peer) bool { return p.has(r) })
}

// differing counts those that have another for its block.
func (n *Node) differing(r *Result) int {
	return n.count(func(p *peer) bool { return p.contradicts(r) })
}

// compareResults tells the trial's result, and looks for the run that is to blame if others differ.
func (n *Node) compareResults() {
	b, own := n.ballot, n.facts.Trial.Result
	if own == nil || n.self == "" {
		return
	}
	if b.told != own {
		b.told, b.toldAt, b.blamedFor = own, n.facts.Now, 0
		n.do(*own)
	}
	differing := n.differing(own)
	if differing > 0 && !b.traced {
		b.traced = true
		n.do(Trace{})
	}
	if differing <= b.blamedFor || !quorum.OverAThird(differing, len(n.turns)) {
		return
	}
	var blame Blame
	for place, run := range own.Runs {
		if slices.ContainsFunc(n.peers, func(p *peer) bool {
			theirs := p.result.Runs
			return p.turn != noTurn && p.result.Manifest == own.Manifest && place < len(theirs) &&
				theirs[place].Name == run.Name && theirs[place].Did != run.Did
		}) {
			blame.Runs = append(blame.Runs, place)
		}
	}
	if b.blamedFor = differing; blame.Runs != nil {
		n.do(blame)
	}
}

// mayBackResult reports whether the result of a trial that has passed lets the node prevote for its block in a round,
// once that is known.
func (n *Node) mayBackResult(round int32) (may, known bool) {
	b, own, proposer := n.ballot, n.facts.Trial.Result, n.proposer(round)
	if own == nil || proposer == n.self || n.JudgeResult(*own) == Shared ||
		n.count(func(p *peer) bool { return n.turns[p.turn] == proposer && own.isSharedBy(p) }) > 0 {
		return true, true
	}
	differing := n.differing(own)
	patience := n.cfg.Patience()*time.Duration(2+round)/2 + slowerBy*b.toldAt.Sub(n.facts.Trial.Began)
	known = quorum.OverAThird(differing, len(n.turns)) || n.due(b.toldAt.Add(patience))
	if known && differing > 0 {
		b.skipped[proposer] = true // The lost round is not its fault.
	}
	return false, known
}

// isSharedBy counts a validator that tells of no results.
func (r *Result) isSharedBy(p *peer) bool { return p.heard && !p.Compares || p.has(r) }

// Support is how a node's result of a block stands among those that the other validators have told of.
type Support uint8

// The kinds of support.
const (
	Unsettled Support = iota
	// Shared is by a quorum. Validators that tell of no results count toward it.
	Shared
	// Outnumbered says that more have one other result, or as many a lower one.
	Outnumbered
	// Outvoted says that a quorum has.
	Outvoted
)

// JudgeResult takes this node's result of a block.
func (n *Node) JudgeResult(own Result) (support Support) {
	sharing := n.selves() + n.count(own.isSharedBy)
	if quorum.OverTwoThirds(sharing, len(n.turns)) {
		return Shared
	}
	for _, p := range n.peers {
		if !p.contradicts(&own) {
			continue
		}
		if others := n.agreeing(&p.result); quorum.OverTwoThirds(others, len(n.turns)) {
			return Outvoted
		} else if others > sharing || others == sharing && p.result.Sum < own.Sum {
			support = Outnumbered
		}
	}
	return support
}
