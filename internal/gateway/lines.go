package gateway

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/transport/wake"
)

// lineReads bounds the look-ups for calls in line that are made in each submit.AskAfter.
const lineReads = 32

// askAboutLines finds the calls in line that the ledger would not save, which then go to it for their answers.
func (g *gateway) askAboutLines(ctx context.Context) {
	for g.submitter.AwaitLines(ctx) && wake.Sleep(ctx, submit.AskAfter) {
		if routes, failure := read(ctx, g, 0, g.ledger.Routes, &ledgerv1.RoutesRequest{}); failure == nil {
			g.submitter.SetClosed(closedPeers(routes.Routes))
		}
		// While a peer is unheard, the ledger says of no key that it is unused.
		for i := 0; i < lineReads && !g.submitter.HasUnheard(); i++ {
			calls := g.submitter.Unasked(lookupCalls)
			if len(calls) == 0 {
				break
			}
			answerable, ok := g.answerable(ctx, calls)
			if !ok {
				break
			}
			g.submitter.Asked(calls, answerable)
		}
	}
}

func closedPeers(routes []*ferryv1.RouteStatus) (closed []string) {
	for _, route := range routes {
		if route.Suspended || route.Frozen != "" || route.Gone {
			closed = append(closed, route.Peer)
		}
	}
	return closed
}

// answerable says of each call whether its key is used or its service unknown.
func (g *gateway) answerable(ctx context.Context, calls []submit.Standing) (answerable []bool, ok bool) {
	r, services := new(sharedRead), g.access.Load().services
	answerable = make([]bool, len(calls))
	var places []int
	for i, call := range calls {
		answerable[i] = services[call.Service] == nil
		if !answerable[i] && call.Key != "" && !g.mayBeSearchedFor(call.Key) {
			r.req.Calls, places = append(r.req.Calls, &ledgerv1.CallRef{Service: call.Service, Key: call.Key}),
				append(places, i)
		}
	}
	r.res, r.failure = read(ctx, g, 0, g.lookupOnNodes(r), &r.req)
	// Only a used key's record can be in the archive, or lost. A read is refused whole, so it is then halved.
	switch refused := r.archived || historyLost(r.failure); {
	case refused && len(calls) == 1:
		return []bool{true}, true
	case refused:
		first, ok := g.answerable(ctx, calls[:len(calls)/2])
		if !ok {
			return nil, false
		}
		second, ok := g.answerable(ctx, calls[len(calls)/2:])
		return append(first, second...), ok
	case r.failure != nil || len(r.res.Calls) != len(places):
		return answerable, r.failure.GetRetry() == ferryv1.Retry_RETRY_NEVER
	}
	for i, status := range r.res.Calls {
		answerable[places[i]] = status.Stage != ferryv1.Stage_STAGE_NOT_FOUND
	}
	return answerable, true
}
