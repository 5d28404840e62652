package decide

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// A block that validators run differently can be decided and yet never attested. So each tells the others a checksum
// of what its contracts did in a trial, and prevotes for the block only if its proposer or a quorum has the same.
// Once two differ, later trials at that height sum each run apart. A run that differs from over a third's is then a
// suspect, so no liar can make one. See journal/comparing-results.md.

// Result is what a node's contracts did in a block. The zero value is none, as for a block that ran no contract.
type Result struct {
	Manifest Hash
	Sum      uint32
	// Runs has the checksum of each run, if the trial was traced.
	Runs []uint32
}

// comparison is how far a ballot has got with the result of its latest trial.
type comparison struct {
	told   *Result
	toldAt time.Time
	// blamed says that a run of it has been named, and traced that the ballot's later trials are.
	blamed, traced bool
}

// HearResult takes the result of a peer's latest trial.
func (n *Node) HearResult(from int, r Result) { n.peers[from].result = r }

// agreeing counts the other validators that have this result.
func (n *Node) agreeing(r *Result) int {
	return n.count(func(p *peer) bool { return p.result.Manifest == r.Manifest && p.result.Sum == r.Sum })
}

// differing counts those that have another for its block.
func (n *Node) differing(r *Result) int {
	return n.count(func(p *peer) bool { return p.result.Manifest == r.Manifest && p.result.Sum != r.Sum })
}

// compareResults tells the trial's result, and looks for the run that is to blame if others differ.
func (n *Node) compareResults() {
	b, own := n.ballot, n.facts.Trial.Result
	if own == nil || n.self == "" {
		return
	}
	if b.told != own {
		b.told, b.toldAt, b.blamed = own, n.facts.Now, false
		n.do(*own)
	}
	differing := n.differing(own)
	if differing > 0 && !b.traced {
		b.traced = true
		n.do(Trace{})
	}
	if b.blamed || !quorum.OverAThird(differing, len(n.turns)) {
		return
	}
	for place, sum := range own.Runs {
		others := n.count(func(p *peer) bool {
			return p.result.Manifest == own.Manifest && place < len(p.result.Runs) && p.result.Runs[place] != sum
		})
		if b.blamed = quorum.OverAThird(others, len(n.turns)); b.blamed {
			n.do(Blame{place})
			return
		}
	}
}

// mayBackResult reports whether the result of a trial that has passed lets the node prevote for its block in a round,
// once that is known. After the ledger's patience, a result stands if nobody has contradicted it.
func (n *Node) mayBackResult(round int32) (may, known bool) {
	b, own, proposer := n.ballot, n.facts.Trial.Result, n.proposer(round)
	if own == nil || proposer == n.self {
		return true, true
	}
	agreesWithProposer := slices.ContainsFunc(n.peers, func(p *peer) bool {
		isProposer := p.turn != noTurn && n.turns[p.turn] == proposer
		return isProposer && (!p.Compares || p.result.Manifest == own.Manifest && p.result.Sum == own.Sum)
	})
	if agreesWithProposer || quorum.OverTwoThirds(n.selves()+n.agreeing(own), len(n.turns)) {
		return true, true
	}
	differing := n.differing(own)
	known = quorum.OverAThird(differing, len(n.turns)) || n.due(b.toldAt.Add(n.cfg.Patience()))
	if known && differing > 0 {
		b.skipped[proposer] = true // The lost round is not its fault.
	}
	return differing == 0, known
}

// IsOutvoted reports whether a quorum has told of one other result for a block than this.
func (n *Node) IsOutvoted(own Result) bool {
	return slices.ContainsFunc(n.peers, func(p *peer) bool {
		return p.result.Manifest == own.Manifest && p.result.Sum != own.Sum &&
			quorum.OverTwoThirds(n.agreeing(&p.result), len(n.turns))
	})
}
