package gateway

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// slowArchiveNode has every call in an archive that takes longer than any other read may.
type slowArchiveNode struct{ nodeAt }

func (n slowArchiveNode) Lookup(ctx context.Context, req *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	if req.WithoutArchive {
		return nil, connect.NewError(connect.CodeOutOfRange, "not on this node")
	}
	if !wake.Sleep(ctx, readWait+time.Second) {
		return nil, ctx.Err()
	}
	settled := &ferryv1.CallStatus{Stage: ferryv1.Stage_STAGE_SETTLED, Index: 1}
	return &ledgerv1.LookupResponse{Height: n.height, Calls: []*ferryv1.CallStatus{settled}}, nil
}

func TestALookupWaitsForASlowArchive(t *testing.T) {
	t.Parallel()
	for name, req := range map[string]*ferryv1.LookupRequest{
		"by key":   {Service: "echo", Key: "old"},
		"by index": {Pair: &ferryv1.Pair{From: "echo", To: "bank/echo"}, Index: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := gatewayOf(t, slowArchiveNode{nodeAt{height: 1}})
			g.life = t.Context()
			g.feed.start(&ledgerv1.InfoResponse{Height: 1}, time.Now())
			res, err := g.Lookup(asAnyService(t, g), req)
			if res.GetCall().GetStage() != ferryv1.Stage_STAGE_SETTLED {
				t.Errorf("the call is %v: %v", res, err)
			}
		})
	}
}
