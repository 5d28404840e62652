package client

import "time"

// Idle makes the client's reading of block time so much older, in a span over which block time lost some.
func (c *Client) Idle(span, lost time.Duration) {
	reading := *c.clock.reading.Load()
	reading.taken, reading.ahead = reading.taken.Add(-span), reading.ahead+lost
	c.clock.reading.Store(&reading)
}
