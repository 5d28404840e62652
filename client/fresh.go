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

func notBefore(heard, height uint64) error {
	if height < heard {
		return fmt.Errorf("the gateway answers from block %d, before block %d", height, heard)
	}
	return nil
}

// caughtUp returns nil if the gateway has reached a block. Whatever it says next is then no older.
func caughtUp(ctx context.Context, gateway service, heard uint64) error {
	info, err := gateway.Info(ctx, &ferryv1.InfoRequest{})
	if err != nil {
		return err
	}
	return notBefore(heard, info.Height)
}

// read is ask for a request about the ledger's state. It takes no answer from before a block that the app has been told
// of, which another gateway, or one that has restarted, may not have reached.
func read[Request, Response any](ctx context.Context, c *Client, req Request,
	method func(service, context.Context, Request) (Response, error),
) (res Response, err error) {
	heard := c.heard.Load()
	err = c.retry(ctx, func(ctx context.Context, a *attempt) (err error) {
		res, err = readAt(ctx, c, heard, a, req, method)
		return err
	})
	return res, err
}

// readAt is one attempt of a read.
func readAt[Request, Response any](ctx context.Context, c *Client, heard uint64, gateway service, req Request,
	method func(service, context.Context, Request) (Response, error),
) (none Response, _ error) {
	res, err := method(gateway, ctx, req)
	// A refusal may depend on the state too, but names no block.
	if failure := failureOf(err); heard > 0 && failure != nil && !transient(err, failure) {
		if err := caughtUp(ctx, gateway, heard); err != nil {
			return none, err
		}
		res, err = method(gateway, ctx, req)
	}
	if err != nil {
		return none, err
	}
	// A proof has no height, and is as good at any.
	if stated, ok := any(res).(interface{ GetHeight() uint64 }); ok {
		if err := notBefore(heard, stated.GetHeight()); err != nil {
			return none, err
		}
		c.hear(stated.GetHeight())
	}
	return res, nil
}

// lookup has the gateway wait for that block itself.
func (c *Client) lookup(ctx context.Context, req *ferryv1.LookupRequest) (*ferryv1.CallStatus, error) {
	req.MinHeight = max(req.MinHeight, c.heard.Load())
	res, err := read(ctx, c, req, service.Lookup)
	return res.GetCall(), err
}
