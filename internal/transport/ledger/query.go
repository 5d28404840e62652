package ledger

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// queryPatience outlasts the time after which a node refuses a Query that has not returned.
const queryPatience = 1500 * time.Millisecond

// A queryAnswer is a handler's outputs, or else its error. Apps act on both, so nodes must agree on both.
type queryAnswer struct {
	response *ledgerv1.QueryResponse
	refusal  error
}

func (a queryAnswer) alike(b queryAnswer) bool {
	if a.refusal != nil && b.refusal != nil {
		return a.refusal.Error() == b.refusal.Error()
	}
	return proto.Equal(a.response, b.response)
}

func (c *Client) queryAt(ctx context.Context, node int, request *ledgerv1.QueryRequest) (queryAnswer, error) {
	response, err := c.nodes[node].service.Query(ctx, request)
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return queryAnswer{refusal: err}, nil
	}
	return queryAnswer{response: response}, err
}

// Query runs a contract's read-only handler, first on one node alone. It returns a *WithheldError while that node may
// have died of it. No node is asked again while it is still at work.
func (c *Client) Query(ctx context.Context, request *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	if c.believesOne() {
		return callWithin(ctx, c, queryPatience, service.Query, request)
	}
	floor, err := c.floor(ctx)
	if err != nil {
		return nil, err
	}
	taster, tasted, err := c.taste(ctx, request)
	if err != nil {
		return nil, err
	}
	var prompt atomic.Pointer[[]int]
	first := []int{taster}
	for _, node := range *c.prompt.Load() {
		if node != taster && len(first) < c.Witnesses() {
			first = append(first, node)
		}
	}
	prompt.Store(&first)
	agreed, err := agree(ctx, c, question[queryAnswer]{
		ask: func(ctx context.Context, node int) (queryAnswer, error) {
			if node == taster && tasted != nil {
				defer func() { tasted = nil }()
				return *tasted, nil
			}
			return c.queryAt(ctx, node, request)
		},
		alike:  queryAnswer.alike,
		stale:  func(a queryAnswer) bool { return a.refusal == nil && a.response.GetHeight() < floor },
		prompt: &prompt, patience: queryPatience,
	})
	if err != nil {
		return nil, err
	}
	if c.prompt.Store(prompt.Load()); agreed[0].refusal != nil {
		return nil, c.wrap(agreed[0].refusal)
	}
	c.see(agreed[0].response.GetHeight())
	return agreed[0].response, nil
}
