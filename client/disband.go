package client

import (
	"context"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Disband voids the votes that a service's shared copies have cast on the runs offered so far, wherever they are held
// up. The client's later reads show every call that such a vote has decided. Live copies are offered their calls again.
// It is for a worker whose store may have been put back, and so have lost reservations.
func (c *Client) Disband(ctx context.Context, name string) error {
	res, err := ask(ctx, c, &ferryv1.DisbandRequest{Service: name}, service.Disband)
	c.hear(res.GetHeight())
	return err
}
