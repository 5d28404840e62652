package host

import (
	"time"

	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/host/sighting"
)

// heldAfter is the age at which a delivery's source may have settled with this ledger since. Two admins take longer,
// and a shorter time would have every route of an overloaded network ask.
const heldAfter = 30 * time.Second

// isDismissed comes before a client's verified transaction is taken. It may wait for other members.
func (h *Host) isDismissed(c *mempool.Candidate) bool {
	if h.sightings.IsDismissed(sighting.AnyMember) {
		return true
	}
	sealed, isDelivery := c.SealedAt()
	return isDelivery && time.Since(sealed) > heldAfter && h.sightings.IsDismissed(c.Peer)
}
