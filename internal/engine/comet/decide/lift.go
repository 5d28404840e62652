package decide

import (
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
