package gateway

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestARequestWaitsOutItsLedgersFinality(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := LimitsFor(1000, 1<<20, time.Second, time.Hour)
		g := newGateway(Config{Ledger: "port", Limits: limits}, nil, slog.Default())
		g.submitter = submit.New(submit.Config{Key: identity.NewKey(), Limits: limits})
		g.submitter.Fit(1000, 1<<20)
		began := time.Now()
		g.feed.Start(&ledgerv1.InfoResponse{}, began)
		_, err := g.Withdraw(asAnyService(t, g), &ferryv1.WithdrawRequest{Service: "echo", Key: "k"})
		if waited := time.Since(began); waited <= limits.Finality+limits.Interval {
			t.Errorf("after %v, before its block can be final, it ends with %v", waited, err)
		}
	})
}

// adapterNode has one call waiting on each of many pairs, and takes a millisecond for each thing that it reads.
type adapterNode struct {
	nodeAt
}

func (n adapterNode) Held(ctx context.Context, req *ledgerv1.HeldRequest) (*ledgerv1.HeldResponse, error) {
	wake.Sleep(ctx, time.Duration(req.Limit)*time.Millisecond)
	res := &ledgerv1.HeldResponse{Height: n.height}
	for i := range req.Limit {
		pair := &ferryv1.Pair{From: "bank/" + string(rune('a'+i/256)), To: "port/desk", Lane: i % 256}
		res.Pairs = append(res.Pairs, &ferryv1.PairStatus{Pair: pair, Received: 1})
	}
	return res, nil
}

func (n adapterNode) Inbox(ctx context.Context, req *ledgerv1.InboxRequest) (*ledgerv1.InboxResponse, error) {
	wake.Sleep(ctx, time.Duration(len(req.Pairs))*4*time.Millisecond)
	res := &ledgerv1.InboxResponse{Height: n.height}
	for _, asked := range req.Pairs {
		inbox := &ledgerv1.Inbox{Pair: &ferryv1.PairStatus{Pair: asked.Pair, Received: 1}, Through: 1}
		if asked.After == 0 {
			inbox.Calls = []*ferryv1.WaitingCall{{Index: 1}}
		}
		res.Inboxes = append(res.Inboxes, inbox)
	}
	return res, nil
}

// linkTo serves a gateway's methods under a token that covers every service.
func linkTo(t *testing.T, g *gateway) *client.Link {
	token := grantOf(asAnyService(t, g))
	services := connect.NewServer(func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			ctx = context.WithValue(ctx, wireKey{}, wire{})
			return next(context.WithValue(ctx, grantKey{}, token), spec, stream)
		}
	}, g.withMemory)
	ferryv1connect.RegisterGatewayServiceHandler(services, g)
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config := rpcserver.ServerConfig{Key: identity.NewKey(), Anonymous: true}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { _ = rpcserver.Serve(t.Context(), listener, services, config) })
	link, err := client.Dial(
		client.Gateway{Address: listener.Addr().String(), Key: config.Key.Public().(ed25519.PublicKey)}, "token")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(link.Close)
	return link
}

func TestOffersComeFromANodeThatIsTooSlowForOneLargeRead(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, adapterNode{nodeAt{height: 1}})
	g.feed.Start(&ledgerv1.InfoResponse{Height: 1}, time.Now())
	link := linkTo(t, g)
	g.access.Store(&access{services: map[string]*registry.Service{"desk": {Name: "desk", Contract: "worker"}}})
	offers, err := link.Offers(t.Context(), &ferryv1.OffersRequest{Service: "desk"})
	for offered := 0; err == nil && offered == 0; {
		var res *ferryv1.OffersResponse
		res, err = offers.Receive()
		offered += len(res.GetRuns())
	}
	if err != nil {
		t.Error(err)
	}
}

// distantNode is slow to answer, has a call in every fourth block, and fails at one block in between.
type distantNode struct {
	timedNode
	damaged uint64
	failure connect.Code
	follows atomic.Int64
}

func (n *distantNode) Find(ctx context.Context, req *ledgerv1.FindRequest) (*ledgerv1.FindResponse, error) {
	wake.Sleep(ctx, 50*time.Millisecond)
	found := &ledgerv1.FindResponse{Height: n.height, Through: req.To}
	for height := (req.From + 3) / 4 * 4; height <= req.To; height += 4 {
		found.Heights = append(found.Heights, height)
	}
	return found, nil
}

func (n *distantNode) Follow(
	ctx context.Context, req *ledgerv1.FollowRequest, link ledgerv1connect.LedgerServiceFollowServerStream,
) error {
	n.follows.Add(1)
	if n.damaged < req.From || n.damaged > req.To {
		return n.timedNode.Follow(ctx, req, link)
	}
	_ = n.timedNode.Follow(ctx, &ledgerv1.FollowRequest{From: req.From, To: n.damaged - 1}, link)
	return connect.NewError(n.failure, "the block is damaged")
}

// listDistant counts the calls in a listing of 100 blocks, and its pages.
func listDistant(t *testing.T, node *distantNode) (calls, pages int64, err error) {
	node.height, node.timesMs = 100, slices.Repeat([]int64{1}, 100)
	g := gatewayOf(t, node)
	g.limits.Interval = 10 * time.Millisecond
	if node.failure == connect.CodeInternal {
		g.pageWait = time.Second
	}
	g.feed.Start(&ledgerv1.InfoResponse{Height: 100, TimeUnixMs: 1}, time.Now())
	req := &ferryv1.ListCallsRequest{Service: "echo"}
	for more := true; more; more = req.Cursor != nil {
		var page *ferryv1.ListCallsResponse
		page, err = g.ListCalls(asAnyService(t, g), req)
		calls, pages, req.Cursor = calls+int64(len(page.GetCalls())), pages+1, page.GetNext()
	}
	return calls, pages, err
}

func TestADistantGatewayListsManyBlocksInARoundTrip(t *testing.T) {
	t.Parallel()
	node := &distantNode{}
	if calls, pages, err := listDistant(t, node); calls != 25 || node.follows.Load() > 3*pages {
		t.Errorf("%d calls in %d pages took %d reads of blocks: %v", calls, pages, node.follows.Load(), err)
	}
}

func TestADamagedBlockFailsOnlyAListingThatNeedsIt(t *testing.T) {
	t.Parallel()
	if calls, _, err := listDistant(t, &distantNode{damaged: 50, failure: connect.CodeDataLoss}); calls != 25 {
		t.Errorf("with a block between them damaged, %d calls are listed: %v", calls, err)
	}
	for failure, want := range map[connect.Code]connect.Code{
		connect.CodeDataLoss: connect.CodeDataLoss, connect.CodeInternal: connect.CodeUnavailable,
	} {
		if _, _, err := listDistant(t, &distantNode{damaged: 52, failure: failure}); connect.CodeOf(err) != want {
			t.Errorf("a node that answers %v ends the listing with %v", failure, err)
		}
	}
}
