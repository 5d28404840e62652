package catchup

import (
	"errors"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/wire/route"
)

// attested checks a block's attestation against the root of its time. In a ledger that has been recovered, later
// validators may have attested the last block or two of those that they replaced, under a generation.Reseating. That
// holds only for a block which the generation's base or the node's state follows, and which is proved apart from this.
func (n *Node) attested(trusted route.TrustRoot, height uint64, untrusted *ledgerv1.Block) (route.Attested, error) {
	attested, failure := n.config.Verifiers.Attested(trusted, untrusted.GetAttestation())
	if g := n.config.Generation; failure == nil || !g.Inherits(height) {
		return attested, failure
	}
	next, errNext := n.RootAt(height + 1)
	afterNext, errAfter := n.RootAt(height + 2)
	for _, root := range []route.TrustRoot{next, afterNext, n.config.Trust.Set().Root} {
		if attested, err := n.config.Verifiers.Attested(root, untrusted.GetAttestation()); err == nil {
			return attested, nil
		}
	}
	return attested, errors.Join(failure, errNext, errAfter)
}

// rootInOffice is the one that attests the block after a height. Validators that an order has seated are in office
// before they have attested anything, or readers would go back to those that they replace.
func (n *Node) rootInOffice(attested uint64) (route.TrustRoot, error) {
	if base := n.config.Generation.Height; attested < base && base == n.store.Height() {
		record, _ := n.record(base) // RootAt meets the same damage.
		if root, reseated := generation.ReseatedBy(record); reseated {
			return root, nil
		}
	}
	return n.RootAt(attested + 1)
}
