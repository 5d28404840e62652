package ledger

import (
	"context"
	"crypto/rand"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/wire/txn"
)

// adaptersWait is how long Last waits for an attached ledger's last adapter, and markWait then for a block.
const adaptersWait, markWait = 2 * time.Second, 3 * time.Minute

// lastOfAdapters is Last for nodes that attest nothing. Any one may be the only sound one that has shown a block, so it
// takes all of them, or else a new block. A lone node's read is its denial.
func (v *canvass) lastOfAdapters(ctx context.Context) (uint64, error) {
	waiting, cancel := context.WithTimeout(ctx, adaptersWait)
	defer cancel()
	all, err := v.await(ctx, waiting.Done(), func() bool {
		all := v.client.count(func(int) bool { return true })
		return v.client.trust.Set().Count(v.deniers()...) == all || len(v.client.nodes) == 1
	})
	if all || err != nil {
		return v.height, err
	}
	return v.client.mark(ctx)
}

// mark returns a block that was made after it was called. The cancel names no call, and so changes nothing.
func (c *Client) mark(ctx context.Context) (uint64, error) {
	waiting, cancel := context.WithTimeout(ctx, markWait)
	defer cancel()
	height, _, err := c.Transact(waiting, txn.Op{Kind: txn.Cancel, Service: "gateway", Key: rand.Text()})
	if err != nil && waiting.Err() != nil {
		return 0, c.wrap(connect.NewError(connect.CodeUnavailable,
			"an adapter has not said which block is the last, and the others get nothing into a new one"))
	}
	return height, err
}
