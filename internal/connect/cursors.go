package connect

import (
	"context"
	"fmt"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// idleBlocks is how far a stored cursor may fall behind while there is nothing to store with it.
const idleBlocks = 256

// FirstVerdicts returns the cursor of verdicts for a connector that has none.
func (cfg *Config) FirstVerdicts(ctx context.Context, c *client.Client) (*ferryv1.Cursor, error) {
	return cfg.first(ctx, c, true, ferryv1.Verdict_VERDICT_EXECUTED, ferryv1.Verdict_VERDICT_PENDING)
}

// FirstOutcomes is FirstVerdicts for outcomes.
func (cfg *Config) FirstOutcomes(ctx context.Context, c *client.Client) (*ferryv1.Cursor, error) {
	return cfg.first(ctx, c, false, ferryv1.Verdict_VERDICT_UNSPECIFIED)
}

// first begins at the present, unless the service has had calls with such verdicts. A connector cannot tell a system
// that still needs those from one to which another program has applied them, so the operator must.
func (cfg *Config) first(
	ctx context.Context, c *client.Client, incoming bool, verdicts ...ferryv1.Verdict,
) (*ferryv1.Cursor, error) {
	if cfg.FromBlock > 0 {
		return &ferryv1.Cursor{Height: cfg.FromBlock}, nil
	}
	info, err := c.Info(ctx)
	if err != nil {
		return nil, err
	}
	for _, verdict := range verdicts {
		req := &ferryv1.ListCallsRequest{Service: cfg.Service, Incoming: incoming, Verdict: verdict, Limit: 1}
		for more := true; more; more = req.Cursor != nil {
			page, err := c.ListCalls(ctx, req)
			if err != nil {
				return nil, err
			}
			if req.Cursor = page.Next; len(page.Calls) > 0 {
				return nil, fmt.Errorf("%s has had calls since block %d, and this connector has no record of them: "+
					"give --from-block with the first block that is not yet applied, which is %d if all are",
					cfg.Service, page.Calls[0].Height, info.Height+1)
			}
		}
	}
	return &ferryv1.Cursor{Height: info.Height}, nil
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
