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

// SealedAt returns a delivery that has just passed Verify, and the time of the block that attests it. For any other
// candidate it returns no delivery.
func (c *Candidate) SealedAt() (time.Time, *route.Delivery) {
	if c.Admission != 0 || c.entry.tx == nil || c.entry.tx.Delivery == nil {
		return time.Time{}, nil
	}
	// One with no known time is as old as can be.
	attested, _ := c.config.Verifiers.Attested(c.receiver.Root, c.entry.tx.Delivery.Proof.Attestation)
	return time.UnixMilli(attested.TimeMs), c.entry.tx.Delivery
}

// Delivery returns all of a delivery that Attested gives a heading for.
func (c *Candidate) Delivery() *route.Delivery { return c.entry.tx.Delivery }
