package client

import (
	"context"
	"fmt"
	"iter"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/wire/txn"
)

type service = ferryv1connect.GatewayServiceClient

// Info returns the ledger's name and height, and the token's services.
func (c *Client) Info(ctx context.Context) (*ferryv1.InfoResponse, error) {
	return read(ctx, c, &ferryv1.InfoRequest{}, service.Info)
}

// Lookup returns the record of the call under a service's key. If there is none its stage says so,
// which does not prove that an attempt in flight will fail: Withdraw does.
func (c *Client) Lookup(ctx context.Context, from, key string) (*ferryv1.CallStatus, error) {
	return c.lookup(ctx, &ferryv1.LookupRequest{Service: from, Key: key})
}

// LookupIndex returns the record of a pair's call with the given index.
func (c *Client) LookupIndex(ctx context.Context, pair *ferryv1.Pair, index uint64) (*ferryv1.CallStatus, error) {
	return c.lookup(ctx, &ferryv1.LookupRequest{Pair: pair, Index: index})
}

// Withdraw bars a service's key for ever, unless a call is saved under it. The stage tells which. Under
// rules 7 a barred key runs no new invocation either, and InvokedHeight says whether one had succeeded.
//
// An error leaves that open. It matches ErrUnknown if asking again cannot help, though the key may have a call: the
// ledger has forgotten the key, or has lost the block in which its call ended.
func (c *Client) Withdraw(ctx context.Context, from, key string) (*ferryv1.CallStatus, error) {
	return c.WithdrawTo(ctx, from, key)
}

// WithdrawTo is Withdraw for a call whose destination is known, or a deal whose legs' are. After a cold start it waits
// only for those ledgers to answer, where Withdraw waits for every peer.
func (c *Client) WithdrawTo(ctx context.Context, from, key string, to ...string) (*ferryv1.CallStatus, error) {
	req := &ferryv1.WithdrawRequest{Service: from, Key: key}
	for _, destination := range to {
		req.To = append(req.To, strings.ToValidUTF8(destination, "?"))
	}
	res, err := ask(ctx, c, req, service.Withdraw)
	c.hear(res.GetHeight())
	return res.GetCall(), err
}

// FenceKey is a key for Call.Unless, under which rules 8 save no call. So it can be looked up and withdrawn even while
// a ledger waits for a peer after a cold start.
func FenceKey(number uint64) string { return txn.FenceKey(number) }

// Cancel asks the destination to roll a saved call back. Its outcome tells whether that came in time.
// After an attempt that went unanswered, any error matches ErrUnknown.
func (c *Client) Cancel(ctx context.Context, from, key string) (*ferryv1.CallStatus, error) {
	res, err := act(ctx, c, &ferryv1.CancelRequest{Service: from, Key: key}, service.Cancel)
	c.hear(res.GetHeight())
	return res.GetCall(), err
}

// Prove returns a call's outcome with its evidence, as the file that `ferry verify` reads. It waits for
// a saved call to settle, and briefly for its documents. See ErrUnsalted.
func (c *Client) Prove(ctx context.Context, from, key string) ([]byte, error) {
	return c.prove(ctx, &ferryv1.ProveRequest{Service: from, Key: key})
}

// ProveWithParent is Prove for a handler's call, with a proof that also shows which call's handler made it.
func (c *Client) ProveWithParent(ctx context.Context, from, key string) ([]byte, error) {
	return c.prove(ctx, &ferryv1.ProveRequest{Service: from, Key: key, WithParent: true})
}

// ProveVerdict is Prove for a call to this ledger, which decided it in the block at height. An incoming
// listing gives all three.
func (c *Client) ProveVerdict(ctx context.Context, pair *ferryv1.Pair, index, height uint64) ([]byte, error) {
	return c.prove(ctx, &ferryv1.ProveRequest{Pair: pair, Index: index, Height: height})
}

func (c *Client) prove(ctx context.Context, req *ferryv1.ProveRequest) ([]byte, error) {
	res, err := read(ctx, c, req, service.Prove)
	if err != nil {
		return nil, err
	}
	if len(res.UnsaltedDocuments) > 0 {
		err = fmt.Errorf("%w: %s", ErrUnsalted, strings.Join(res.UnsaltedDocuments, ", "))
	}
	return []byte(res.Proof), err
}

// ListCalls returns a page of the ended calls that req asks for, oldest first. While the page has a Next,
// even if it has no calls, ask again with that as the cursor.
func (c *Client) ListCalls(ctx context.Context, req *ferryv1.ListCallsRequest) (*ferryv1.ListCallsResponse, error) {
	return read(ctx, c, req, service.ListCalls)
}

// Query runs the read-only handler of a service's contract on finalized state.
func (c *Client) Query(ctx context.Context, name string, input []byte) ([]byte, error) {
	res, err := read(ctx, c, &ferryv1.QueryRequest{Service: name, Input: input}, service.Query)
	return res.GetOutput(), err
}

// Pairs returns this ledger's counters for each pair.
func (c *Client) Pairs(ctx context.Context, pairs ...*ferryv1.Pair) ([]*ferryv1.PairStatus, error) {
	res, err := read(ctx, c, &ferryv1.PairsRequest{Pairs: pairs}, service.Pairs)
	return res.GetPairs(), err
}

// Outcomes yields the outcomes that req asks for, block by block, each once and with no gap, across
// failovers. The first response holds only the starting cursor. The sequence ends with an error, when
// ctx ends or the gateway refuses for good.
func (c *Client) Outcomes(
	ctx context.Context, req *ferryv1.OutcomesRequest,
) iter.Seq2[*ferryv1.OutcomesResponse, error] {
	return func(yield func(*ferryv1.OutcomesResponse, error) bool) {
		cursor, live, broke := req.GetCursor(), req.GetLive(), false
		err := c.retry(ctx, func(ctx context.Context, a *attempt) error {
			if live {
				if err := caughtUp(ctx, a, c.heard.Load()); err != nil {
					return err
				}
			}
			rest := &ferryv1.OutcomesRequest{
				Services: req.GetServices(), Encoding: req.GetEncoding(), Cursor: cursor, Live: live,
			}
			return follow(ctx, a, rest, service.Outcomes, func(res *ferryv1.OutcomesResponse) error {
				cursor, live = res.Cursor, false
				if len(res.Outcomes) > 0 {
					a.Busy()
					c.hear(res.Height)
				}
				broke = !yield(res, nil)
				if broke {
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
