package client

import (
	"context"
	"iter"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Invoke runs the Invoke handler of a contract on the client's own ledger, and returns once that has succeeded in a
// finalized block. It succeeds at most once for a key, so after any error it is safe to repeat under the same one.
//
// Invoke does not bar the key. So once an attempt has gone unanswered, any error matches ErrUnknown, even a refusal:
// that attempt may still succeed, until Withdraw settles it. A later Invoke's refusal speaks only for its own attempts.
func (c *Client) Invoke(ctx context.Context, name, key string, payload []byte) (*ferryv1.InvokeResponse, error) {
	res, err := act(ctx, c, &ferryv1.InvokeRequest{Service: name, Key: key, Payload: payload}, service.Invoke)
	c.hear(res.GetHeight())
	return res, err
}

// Logs is Outcomes for what a contract's handlers have logged.
func (c *Client) Logs(ctx context.Context, req *ferryv1.LogsRequest) iter.Seq2[*ferryv1.LogsResponse, error] {
	return func(yield func(*ferryv1.LogsResponse, error) bool) {
		cursor, broke := req.GetCursor(), false
		err := c.retry(ctx, func(ctx context.Context, a *attempt) error {
			rest := &ferryv1.LogsRequest{Service: req.GetService(), Encoding: req.GetEncoding(), Cursor: cursor}
			return follow(ctx, a, rest, service.Logs, func(res *ferryv1.LogsResponse) error {
				if cursor = res.Cursor; len(res.Logs) > 0 {
					a.Busy()
					c.hear(res.Height)
				}
				if broke = !yield(res, nil); broke {
					return context.Canceled
				}
				return nil
			})
		})
		if !broke {
			yield(nil, err)
		}
	}
}

// ListPending yields the calls that a service has deferred and not ended, oldest first. It ends after any error.
func (c *Client) ListPending(ctx context.Context, name string) iter.Seq2[*ferryv1.PendingCall, error] {
	return paged(func(from uint64) ([]*ferryv1.PendingCall, uint64, error) {
		page, err := read(ctx, c, &ferryv1.ListPendingRequest{Service: name, From: from}, service.ListPending)
		return page.GetCalls(), page.GetNext(), err
	})
}

// ListOpenPairs yields the pairs on which a service has made calls that have no outcome yet. It ends after any error.
func (c *Client) ListOpenPairs(ctx context.Context, name string) iter.Seq2[*ferryv1.PairStatus, error] {
	return paged(func(from uint64) ([]*ferryv1.PairStatus, uint64, error) {
		page, err := read(ctx, c, &ferryv1.ListOpenPairsRequest{Service: name, From: from}, service.ListOpenPairs)
		return page.GetPairs(), page.GetNext(), err
	})
}

// ListWithdrawals yields a service's withdrawn keys, oldest first. It leaves out dated keys, fences' keys, and those
// that were withdrawn before rules 8. It ends after any error.
func (c *Client) ListWithdrawals(ctx context.Context, name string) iter.Seq2[*ferryv1.CallStatus, error] {
	return paged(func(from uint64) ([]*ferryv1.CallStatus, uint64, error) {
		page, err := read(ctx, c, &ferryv1.ListWithdrawalsRequest{Service: name, From: from}, service.ListWithdrawals)
		return page.GetWithdrawals(), page.GetNext(), err
	})
}

// paged yields the items of a listing, whose last page gives zero as the next.
func paged[Item any](page func(from uint64) (items []*Item, next uint64, _ error)) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		for from, more := uint64(0), true; more; {
			items, next, err := page(from)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			from, more = next, next > 0
		}
	}
}
