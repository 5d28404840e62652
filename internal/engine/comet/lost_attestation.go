package comet

import attest "tidewater.example/ferry/internal/wire/attest/comet"

// A power cut can take the last attestations from every node, while a witness knows of the last decided block. The
// start then waits for that block. So nothing that leads up to it may wait for the start, as a move's signatures do.

// regainAttestations acts while the node's start is not over, and it has blocks that lack their attestations.
func (n *node) regainAttestations() error {
	if n.offSite.started || len(n.chain.unattested) == 0 {
		return nil
	}
	if n.awaitsWitness && n.searchedAt < n.chain.height() {
		n.search() // The witnesses have answered for an earlier block.
	}
	for _, block := range n.chain.unattested {
		if proof := n.core.Proof(); proof.Height == block.height() && block.attestation == nil {
			attested, invalid := attest.Verifier{}.Verify(block.root.Data, proof.Attestation)
			if invalid == nil && attested.Commitment == block.header.Commitment {
				block.attestation = proof.Attestation
			}
		}
		// No block is decided until the one before is attested. To sign that again confirms nothing new.
		if !block.succeeded && n.ballot.followsDecided() {
			block.succeeded = true
			if err := n.signSecured(block); err != nil {
				return err
			}
		}
	}
	return nil
}

// followsDecided reports whether the ballot has a decision that is known to follow this node's last block.
func (b *ballot) followsDecided() bool {
	return b.decision != nil && (b.decidedBy < 0 || !b.beginsEpoch && !b.lacksParent())
}
