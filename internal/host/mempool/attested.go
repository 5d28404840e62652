package mempool

import (
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

// Attested returns the heading of a delivery that was accepted, and the root that attests it. Any other
// candidate has no heading, and nor has a fork, which says nothing of how far the true history has come.
func (c *Candidate) Attested() (route.TrustRoot, *route.Heading) {
	if c.Admission != Accepted || c.forked || c.entry.tx == nil || c.entry.tx.Delivery == nil {
		return route.TrustRoot{}, nil
	}
	return c.receiver.Root, &c.entry.tx.Delivery.Heading
}

// SealedAt returns the time of the block that attests a verified delivery.
func (c *Candidate) SealedAt() (_ time.Time, isDelivery bool) {
	if c.entry.tx == nil || c.entry.tx.Delivery == nil {
		return time.Time{}, false
	}
	attested, err := c.config.Verifiers.Attested(c.receiver.Root, c.entry.tx.Delivery.Proof.Attestation)
	return time.UnixMilli(attested.TimeMs), err == nil
}
