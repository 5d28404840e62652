package gateway

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// nodeAt has a height, and no calls.
type nodeAt struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	height uint64
}

func (n nodeAt) Pairs(context.Context, *ledgerv1.PairsRequest) (*ledgerv1.PairsResponse, error) {
	return &ledgerv1.PairsResponse{Height: n.height}, nil
}

// asAnyService returns the context of a request whose token covers every service.
func asAnyService(t *testing.T, g *gateway) context.Context {
	g.access.Store(&access{})
	return context.WithValue(t.Context(), grantKey{},
		&grant{ledger: g.name, all: true, life: t.Context(), historyReads: make(chan struct{}, 1)})
}

func TestNoAnswerComesFromAFeedThatTrailsARead(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, nodeAt{height: 6})
	g.feed.start(5, 1000, 0)
	ctx := asAnyService(t, g)
	if _, err := g.Pairs(ctx, &ferryv1.PairsRequest{}); err != nil {
		t.Fatal(err)
	}
	g.feed.setLost(true)
	listing := &ferryv1.ListCallsRequest{Service: "echo", Cursor: &ferryv1.Cursor{Height: 6}}
	_, errList := g.ListCalls(ctx, listing)
	_, errInfo := g.Info(ctx, nil)
	_, errQuery := g.Query(ctx, &ferryv1.QueryRequest{Service: "new"})
	for method, err := range map[string]error{"ListCalls": errList, "Info": errInfo, "Query": errQuery} {
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("%s, from block 5 after a read at block 6: %v", method, err)
		}
	}

	g.feed.setLost(false)
	go g.feed.publish(&ledgerv1.Block{Height: 6, TimeUnixMs: 1100})
	if info, err := g.Info(ctx, nil); info.GetHeight() != 6 {
		t.Errorf("once the feed has caught up: %v, %v", info, err)
	}
}
