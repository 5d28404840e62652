package gateway

import (
	"context"
	"fmt"
	"math"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// ends resolves a pair that has one end here to that service, and writes the pair in full.
func (g *gateway) ends(t *grant, pair *ferryv1.Pair) (full *ferryv1.Pair, service string, source bool,
	failure *ferryv1.Failure) {
	full = &ferryv1.Pair{From: pair.GetFrom(), To: pair.GetTo(), Lane: pair.GetLane()}
	local, remote := &full.From, txn.AddressOf(full.To)
	if from := txn.AddressOf(full.From); from.Service != "" && from.Ledger != g.name {
		local, remote = &full.To, from
	}
	service, failure = t.service(*local)
	if failure != nil {
		return nil, "", false, failure
	}
	if !route.ValidName(service) || !route.ValidName(remote.Ledger) || !route.ValidName(remote.Service) ||
		remote.Ledger == g.name || full.Lane > math.MaxUint8 {
		return nil, "", false, cause.Invalid(
			"a pair is a service of ledger %s, a ledger/service elsewhere, and a lane from 0 to 255", g.name)
	}
	*local = g.name + "/" + service
	return full, service, local == &full.From, nil
}

func (g *gateway) refOf(
	t *grant, req *ferryv1.LookupRequest,
) (ref *ledgerv1.CallRef, service string, failure *ferryv1.Failure) {
	if req.Pair == nil && req.Index == 0 && req.Key != "" && len(req.Key) <= limit.KeyBytes {
		service, failure = t.service(req.Service)
		if failure == nil && !route.ValidName(service) {
			failure = cause.Invalid("service %.80q: a name is %s", service, route.NameRule)
		}
		return &ledgerv1.CallRef{Service: service, Key: req.Key}, service, failure
	}
	if req.Pair == nil || req.Index == 0 || req.Key != "" {
		return nil, "",
			cause.Invalid("name the call by a key of 1 to %d bytes, or else by its pair and index", limit.KeyBytes)
	}
	pair, service, source, failure := g.ends(t, req.Pair)
	if failure == nil && !source {
		failure = cause.Invalid(
			"a call's record is on its source; ask a gateway of ledger %s", txn.AddressOf(pair.From).Ledger)
	}
	return &ledgerv1.CallRef{Pair: pair, Index: req.Index}, service, failure
}

func unsettled(call *ferryv1.CallStatus) bool {
	return call.GetStage() == ferryv1.Stage_STAGE_SAVED || call.GetStage() == ferryv1.Stage_STAGE_DECIDED
}

// Lookup implements the API.
func (g *gateway) Lookup(ctx context.Context, req *ferryv1.LookupRequest) (*ferryv1.LookupResponse, error) {
	ref, service, failure := g.refOf(grantOf(ctx), req)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	if req.EarlyVerdict && !req.Wait {
		return nil, cause.InvalidError("early_verdict needs wait")
	}
	res := &ferryv1.LookupResponse{}
	res.Call, res.Height, failure = g.lookup(ctx, ref, req.MinHeight)
	if req.Wait && unsettled(res.Call) {
		outcome, stop := g.waiters.Await(service, res.Call.Key)
		defer stop()
		verdict, stopEarly := g.watchVerdict(req.EarlyVerdict, service, res.Call.Key)
		defer stopEarly()
		// Only a block that the gateway saw after the read can have slipped past the watch.
		if g.feed.Height() > res.Height {
			res.Call, res.Height, failure = g.lookup(ctx, ref, res.Height)
		}
		if req.EarlyVerdict && res.Call.GetStage() == ferryv1.Stage_STAGE_DECIDED {
			res.EarlyVerdict = earlyVerdictOf(res.Call, req.Encoding)
		} else if unsettled(res.Call) {
			end, ok := g.beginWait(ctx, awaitedFrom(res.Call.Pair.GetTo(), res.Call.Deal.GetLegs(),
				func(leg *ferryv1.LegStatus) string { return leg.Pair.GetTo() }))
			if !ok {
				return nil, cause.Error(cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, waitsRetry,
					"too many of the token's requests wait for the same ledgers; follow Outcomes instead"))
			}
			defer end()
			res.Call.Result, res.Call.Deal = nil, nil // The wait may be long, and must not keep them.
			select {
			case o := <-outcome:
				res.Call, res.Height = o.Record(g.name), o.Height
			case early := <-verdict:
				res.EarlyVerdict = earlyVerdictOf(early[0], req.Encoding)
			case <-g.feed.WhileReached().Done():
				failure = g.unreachable()
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	if failure != nil {
		return nil, cause.Error(failure)
	}
	res.Call.Result, res.Text, res.Json = content.Render(res.Call.Result, req.Encoding)
	return res, nil
}

// Pairs implements the API.
func (g *gateway) Pairs(ctx context.Context, req *ferryv1.PairsRequest) (*ferryv1.PairsResponse, error) {
	if len(req.Pairs) > maxPairsRead {
		return nil, cause.InvalidError("%d pairs is over the limit of %d for one request",
			len(req.Pairs), maxPairsRead)
	}
	pairs := make([]*ferryv1.Pair, len(req.Pairs))
	for i, pair := range req.Pairs {
		var failure *ferryv1.Failure
		pairs[i], _, _, failure = g.ends(grantOf(ctx), pair)
		if failure != nil {
			return nil, cause.Error(failure)
		}
	}
	res, failure := readInTurn(ctx, g, 0, g.ledger.Pairs, &ledgerv1.PairsRequest{Pairs: pairs})
	if failure != nil {
		return nil, cause.Error(failure)
	}
	return &ferryv1.PairsResponse{Height: res.Height, Pairs: res.Pairs}, nil
}

// Query implements the API.
func (g *gateway) Query(ctx context.Context, req *ferryv1.QueryRequest) (*ferryv1.QueryResponse, error) {
	service, failure := g.registered(ctx, req.Service)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	input, failure := content.Body(req.Input, req.Text, req.Json)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	if len(input) > limit.PayloadBytes {
		return nil, cause.InvalidError("%d bytes is over the limit of %d for a query",
			len(input), limit.PayloadBytes)
	}
	done, failure := g.beginQuery(ctx, service.Name)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	defer done()
	answer, failure := read(ctx, g, 0, g.query,
		&ledgerv1.QueryRequest{Service: service.Name, Inputs: [][]byte{input}})
	if failure != nil {
		if failure.Message == g.cannotReach() && g.outage.Load() == nil {
			failure.Message = fmt.Sprintf("ledger %s has not answered the query in %v: it may be slow, or wait behind "+
				"others of %s", g.name, readWait, service.Name)
		}
		return nil, cause.Error(failure)
	}
	if len(answer.Outputs) != 1 {
		return nil, cause.Error(cause.Unavailable("the ledger gave no output"))
	}
	res := &ferryv1.QueryResponse{Height: answer.Height}
	res.Output, res.Text, res.Json = content.Render(answer.Outputs[0], content.EncodingOf(req.Text, req.Json))
	return res, nil
}

// query names the floor to the nodes, since a handler's refusal comes with no height to check.
func (g *gateway) query(ctx context.Context, req *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	req.MinHeight = g.floor()
	return g.ledger.Query(ctx, req)
}
