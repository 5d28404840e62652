package connect

import (
	"context"
	"fmt"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// idleBlocks is how far a stored cursor may fall behind while there is nothing to store with it.
const idleBlocks = 256

// FirstVerdicts returns the cursor of verdicts for a connector that has none. It cannot tell a new system that needs
// the service's whole history from one to which another worker has applied it, so the operator must.
func (cfg *Config) FirstVerdicts(ctx context.Context, c *client.Client) (*ferryv1.Cursor, error) {
	if cfg.FromBlock > 0 {
		return &ferryv1.Cursor{Height: cfg.FromBlock}, nil
	}
	var first uint64
	for _, verdict := range []ferryv1.Verdict{ferryv1.Verdict_VERDICT_EXECUTED, ferryv1.Verdict_VERDICT_PENDING} {
		req := &ferryv1.ListCallsRequest{Service: cfg.Service, Incoming: true, Verdict: verdict, Limit: 1}
		for more := true; more; more = req.Cursor != nil {
			page, err := c.ListCalls(ctx, req)
			if err != nil {
				return nil, err
			}
			if len(page.Calls) > 0 {
				return nil, fmt.Errorf("%s has served calls since block %d, and this connector has no record of them: "+
					"give --from-block, with 1 to apply them all or else the first block that is not yet applied",
					cfg.Service, page.Calls[0].Height)
			}
			if req.Cursor = page.Next; first == 0 {
				first = page.Height
			}
		}
	}
	return &ferryv1.Cursor{Height: first}, nil
}

// FirstOutcomes returns the cursor of outcomes for a connector that has none, which is that of the next block.
func (cfg *Config) FirstOutcomes(ctx context.Context, c *client.Client) (cursor *ferryv1.Cursor, err error) {
	for res, failed := range c.Outcomes(ctx, &ferryv1.OutcomesRequest{Services: []string{cfg.Service}, Live: true}) {
		cursor, err = res.GetCursor(), failed
		break
	}
	return cursor, err
}

// FollowOutcomes passes the service's outcomes to store until either fails.
func (cfg *Config) FollowOutcomes(
	ctx context.Context, c *client.Client, cursor *ferryv1.Cursor, store func(*ferryv1.OutcomesResponse) error,
) error {
	for res, err := range c.Outcomes(ctx, &ferryv1.OutcomesRequest{Services: []string{cfg.Service}, Cursor: cursor}) {
		if err == nil && (len(res.Outcomes) > 0 || res.Cursor.GetHeight() >= cursor.Height+idleBlocks) {
			cursor, err = res.Cursor, store(res)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
