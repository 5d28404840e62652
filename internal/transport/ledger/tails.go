package ledger

import (
	"context"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// ReadTails reads many routes from the node in use, and hands over each one's deliveries as they come. It tries no
// other node, and a failure does not move the client, since ReadRoute may still work.
func (c *Client) ReadTails(
	ctx context.Context, routes []*ledgerv1.ReadRouteRequest, each func(route int, deliveries [][]byte),
) error {
	stay := c.stay.Load()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(stay.ctx, cancel)()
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
