package client

import (
	"context"
	"fmt"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// hear notes a block that the app is being told of.
func (c *Client) hear(height uint64) {
	for known := c.heard.Load(); known < height; known = c.heard.Load() {
		c.heard.CompareAndSwap(known, height)
	}
}

// read is ask for a request about the ledger's state. It takes no answer from before a block that the app has been told
// of, which another gateway, or one that has restarted, may not have reached.
func read[Request any, Response interface{ GetHeight() uint64 }](ctx context.Context, c *Client, req Request,
	method func(service, context.Context, Request) (Response, error),
) (Response, error) {
	heard := c.heard.Load()
	return ask(ctx, c, req, func(gateway service, ctx context.Context, req Request) (fresh Response, _ error) {
		res, err := method(gateway, ctx, req)
		if err != nil {
			return fresh, err
		}
		if res.GetHeight() < heard {
			return fresh, fmt.Errorf("the gateway answers from block %d, before block %d", res.GetHeight(), heard)
		}
		c.hear(res.GetHeight())
		return res, nil
	})
}

// lookup has the gateway wait for that block itself.
func (c *Client) lookup(ctx context.Context, req *ferryv1.LookupRequest) (*ferryv1.CallStatus, error) {
	req.MinHeight = c.heard.Load()
	res, err := read(ctx, c, req, service.Lookup)
	return res.GetCall(), err
}
