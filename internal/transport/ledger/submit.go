package ledger

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// invalid is an admission of that name, as a refusal that other nodes must bear out.
type invalid struct{ response *ledgerv1.SubmitResponse }

func (i invalid) Error() string { return i.response.GetDetail() }

// Submit offers one session's signed batches to the mempool. Acceptance is no promise of a block.
func (c *Client) Submit(ctx context.Context, request *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
	return c.SubmitWithin(ctx, c.config.Patience, request)
}

// SubmitWithin is Submit for a caller that knows how soon a sound node answers. It may have learnt that from a faulty
// one, so the patience is cut to what the other nodes bear out.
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
	longest := c.longestPatience(proto.Size(request))
	response, err := callWithin(ctx, c, min(patience, longest), submit, request)
	if beyond := time.Since(sent) - min(patience, longest); beyond > 0 && err == nil {
		c.crawl.Store(&crawl{time.Now(), beyond})
	}
	if agreed, ok := errors.AsType[invalid](err); ok {
		response, err = agreed.response, nil
	}
	if err == nil && c.Witnesses() > 1 && c.pulse.listening.Load() {
		response.CutsInUs = c.temperPlan(sent, response.CutsInUs)
	}
	return response, err
}

const (
	// crawlFactor is how much longer than the other nodes the one in use may take.
	crawlFactor = 4
	// submitBytesPerSecond is the least speed of a link, until the other nodes prove to be slower.
	submitBytesPerSecond = 1 << 20
)

// A crawl is how long a second node had had a submission, when the first answer came.
type crawl struct {
	at   time.Time
	took time.Duration
}

func (c *Client) longestPatience(bytes int) time.Duration {
	longest := max(patience, c.config.Patience) + c.costOfMoving()
	if last := c.crawl.Load(); time.Since(last.at) < extendedFor {
		longest += crawlFactor * last.took
	}
	return longest + time.Duration(bytes)*time.Second/submitBytesPerSecond
}
