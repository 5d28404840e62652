package decide

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// longestAskGap bounds the wait between two requests for the same thing, which doubles each time.
const longestAskGap = 2 * time.Second

// smallSet is the number of validators for which the gaps are set.
const smallSet = 8

// lack is something of a height that a node waits for from its peers.
type lack struct {
	height int64
	of     string
}

// request is the last that a node has sent. It is not sent again within the gap.
type request struct {
	lack
	at  time.Time
	gap time.Duration
}

// HearSigned says that a peer has signed the result of a block.
func (n *Node) HearSigned(from int, height int64) {
	n.peers[from].decided = max(n.peers[from].decided, height)
}

// repair asks the peers for what is overdue. Each message is sent once, straight from its author, so this is
// what makes up for a lost link, a restart, and a validator that tells its peers different things.
func (n *Node) repair() {
	b, f, patience := n.ballot, &n.facts, n.cfg.Patience()
	var lacking lack
	var overdue time.Time
	switch {
	case f.Attested < f.Height:
		lacking = lack{f.Attested + 1, "attestation"}
		if f.Loaded {
			overdue = f.Unattested.Add(patience / 4)
		}
	case f.Asking && slices.ContainsFunc(n.peers, func(p *peer) bool { return p.connected && p.Height >= b.Height }):
		lacking = lack{b.Height, "attestation"} // That ends the wait.
	case f.Decided:
		return
	case slices.ContainsFunc(n.peers, func(p *peer) bool { return p.decided >= b.Height }):
		lacking = lack{b.Height, "decision"}
		if b.heardDecided.IsZero() {
			b.heardDecided = f.Now
		}
		// The machine is usually a moment from deciding by itself.
		if n.machine != nil && len(b.offers) > 0 {
			overdue = b.heardDecided.Add(patience / 4)
		}
	case f.LacksParent:
		lacking = lack{b.Height - 1, "decision"}
	case !b.busy.IsZero():
		lacking, overdue = lack{b.Height, "votes"}, b.expected().Add(patience/2)
	default:
		return
	}
	// An answer holds every vote of the height, so asking at one pace would bury nodes that are merely slow.
	// Every peer answers, and a larger set has more votes, so the gaps grow with it.
	crowd := time.Duration(max(1, len(n.turns)/smallSet))
	gap := crowd * patience / 4
	if lacking == n.asked.lack {
		overdue, gap = later(overdue, n.asked.at.Add(n.asked.gap)), min(2*n.asked.gap, crowd*longestAskGap)
	}
	if !n.due(overdue) {
		return
	}
	n.asked = request{lacking, f.Now, gap}
	n.wakeBy(f.Now.Add(gap))
	n.do(Ask{lacking.height})
	if f.Attested < f.Height || f.Decided {
		return
	}
	// A peer's word that the block is decided may be false, so the node gets ready to decide it all the same.
	if lacking.height == b.Height && f.LacksParent {
		n.do(Ask{b.Height - 1})
	}
	n.do(Reseat{}) // the ledger may be waiting for a key that has just been put in place
	if n.Joined() {
		n.do(GiveVotes{})
	}
}

// askAhead has a node that is behind ask once for each of the next heights. One at a time would cost it two round trips
// a block, and a far node would never catch up with a fast ledger. A node that signs has been sent their votes.
func (n *Node) askAhead() {
	b := n.ballot
	for height := max(n.askedAhead, b.Height) + 1; n.machine == nil && height <= b.Height+b.Ahead; height++ {
		if !quorum.OverAThird(n.count(func(p *peer) bool { return p.connected && p.decided >= height }), len(n.turns)) {
			return
		}
		n.askedAhead = height
		n.do(Ask{height})
	}
}
