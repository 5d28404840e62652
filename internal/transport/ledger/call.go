package ledger

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// patience is how long a request usually waits for one node before it also asks the next.
const patience = 750 * time.Millisecond

type service = ledgerv1connect.LedgerServiceClient

// call asks each node at most once, starting with the one in use, and stays with the first to answer.
// It is for answers that prove themselves or are only hints. A refusal counts once enough nodes have given it.
// A slow node is not given up on, since a large read over a long link may be slow on all of them.
func call[Request proto.Message, Response any](
	ctx context.Context, c *Client, method func(service, context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	return callWithin(ctx, c, c.config.Patience, method, request)
}

func callWithin[Request proto.Message, Response any](ctx context.Context, c *Client, patience time.Duration,
	method func(service, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return callInTurn(ctx, c, patience, func(context.Context) bool { return true }, method, request)
}

// callInTurn asks no node but the first until awaitTurn has returned. That is false only once its context has ended.
func callInTurn[Request proto.Message, Response any](ctx context.Context, c *Client, patience time.Duration,
	awaitTurn func(context.Context) bool, method func(service, context.Context, Request) (Response, error),
	request Request,
) (none Response, _ error) {
	if len(c.nodes) == 1 && c.believesOne() {
		response, err := method(c.nodes[0].service, ctx, request)
		if err != nil {
			return none, c.wrap(err)
		}
		return response, nil
	}

	type answer struct {
		index    int
		response Response
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	answers := make(chan answer)
	from := c.stay.Load()
	asked, waiting := 0, 0
	var others []int
	defer func() {
		cancel()
		for range waiting {
			<-answers
		}
	}()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	// The next node is asked at once if this one is left, as it is when it has hung.
	left := from.ctx.Done()
	why, refusers := errSilent, map[connect.Code][]string{}
	for {
		if asked < len(c.nodes) {
			index := from.index
			if asked == 1 {
				others = c.successors(from.index)
			}
			if asked > 0 {
				index = others[asked-1]
			}
			asked++
			waiting++
			timer.Reset(patience)
			go func() {
				if wake.Deepen(); index != from.index && !awaitTurn(ctx) {
					ended := connect.NewError(codeOfEnd(ctx), ctx.Err().Error()).WithCause(ctx.Err())
					answers <- answer{index: index, err: ended}
					return
				}
				link, size := c.nodes[index].link.Mux, proto.Size(request)
				if delay := c.stay.Load().uploadDelay(index, size, link.Trip()); delay > 0 {
					wake.Sleep(ctx, delay)
				}
				done := link.Await(size)
				response, err := method(c.nodes[index].service, ctx, request)
				done(err == nil)
				answers <- answer{index, response, err}
			}()
		}
		select {
		case <-timer.C:
		case <-left:
			left = nil
		case got := <-answers:
			waiting--
			if got.err == nil {
				c.heard.Store(true)
				c.moveTo(from, got.index, why)
				return got.response, nil
			}
			why = got.err
			if Refusal(why) {
				refusers[connect.CodeOf(why)] = append(refusers[connect.CodeOf(why)], c.nodes[got.index].Name)
			}
			switch {
			case c.AreEnough(ctx, refusers[connect.CodeOf(why)]), ctx.Err() != nil:
				return none, c.wrap(why)
			case waiting == 0 && asked == len(c.nodes):
				return none, c.wrap(unconfirmed(why))
			}
		}
	}
}

// unconfirmed turns a refusal that too few nodes have given into a failure that may pass.
func unconfirmed(err error) error {
	if Refusal(err) {
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return err
}

// Survey returns every head and cursor.
func (c *Client) Survey(ctx context.Context, request *ledgerv1.SurveyRequest) (*ledgerv1.SurveyResponse, error) {
	return call(ctx, c, service.Survey, request)
}

// Rotations returns proofs, which it does not check, of the rotations that follow a trust root.
func (c *Client) Rotations(
	ctx context.Context, request *ledgerv1.RotationsRequest,
) (*ledgerv1.RotationsResponse, error) {
	return call(ctx, c, service.Rotations, request)
}
