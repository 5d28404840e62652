package ledger

import "tidewater.example/ferry/api/ferry/carriage/v1/carriagev1connect"

// Carriage returns the node in use, and its service for documents on this client's connection. That suits a stream
// that waits for errands, and not their pieces.
func (c *Client) Carriage() (Node, carriagev1connect.CarriageServiceClient) {
	n := c.nodes[c.stay.Load().index]
	return n.Node, carriagev1connect.NewCarriageServiceClient(n.link.Client)
}
