package gateway

import (
	"context"
	"sync"
	"sync/atomic"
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
			g.feed.Start(&ledgerv1.InfoResponse{Height: 1}, time.Now())
			res, err := g.Lookup(asAnyService(t, g), req)
			if res.GetCall().GetStage() != ferryv1.Stage_STAGE_SETTLED {
				t.Errorf("the call is %v: %v", res, err)
			}
		})
	}
}

// hungArchiveNode has the calls of the first lane in an archive that never answers, and counts those who wait for it.
type hungArchiveNode struct {
	nodeAt
	waiting *atomic.Int32
}

func (n hungArchiveNode) Lookup(ctx context.Context, req *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	switch {
	case req.Calls[0].Pair.Lane > 0:
		return &ledgerv1.LookupResponse{Height: n.height, Calls: []*ferryv1.CallStatus{{Index: 1}}}, nil
	case req.WithoutArchive:
		return nil, connect.NewError(connect.CodeOutOfRange, "not on this node")
	}
	n.waiting.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAHungArchiveLeavesATokenItsOtherReads(t *testing.T) {
	t.Parallel()
	node := hungArchiveNode{nodeAt{height: 1}, new(atomic.Int32)}
	g := gatewayOf(t, node)
	g.life = t.Context()
	g.feed.Start(&ledgerv1.InfoResponse{Height: 1}, time.Now())
	ctx, cancel := context.WithCancel(asAnyService(t, g))
	lookUp := func(lane uint32) error {
		pair := &ferryv1.Pair{From: "echo", To: "bank/echo", Lane: lane}
		_, err := g.Lookup(ctx, &ferryv1.LookupRequest{Pair: pair, Index: 1})
		return err
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	ended := make(chan error, 2*maxTokenReads)
	for range cap(ended) {
		asking.Go(func() { ended <- lookUp(0) })
	}
	// The first is refused when all the turns that these may have are taken.
	if err := <-ended; err == nil || node.waiting.Load() == 0 {
		t.Fatalf("an old look-up got %v, while %d wait for the archive", err, node.waiting.Load())
	}
	if err := lookUp(1); err != nil {
		t.Errorf("a recent call: %v", err)
	}
	if _, err := g.Pairs(ctx, &ferryv1.PairsRequest{}); err != nil {
		t.Errorf("the pairs: %v", err)
	}
}
