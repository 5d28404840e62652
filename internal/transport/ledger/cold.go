package ledger

import (
	"slices"
	"time"
)

const (
	// A connection that has carried no blocks needs about coldTrips round trips until it keeps up.
	coldTrips = 6
	// Streams get one part in headStartParts of a round trip to reopen at a new node.
	headStartParts = 16
)

// costOfMoving is added to each tolerance for a node that is late. A far client would otherwise go from one cold
// connection to the next. It goes by most nodes, so no liar can lengthen it. See journal/many-members.md.
func (c *Client) costOfMoving() time.Duration {
	trips := make([]time.Duration, len(c.nodes))
	for i, n := range c.nodes {
		trips[i] = n.link.Mux.Trip()
	}
	if usual := slices.Sorted(slices.Values(trips))[(len(trips)-1)/2]; usual > nearby {
		return coldTrips * usual
	}
	return 0
}

// hasSettled reports whether the node in use has had time to warm up, and then to make good what that has cost.
func (c *Client) hasSettled() bool { return c.stay.Load().settlesIn(c.costOfMoving()) <= 0 }

func (s *stay) settlesIn(costOfMoving time.Duration) time.Duration {
	return 2*costOfMoving - time.Since(s.began)
}

// graceForBlock is added to the tolerance for a block that the node owes.
func (s *stay) graceForBlock(costOfMoving time.Duration) time.Duration {
	return max(costOfMoving, s.settlesIn(costOfMoving))
}

// uploadDelay keeps a large request to a new node behind the request for its blocks. Otherwise the two directions of a
// cold connection would warm up one after the other.
func (s *stay) uploadDelay(node, bytes int, trip time.Duration) time.Duration {
	switch headStart := trip / headStartParts; {
	case bytes < uploadBytes || trip <= nearby:
		return 0
	case node == s.index:
		return max(headStart-time.Since(s.began), 0)
	default:
		return headStart
	}
}
