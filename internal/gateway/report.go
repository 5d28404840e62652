package gateway

import (
	"context"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// Report implements the API.
func (g *gateway) Report(ctx context.Context, req *ferryv1.ReportRequest) (*ferryv1.ReportResponse, error) {
	e := submit.Entry{Op: txn.Op{Kind: txn.Report, Body: []byte(req.Troubles)}}
	e.Op.Service, e.Failure = grantOf(ctx).service(req.Service)
	if e.Check(0); e.Failure == nil {
		e.Failure = g.await(ctx, e)[0].Failure
	}
	if e.Failure != nil {
		return nil, cause.Error(e.Failure)
	}
	return &ferryv1.ReportResponse{}, nil
}
