package gateway

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Invoke implements the API.
func (g *gateway) Invoke(ctx context.Context, req *ferryv1.InvokeRequest) (*ferryv1.InvokeResponse, error) {
	e := submit.Entry{Op: txn.Op{Kind: txn.Invoke, Key: req.Key}}
	if e.Op.Service, e.Failure = grantOf(ctx).service(req.Service); e.Failure == nil {
		e.Op.Body, e.Failure = content.Body(req.Payload, req.Text, req.Json)
	}
	e.Check(0)
	r := g.await(ctx, e)[0]
	if r.Failure != nil {
		return nil, cause.ErrorForKey(r.Failure, req.Key)
	}
	return &ferryv1.InvokeResponse{Height: r.Height, Duplicate: r.Code == event.Known}, nil
}

// Complete implements the API.
func (g *gateway) Complete(ctx context.Context, req *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error) {
	service, failure := g.offers.Worker(ctx, req.Pair.GetTo())
	if failure != nil {
		return nil, cause.Error(failure)
	}
	e := submit.Entry{Op: txn.Op{Kind: txn.Complete, Service: service.Name, Peer: txn.AddressOf(req.Pair.GetFrom())}}
	e.Op.Index, e.Op.Accept = req.Index, !req.Refuse
	if g.access.Load().rules >= registry.GuardedRules {
		e.Op.Key = req.Unless
	}
	if e.Op.Body, e.Failure = content.Body(req.Result, req.Text, req.Json); e.Failure == nil {
		e.Failure = attach(&e.Op, req.Attachments)
	}
	e.Check(req.Pair.GetLane())
	r := g.await(ctx, e)[0]
	if r.Failure != nil && r.Code != event.TooLate {
		return nil, cause.Error(r.Failure)
	}
	return &ferryv1.CompleteResponse{Height: r.Height, Void: r.Failure != nil}, nil
}

// ListOpenPairs implements the API.
func (g *gateway) ListOpenPairs(
	ctx context.Context, req *ferryv1.ListOpenPairsRequest,
) (*ferryv1.ListOpenPairsResponse, error) {
	service, failure := g.registered(ctx, req.Service)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	wanted := &ledgerv1.UnsettledRequest{Service: service.Name, From: req.From}
	res, failure := readInTurn(ctx, g, 0, g.ledger.Unsettled, wanted)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	return &ferryv1.ListOpenPairsResponse{Height: res.Height, Pairs: res.Pairs, Next: res.Next}, nil
}

// ListWithdrawals implements the API.
func (g *gateway) ListWithdrawals(
	ctx context.Context, req *ferryv1.ListWithdrawalsRequest,
) (*ferryv1.ListWithdrawalsResponse, error) {
	service, failure := g.registered(ctx, req.Service)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	wanted := &ledgerv1.WithdrawalsRequest{Service: service.Name, From: req.From}
	res, failure := readInTurn(ctx, g, 0, g.ledger.Withdrawals, wanted)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	return &ferryv1.ListWithdrawalsResponse{Height: res.Height, Withdrawals: res.Withdrawals, Next: res.Next}, nil
}

// ListPending implements the API.
func (g *gateway) ListPending(
	ctx context.Context, req *ferryv1.ListPendingRequest,
) (*ferryv1.ListPendingResponse, error) {
	service, failure := g.registered(ctx, req.Service)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	wanted := &ledgerv1.PendingRequest{Service: service.Name, From: req.From}
	res, failure := readInTurn(ctx, g, 0, g.ledger.Pending, wanted)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	return &ferryv1.ListPendingResponse{Height: res.Height, Calls: res.Calls, Next: res.Next}, nil
}
