package ledger

import (
	"context"
	"slices"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// see notes a height that the ledger is known to have reached.
func (c *Client) see(height uint64) {
	for seen := c.seen.Load(); seen < height && !c.seen.CompareAndSwap(seen, height); {
		seen = c.seen.Load()
	}
}

// floor returns the height below which no answer counts. A client that has seen no block finds one first, since a liar
// could otherwise side with a sound node that has been cut off.
func (c *Client) floor(ctx context.Context) (uint64, error) {
	if seen := c.seen.Load(); seen > 0 {
		return seen, nil
	}
	set, err := c.Seats(ctx)
	if err != nil {
		return 0, err
	}
	heights := c.probe(ctx, c.working())
	floor := max(0, c.believed(heights))
	if slices.Contains(heights, -1) && slices.Max(heights) > floor+1 {
		// A slower node may bear out the one that is ahead.
		heights = c.probe(ctx, len(c.nodes))
		floor = max(floor, c.believed(heights))
	}
	proved := make([]int64, len(heights))
	var proving sync.WaitGroup
	for node, height := range heights {
		// A quorum that lacks a block outweighs its attestation, which may be of a history that they have left.
		lacking := c.count(func(other int) bool { return heights[other] >= 0 && heights[other] < height })
		if height > floor && lacking < c.working() && set.Root.Kind != "" {
			proving.Go(func() {
				if c.showsAttested(ctx, node, uint64(height), set.Root) {
					proved[node] = height
				}
			})
		}
	}
	proving.Wait()
	c.see(uint64(max(floor, slices.Max(proved))))
	return c.seen.Load(), nil
}

// showsAttested reports whether a node gives a root's attestation of a block in time.
func (c *Client) showsAttested(ctx context.Context, node int, height uint64, root route.TrustRoot) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stream, err := c.nodes[node].service.Follow(ctx, &ledgerv1.FollowRequest{
		From: height, To: height, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_PROOF},
	})
	if err != nil {
		return false
	}
	defer func() { _ = stream.Close() }()
	response, _ := stream.Receive() // A failure has no attestation.
	attested, err := c.verifiers.Attested(root, response.GetBlock().GetAttestation())
	return err == nil && attested.Height == height
}
