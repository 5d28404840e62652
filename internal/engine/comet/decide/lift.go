package decide

import (
	"slices"

	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
)

// leaveEarlierRelease ends a node that awaits a lift, if an honest validator shows that the ledger goes on under the
// older rules. The last release shows that only at this node's next block, since it may have left those rules since.
// One before it has no newer rules that this program runs, and gives this node no blocks to copy.
func (n *Node) leaveEarlierRelease() {
	if n.ballot != nil {
		n.unlifted = n.facts.Unlifted
	}
	goesOn := func(p *peer) bool {
		atNext := n.ballot != nil && p.Height == n.height
		return isSigning(p) && (p.LiftsTo == 0 || p.LiftsTo < registry.OldestRules && atNext)
	}
	if n.unlifted != "" && quorum.OverAThird(n.count(goesOn), len(n.turns)) {
		n.do(Leave{n.unlifted})
	}
}

// hasRunUnlifted reports whether a peer may have signed a result of the ballot that is not a lift's.
func (n *Node) hasRunUnlifted(p *peer) bool {
	return p.Decided >= n.ballot.Height && p.Lifted != n.ballot.Height
}

// NextIsUnrun reports whether validators that make a quorum with this node have not run the ballot under older rules.
// No such result has then been attested, and they are enough to attest a lift.
func (n *Node) NextIsUnrun() bool {
	unrun := func(p *peer) bool { return p.connected && !n.hasRunUnlifted(p) }
	return quorum.OverTwoThirds(n.selves()+n.count(unrun), len(n.turns))
}

// NextIsCopied reports whether a ballot that awaits a lift can only be copied, since it is attested or too many
// validators have run it.
func (n *Node) NextIsCopied() bool {
	hasRun := func(p *peer) bool { return p.connected && n.hasRunUnlifted(p) }
	return quorum.OverAThird(n.count(hasRun), len(n.turns)) ||
		slices.ContainsFunc(n.peers, func(p *peer) bool { return p.connected && p.Height >= n.ballot.Height })
}
