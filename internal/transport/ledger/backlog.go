package ledger

import (
	"context"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
)

// Two copies of a large answer would share a slow link, and each might then be too slow to be kept. So a route's
// segments come from one node at a time.

// aheadBytes is the most that a relay's reads put on one connection. A node that sends more is not answering this one.
const aheadBytes = 4 * 2 * limit.DeliveryBytes

// ReadRoute returns deliveries that continue an outgoing route.
func (c *Client) ReadRoute(
	ctx context.Context, request *ledgerv1.ReadRouteRequest,
) (*ledgerv1.ReadRouteResponse, error) {
	stay := c.stay.Load()
	link := c.nodes[stay.index].link.Mux
	defer c.hangUpOnLeaving(stay)()
	before := link.Moved()
	awaitTurn := func(ctx context.Context) bool {
		allowance := mux.NewAllowance(receiptWait, link.Moved())
		for link.Midway() && link.Moved()-before < aheadBytes && stay.ctx.Err() == nil &&
			wake.Sleep(ctx, lastRetry) && allowance.Spend(lastRetry, link.Moved()) > 0 {
			continue
		}
		// A relay gives the read up with its stream, and makes it again once the next node has greeted it.
		if stay.ctx.Err() != nil {
			wake.Sleep(ctx, patience)
		}
		return ctx.Err() == nil
	}
	return callInTurn(ctx, c, c.config.Patience, awaitTurn, service.ReadRoute, request)
}

// hangUpOnLeaving stops an answer that a node may have written already, which no cancellation would.
func (c *Client) hangUpOnLeaving(stay *stay) (stop func() bool) {
	return context.AfterFunc(stay.ctx, c.nodes[stay.index].link.Mux.HangUp)
}

// ReadTails reads many routes from the node in use, and hands over each one's deliveries as they come. It tries no
// other node, and a failure does not move the client, since ReadRoute may still work.
func (c *Client) ReadTails(
	ctx context.Context, routes []*ledgerv1.ReadRouteRequest, each func(route int, deliveries [][]byte),
) error {
	stay := c.stay.Load()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(stay.ctx, cancel)()
	defer c.hangUpOnLeaving(stay)()
	node, request := c.nodes[stay.index], &ledgerv1.ReadTailsRequest{Routes: routes}
	defer node.link.Mux.Await(proto.Size(request))(false)
	stream, err := node.service.ReadTails(ctx, request)
	if err != nil {
		return c.wrap(err)
	}
	defer func() { _ = stream.Close() }()
	for route := range routes {
		response, err := stream.Receive()
		if err != nil {
			return c.wrap(err)
		}
		c.heard.Store(true)
		each(route, response.GetDeliveries())
	}
	return nil
}
