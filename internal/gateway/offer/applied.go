package offer

import (
	"context"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// Applied implements the API.
func (srv *Server) Applied(ctx context.Context, req *ferryv1.AppliedRequest) (*ferryv1.AppliedResponse, error) {
	service, failure := srv.Worker(ctx, req.Service)
	if failure == nil {
		op := txn.Op{Kind: txn.Applied, Service: service.Name, Index: req.Cursor.GetHeight(), Accept: !req.Stop}
		failure = srv.await(ctx, submit.Entry{Op: op})[0].Failure
	}
	if failure != nil {
		return nil, cause.Error(failure)
	}
	return &ferryv1.AppliedResponse{}, nil
}
