package decide

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

// connectWithin is enough for a peer on another continent to dial again, shake hands and report.
const connectWithin = 1500 * time.Millisecond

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

// lookAround keeps the two waits that follow a start: for the sources of later blocks, and for slow peers.
func (n *Node) lookAround() {
	if n.startedAt.IsZero() {
		n.startedAt = n.facts.Now
		n.search()
	}
	if n.early && n.due(n.startedAt.Add(connectWithin)) {
		n.early = false
		n.judge()
	}
}

func (n *Node) search() {
	n.searching, n.searchedFrom = true, n.height
	n.do(Search{})
}

// reviewProof forgets a proof once the node has that block, or its validators have handed over. The sources are asked
// again after a handover, since the node could not check what the new validators had signed. So they are whenever a
// node that is starting has got further, since they answered for the block that it had.
func (n *Node) reviewProof() {
	handedOver := n.proven > 0 && !n.proof.Root.Equal(n.ballot.Root)
	lapses := handedOver || n.proven > 0 && n.proven <= n.facts.Attested
	if lapses {
		n.proof, n.proven = Proof{}, 0
	}
	if handedOver || n.isSearching() && n.hasOutgrownSearch() {
		n.search()
	}
	if lapses {
		n.judge()
	}
}

// rememberProof syncs the proof that keeps this node from answering.
func (n *Node) rememberProof() {
	if n.proven > 0 && !n.answering && !n.remembered {
		n.remembered = true
		n.do(Remember(n.proof))
	}
}

// isOvertaken reports whether a later block keeps this node from answering. One that answers already is often a
// moment behind a peer, so it has a patience in which to get a block that is near.
func (n *Node) isOvertaken() bool {
	near := n.proven <= n.height+n.maxLag
	return n.proven > 0 && (!n.answering || !near || n.due(n.provenAt.Add(n.cfg.Patience())))
}

// isStranded reports whether a node with no state has been shown a later block that no peer offers. Peers that wait
// for another ledger report nothing, and that ledger may be waiting for this node to have a state. Each ballot has a
// moment first, since a last block that no node has attested needs signatures and cannot be copied.
func (n *Node) isStranded() bool {
	offered := slices.ContainsFunc(n.peers, func(p *peer) bool { return p.connected && p.Height > n.height })
	return !n.facts.Loaded && n.proven > n.facts.Height && !offered && !n.canFollow() &&
		n.due(n.ballot.begun.Add(connectWithin))
}
