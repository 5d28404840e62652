package connect

import (
	"context"
	"fmt"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

// idleBlocks is how far a stored cursor may fall behind while there is nothing to store with it. That is well within
// the blocks that nodes keep, so a restart needs no archive.
const idleBlocks = 32

// A Past names the kinds of a service's calls that a member's system must hear of.
type Past struct {
	incoming bool
	verdicts []ferryv1.Verdict
}

// These are the pasts that connectors ask about. A system that loses its reservations together with its cursor has
// none that a rollback could free, so it needs only the calls that it has Accepted.
var (
	Outcomes = Past{false, []ferryv1.Verdict{ferryv1.Verdict_VERDICT_UNSPECIFIED}}
	Verdicts = Past{true, []ferryv1.Verdict{ferryv1.Verdict_VERDICT_UNSPECIFIED, ferryv1.Verdict_VERDICT_PENDING}}
	Accepted = Past{true, []ferryv1.Verdict{ferryv1.Verdict_VERDICT_EXECUTED, ferryv1.Verdict_VERDICT_PENDING}}
)

// First returns the cursor for a connector that has none. That is the present, unless the service has such a past. A
// connector cannot tell a system that still needs it from one to which another program has applied it, so the operator
// must.
func (cfg *Config) First(ctx context.Context, c *client.Client, past Past) (*ferryv1.Cursor, error) {
	// A listing takes any name, but a stream only that of a service.
	for _, err := range c.Outcomes(ctx, &ferryv1.OutcomesRequest{Services: []string{cfg.Service}, Live: true}) {
		if err == nil {
			break
		}
		return nil, err
	}
	info, err := c.Info(ctx)
	switch {
	case err != nil:
		return nil, err
	case cfg.FromBlock > info.Height+1:
		return nil, fmt.Errorf("--from-block %d is too high, since the ledger's next block is %d",
			cfg.FromBlock, info.Height+1)
	case cfg.FromBlock > 0:
		return &ferryv1.Cursor{Height: cfg.FromBlock}, nil
	}
	height, err := cfg.Earliest(ctx, c, past, nil)
	if height > 0 {
		return nil, fmt.Errorf("%s has had calls since block %d, and this connector has no record of them: "+
			"give --from-block with the first block that is not yet applied, which is %d if all are",
			cfg.Service, height, info.Height+1)
	}
	return &ferryv1.Cursor{Height: info.Height}, err
}

// Earliest returns the first block, from a cursor on, that has some of such a past. It returns 0 if none has.
func (cfg *Config) Earliest(
	ctx context.Context, c *client.Client, past Past, from *ferryv1.Cursor,
) (height uint64, _ error) {
	for _, verdict := range past.verdicts {
		req := &ferryv1.ListCallsRequest{
			Service: cfg.Service, Incoming: past.incoming, Verdict: verdict, Limit: 1, Cursor: from,
		}
		for more := true; more; {
			page, err := c.ListCalls(ctx, req)
			if err != nil {
				return 0, err
			}
			if len(page.Calls) > 0 && (height == 0 || page.Calls[0].Height < height) {
				height = page.Calls[0].Height
			}
			req.Cursor, more = page.Next, page.Next != nil && len(page.Calls) == 0
		}
	}
	return height, nil
}

// AwaitTaken returns once a stream's cursor has passed all of such a past, up to the present block.
func (cfg *Config) AwaitTaken(ctx context.Context, c *client.Client, past Past, taken func() *ferryv1.Cursor) error {
	info, err := c.Info(ctx)
	for err == nil {
		var next uint64
		from := taken()
		if next, err = cfg.Earliest(ctx, c, past, from); next == 0 || next > info.Height {
			break
		}
		for taken() == from && wake.Sleep(ctx, leastPause) {
			continue
		}
	}
	return err
}

// FollowOutcomes passes the service's outcomes to store until either fails. It tells heard, if set, each block before
// which all are stored.
func (cfg *Config) FollowOutcomes(
	ctx context.Context, c *client.Client, cursor *ferryv1.Cursor, store func(*ferryv1.OutcomesResponse) error,
	heard func(uint64),
) error {
	for res, err := range c.Outcomes(ctx, &ferryv1.OutcomesRequest{Services: []string{cfg.Service}, Cursor: cursor}) {
		if err == nil && (len(res.Outcomes) > 0 || res.Cursor.GetHeight() >= cursor.Height+idleBlocks) {
			cursor, err = res.Cursor, store(res)
		}
		if err != nil {
			return err
		} else if heard != nil {
			heard(res.Cursor.GetHeight())
		}
	}
	return nil
}
