package ledger

import (
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// Forwarding finds a node that takes batches but cannot pass them on, while there is still time for
// them to make their block by another. One goroutine at a time may use it.
type Forwarding struct {
	client   func() *Client
	patience tolerance
}

// Forwarding returns a check of the client's nodes.
func (c *Client) Forwarding() *Forwarding { return &Forwarding{client: func() *Client { return c }} }

// Check waits until a session's batches before end, which the node in use took at the given time, should
// have reached the other nodes. If none has them it moves to one of those, and reports true.
func (f *Forwarding) Check(
	ctx context.Context, session txn.Session, end uint64, taken time.Time, usual time.Duration,
) bool {
	c := f.client()
	from, wait := c.stay.Load(), f.patience.of(usual)
	if len(c.nodes) == 1 {
		return false
	}
	wake.Sleep(ctx, time.Until(taken.Add(wait)))
	// The nodes are asked one by one, since the first all but always has the batches.
	lacking := -1
	for step := 1; step < len(c.nodes); step++ {
		index := (from.index + step) % len(c.nodes)
		asking, cancel := context.WithTimeout(ctx, wait)
		response, err := c.nodes[index].service.Submit(asking, &ledgerv1.SubmitRequest{Session: session.Append(nil)})
		cancel()
		switch {
		case response.GetNextSequence() >= end:
			return false
		case err == nil && lacking < 0:
			lacking = index
		}
	}
	if lacking < 0 || c.stay.Load() != from {
		return false
	}
	c.shun(from, lacking, "it does not pass batches on")
	f.patience.exceeded(wait)
	return true
}
