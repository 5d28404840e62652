package offer

import (
	"cmp"
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// Disband implements the API. Each lot then has another shift than when the request came, and so no earlier vote (W5).
func (srv *Server) Disband(ctx context.Context, req *ferryv1.DisbandRequest) (*ferryv1.DisbandResponse, error) {
	service, failure := srv.Worker(ctx, req.Service)
	if failure != nil {
		return nil, cause.Error(failure)
	}
	// A summons of no copy changes nothing. Its block is later than the request, so no old state can hide a copy.
	present := srv.await(ctx, submit.Entry{Op: txn.Op{Kind: txn.Leave, Service: service.Name, Index: 1}})[0]
	if present.Failure != nil {
		return nil, cause.Error(present.Failure)
	}
	inbox, failure := srv.gateway.Inbox(ctx, present.Height, &ledgerv1.InboxRequest{Service: service.Name})
	var leaves []submit.Entry
	for _, name := range copiesOf(inbox.GetCrew()) {
		leave := txn.Op{Kind: txn.Leave, Service: service.Name, Round: uint64(name) << 32}
		leaves = append(leaves, submit.Entry{Op: leave})
	}
	res := &ferryv1.DisbandResponse{Height: inbox.GetHeight()}
	if len(leaves) > 0 {
		for _, reply := range srv.await(ctx, leaves...) {
			res.Height, failure = max(res.Height, reply.Height), cmp.Or(failure, reply.Failure)
		}
	}
	if failure != nil {
		return nil, cause.Error(failure)
	}
	return res, nil
}
