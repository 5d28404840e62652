package ledger

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// invalid is an admission of that name, as a refusal that other nodes must bear out.
type invalid struct{ response *ledgerv1.SubmitResponse }

func (i invalid) Error() string { return i.response.GetDetail() }

// Submit offers one session's signed batches to the mempool. Acceptance is no promise of a block.
func (c *Client) Submit(ctx context.Context, request *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
	return c.SubmitWithin(ctx, c.config.Patience, request)
}

// SubmitWithin is Submit for a caller that knows how soon a sound node answers.
func (c *Client) SubmitWithin(
	ctx context.Context, patience time.Duration, request *ledgerv1.SubmitRequest,
) (*ledgerv1.SubmitResponse, error) {
	submit := func(node service, ctx context.Context, r *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
		response, err := node.Submit(ctx, r)
		if response.GetAdmission() == ledgerv1.Admission_ADMISSION_INVALID {
			return nil, connect.NewError(connect.CodeFailedPrecondition, response.Detail).WithCause(invalid{response})
		}
		return response, err
	}
	sent := time.Now()
	response, err := callWithin(ctx, c, patience, submit, request)
	if agreed, ok := errors.AsType[invalid](err); ok {
		response, err = agreed.response, nil
	}
	if err == nil && c.Witnesses() > 1 && c.pulse.listening.Load() {
		response.CutsInUs = c.temperPlan(sent, response.CutsInUs)
	}
	return response, err
}
