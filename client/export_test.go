package client

import (
	"context"
	"time"

	"tidewater.example/ferry/internal/transport/failover"
)

// Idle makes the client's reading of block time so much older, in a span over which block time lost some.
func (c *Client) Idle(span, lost time.Duration) {
	reading := *c.clock.reading.Load()
	reading.taken, reading.ahead = reading.taken.Add(-span), reading.ahead+lost
	c.clock.reading.Store(&reading)
}

// Through returns a client that has only these links, and sends no calls.
func Through(ctx context.Context, links ...failover.Link) *Client {
	c := &Client{ctx: ctx, patience: time.Hour, gateways: failover.NewSet(links...)}
	c.pending.turn = make(chan struct{}, 1)
	return c
}
