package client

import (
	"context"
	"fmt"
	"iter"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// AwaitVerdict returns what a saved call's destination has decided, which is usually known a block before the outcome.
// It is not the outcome: the source's Callback or Rollback may not have run, and no proof can be had yet. The outcome
// is the same unless the destination is faulty, or loses that block. A deal's verdict comes only with its outcome.
// So does one whose result has documents, which only the outcome lists.
func (c *Client) AwaitVerdict(ctx context.Context, from string, call Saved) (*ferryv1.EarlyVerdict, error) {
	res, err := c.await(ctx, &ferryv1.LookupRequest{Service: from, Key: call.Key, EarlyVerdict: true}, call.Height)
	switch status := res.GetCall(); {
	case err != nil || res.EarlyVerdict != nil:
		return res.GetEarlyVerdict(), err
	case status.GetStage() != ferryv1.Stage_STAGE_SETTLED:
		return nil, fmt.Errorf("client: the call under key %q has no verdict, and is %v", call.Key, status.GetStage())
	default:
		return &ferryv1.EarlyVerdict{
			Pair: status.Pair, Index: status.Index, Key: status.Key, Verdict: status.Verdict, Reason: status.Reason,
			Result: status.Result,
		}, nil
	}
}

// EarlyVerdicts yields the verdicts on a service's calls as AwaitVerdict hears them, from now on. Any may be missed or
// come twice, so follow Outcomes too. The sequence ends with an error, when ctx ends or the gateway refuses for good.
func (c *Client) EarlyVerdicts(ctx context.Context, from string) iter.Seq2[*ferryv1.EarlyVerdict, error] {
	return func(yield func(*ferryv1.EarlyVerdict, error) bool) {
		req, broke := &ferryv1.EarlyVerdictsRequest{Service: from}, false
		err := c.retry(ctx, func(ctx context.Context, a *attempt) error {
			return follow(ctx, a, req, service.EarlyVerdicts, func(res *ferryv1.EarlyVerdictsResponse) error {
				for _, verdict := range res.Verdicts {
					a.Busy()
					if broke = !yield(verdict, nil); broke {
						return context.Canceled
					}
				}
				return nil
			})
		})
		if !broke {
			yield(nil, err)
		}
	}
}
