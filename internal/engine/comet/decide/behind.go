package decide

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

const (
	// connectWithin is enough for a peer on another continent to dial again, shake hands and report.
	connectWithin = 1500 * time.Millisecond
	// vouchWithin is how long a starting node gets no further, before it gives up on its siblings' word and searches.
	vouchWithin = 5 * time.Second
)

// Proof is the attestation of a later block than the node has. The zero value is none.
type Proof struct {
	Height      int64
	Attestation []byte
	Root        route.TrustRoot
	Source      string
	// Explain words it for the operator of a node that has so many blocks.
	Explain func(stored uint64) string
}

// Prove takes a valid proof, and reports whether it is of a later block than any that the node knew of.
func (n *Node) Prove(now time.Time, proof Proof) bool {
	if proof.Height <= n.proven {
		return false
	}
	n.proof, n.proven, n.provenAt, n.remembered = proof, proof.Height, now, false
	return true
}

// Proof is the one in hand.
func (n *Node) Proof() Proof { return n.proof }

// Searched says that the sources have answered or had their time. If the node must still wait for one, it gives the
// reason, and is to be said again when that changes.
func (n *Node) Searched(awaited string) {
	n.searching, n.unanswered = awaited != "", awaited
	n.judge()
}

// lookAround keeps the two waits that follow a start: for slow peers, and for word of later blocks.
func (n *Node) lookAround() {
	if n.startedAt.IsZero() {
		n.startedAt = n.facts.Now
	}
	if n.early && n.due(n.startedAt.Add(connectWithin)) {
		n.early = false
		n.judge()
	}
	if n.ballot == nil {
		n.reviewSearch()
	}
}

// reviewProof forgets a proof once the node has that block, or its validators have handed over.
func (n *Node) reviewProof() {
	if n.proven > 0 && (n.proven <= n.facts.Attested || !n.proof.Root.Equal(n.ballot.Root)) {
		n.proof, n.proven = Proof{}, 0
		n.judge()
	}
	n.reviewSearch()
}

// reviewSearch asks other ledgers only if the node's siblings do not vouch for it. It asks again whenever the node has
// got further, since they answered for the block that it had. See journal/cold-starts.md.
func (n *Node) reviewSearch() {
	if n.advanced {
		n.advanced, n.advancedAt = false, n.facts.Now
	}
	asked := n.searchedFrom != unasked
	switch {
	case !n.isSearching():
		if asked && n.searching {
			n.searchedFrom, n.unanswered = unasked, ""
			n.do(StopSearch{})
		}
	case asked && !n.hasOutgrownSearch():
	case n.isLeftBehind(func(p *peer) bool { return n.isPast(p) && p.Witness }): // Copying may take long.
		n.advanced = true
	case !n.mayBeVouchedFor() || n.due(later(n.startedAt, n.advancedAt).Add(vouchWithin)):
		n.searching, n.searchedFrom = true, n.height
		n.do(Search{})
	}
}

// rememberProof syncs the proof that keeps this node from answering.
func (n *Node) rememberProof() {
	if n.proven > 0 && !n.answering && !n.remembered {
		n.remembered = true
		n.do(Remember(n.proof))
	}
}

// IsBehind reports whether a node that does not answer knows of blocks that its host's state lacks.
func (n *Node) IsBehind() bool {
	f := &n.facts
	lacks := max(n.marked, n.proven, f.Height, f.Base) > f.Attested || !f.Loaded && f.Height > 0
	return !n.answering && (lacks || n.isOffered() || n.ballot == nil || f.Held != "")
}

// isOvertaken reports whether a later block keeps this node from answering. One that answers already is often a
// moment behind a peer, so it has a patience in which to get a block that is near.
func (n *Node) isOvertaken() bool {
	near := n.proven <= n.height+n.maxLag
	return n.proven > 0 && (!n.answering || !near || n.due(n.provenAt.Add(n.cfg.Patience())))
}

// isStranded reports whether a node with no state has been shown a later block that no peer offers. Peers on the last
// release report nothing while they wait for another ledger, and that may be waiting for this node to have a state.
// Each ballot has a moment first, since a last block that no node has attested needs signatures and cannot be copied.
func (n *Node) isStranded() bool {
	offered := slices.ContainsFunc(n.peers, func(p *peer) bool { return p.connected && p.Height > n.height })
	return !n.facts.Loaded && n.proven > n.facts.Height && !offered && !n.canFollow() &&
		n.due(n.ballot.begun.Add(connectWithin))
}
