package decide

import (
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
	// Explain words it for the operator of a node that has so many blocks.
	Explain func(stored uint64) string
}

// Prove takes a valid proof, and reports whether it is of a later block than any that the node knew of.
func (n *Node) Prove(now time.Time, proof Proof) bool {
	if proof.Height <= n.proven {
		return false
	}
	n.proof, n.proven, n.provenAt = proof, proof.Height, now
	return true
}

// Proof is the one in hand.
func (n *Node) Proof() Proof { return n.proof }

// Searched says that the sources outside the ledger have answered, or have had their time.
func (n *Node) Searched() {
	n.searching = false
	n.judge()
}

// lookAround keeps the two waits that follow a start: for the sources outside the ledger, and for slow peers.
func (n *Node) lookAround() {
	if n.searchedAt.IsZero() {
		n.searchedAt, n.searching, n.early = n.facts.Now, true, true
		n.do(Search{})
	}
	if n.early && n.due(n.searchedAt.Add(connectWithin)) {
		n.early = false
		n.judge()
	}
}

// reviewProof forgets a proof once the node has that block, or its validators have handed over. The sources are then
// asked again, since the node could not check what the new validators had signed.
func (n *Node) reviewProof() {
	if n.proven == 0 {
		return
	}
	handedOver := !n.proof.Root.Equal(n.ballot.Root)
	if handedOver {
		n.searchedAt = time.Time{}
		n.lookAround()
	}
	if handedOver || n.proven <= n.facts.Attested {
		n.proof, n.proven = Proof{}, 0
		n.judge()
	}
}

// isOvertaken reports whether a later block keeps this node from answering. One that answers already is often a
// moment behind a peer, so it has a patience in which to get a block that is near.
func (n *Node) isOvertaken() bool {
	near := n.proven <= n.height+n.maxLag
	return n.proven > 0 && (!n.answering || !near || n.due(n.provenAt.Add(n.cfg.Patience())))
}
