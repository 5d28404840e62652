package ledger

import (
	"cmp"
	"context"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
)

// patience is how long a request usually waits for one node before it also asks the next.
const patience = 750 * time.Millisecond

type service = ledgerv1connect.LedgerServiceClient

// call asks each node at most once, starting with the one in use, and stays with the first to answer.
// A slow node is not given up on, since a large read over a long link may be slow on all of them.
func call[Request, Response any](
	ctx context.Context, c *Client, method func(service, context.Context, *Request) (*Response, error),
	request *Request,
) (*Response, error) {
	return callWithin(ctx, c, cmp.Or(c.config.Patience, patience), method, request)
}

func callWithin[Request, Response any](ctx context.Context, c *Client, patience time.Duration,
	method func(service, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	if len(c.nodes) == 1 {
		response, err := method(c.nodes[0].service, ctx, request)
		if err != nil {
			return nil, c.wrap(err)
		}
		return response, nil
	}

	type answer struct {
		index    int
		response *Response
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	answers := make(chan answer)
	from := c.stay.Load()
	asked, waiting := 0, 0
	defer func() {
		cancel()
		for range waiting {
			<-answers
		}
	}()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	why := errSilent
	for {
		if asked < len(c.nodes) {
			index := (from.index + asked) % len(c.nodes)
			asked++
			waiting++
			timer.Reset(patience)
			go func() {
				response, err := method(c.nodes[index].service, ctx, request)
				answers <- answer{index, response, err}
			}()
		}
		select {
		case <-timer.C:
		case got := <-answers:
			waiting--
			if got.err == nil {
				c.heard.Store(true)
				c.moveTo(from, got.index, why)
				return got.response, nil
			}
			why = got.err
			if Refusal(why) || ctx.Err() != nil || (waiting == 0 && asked == len(c.nodes)) {
				return nil, c.wrap(why)
			}
		}
	}
}

// ReadRoute returns deliveries that continue an outgoing route.
func (c *Client) ReadRoute(
	ctx context.Context, request *ledgerv1.ReadRouteRequest,
) (*ledgerv1.ReadRouteResponse, error) {
	return call(ctx, c, service.ReadRoute, request)
}

// Survey returns every head and cursor.
func (c *Client) Survey(ctx context.Context, request *ledgerv1.SurveyRequest) (*ledgerv1.SurveyResponse, error) {
	return call(ctx, c, service.Survey, request)
}

// Submit offers one session's signed batches to the mempool. Acceptance is no promise of a block.
func (c *Client) Submit(ctx context.Context, request *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
	return call(ctx, c, service.Submit, request)
}

// SubmitWithin is Submit for a caller that knows how soon a sound node answers.
func (c *Client) SubmitWithin(
	ctx context.Context, patience time.Duration, request *ledgerv1.SubmitRequest,
) (*ledgerv1.SubmitResponse, error) {
	return callWithin(ctx, c, patience, service.Submit, request)
}

// Info returns the ledger's height, limits and delivery counts.
func (c *Client) Info(ctx context.Context, request *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return call(ctx, c, service.Info, request)
}

// Lookup returns the source's records of calls.
func (c *Client) Lookup(ctx context.Context, request *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	return call(ctx, c, service.Lookup, request)
}

// Find returns the blocks in which certain calls ended.
func (c *Client) Find(ctx context.Context, request *ledgerv1.FindRequest) (*ledgerv1.FindResponse, error) {
	return call(ctx, c, service.Find, request)
}

// Pairs returns this ledger's end of each pair.
func (c *Client) Pairs(ctx context.Context, request *ledgerv1.PairsRequest) (*ledgerv1.PairsResponse, error) {
	return call(ctx, c, service.Pairs, request)
}

// Held lists the pairs whose head cannot move.
func (c *Client) Held(ctx context.Context, request *ledgerv1.HeldRequest) (*ledgerv1.HeldResponse, error) {
	return call(ctx, c, service.Held, request)
}

// Routes returns the state of the routes with every peer.
func (c *Client) Routes(ctx context.Context, request *ledgerv1.RoutesRequest) (*ledgerv1.RoutesResponse, error) {
	return call(ctx, c, service.Routes, request)
}

// Inbox reads the undecided calls of a worker's pairs.
func (c *Client) Inbox(ctx context.Context, request *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, error) {
	return call(ctx, c, service.Inbox, request)
}

// Registry returns the ledger's registry.
func (c *Client) Registry(ctx context.Context, request *ledgerv1.RegistryRequest) (*ledgerv1.RegistryResponse, error) {
	return call(ctx, c, service.Registry, request)
}

// Query runs a contract's read-only handler.
func (c *Client) Query(ctx context.Context, request *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	return call(ctx, c, service.Query, request)
}

// Evidence returns what a peer was last frozen for.
func (c *Client) Evidence(ctx context.Context, request *ledgerv1.EvidenceRequest) (*ledgerv1.EvidenceResponse, error) {
	return call(ctx, c, service.Evidence, request)
}
