package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/registry"
)

// endlessNode has a Query handler that never returns. It says so, unless it is paused. It answers Info in any case, as
// a node does that has just woken.
type endlessNode struct {
	paused bool
	ledgerv1connect.UnimplementedLedgerServiceHandler
	runs atomic.Int32
}

func (*endlessNode) Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return &ledgerv1.InfoResponse{}, nil
}

func (n *endlessNode) Query(ctx context.Context, _ *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	n.runs.Add(1)
	if !n.paused {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "the Query handler has not returned")
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// gatewayOf returns a gateway for scripted nodes, of which a nil one is down. The test moves its feed.
func gatewayOf(t *testing.T, handlers ...ledgerv1connect.LedgerServiceHandler) *gateway {
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	var nodes []ledger.Node
	for i, handler := range handlers {
		listener, err := rpcserver.Listen(t.Context(), ports.Reserve(t))
		if err != nil {
			t.Fatal(err)
		}
		config := rpcserver.ServerConfig{Key: identity.NewKey(), Logger: slog.New(slog.DiscardHandler)}
		nodes = append(nodes, ledger.Node{
			Name: fmt.Sprint("node", i), Address: listener.Addr().String(), Key: identity.Public(config.Key),
		})
		if handler == nil {
			_ = listener.Close()
			continue
		}
		services := connect.NewServer()
		ledgerv1connect.RegisterLedgerServiceHandler(services, handler)
		serving.Go(func() { _ = rpcserver.Serve(t.Context(), listener, services, config) })
	}
	client, err := ledger.DialLasting(ledger.Config{Key: identity.NewKey(), OnDemand: true}, live.Of(nodes))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	config := Config{Ledger: "port", Limits: LimitsFor(1000, 1<<20, time.Second, 0)}
	g := newGateway(config, client, slog.New(slog.DiscardHandler))
	g.submitter = submit.New(submit.Config{Key: make([]byte, 64)})
	return g
}

func TestAnUnansweredQueryIsRunOnceAndBlamedOnItsHandlerOnlyByTheNode(t *testing.T) {
	t.Parallel()
	for paused, want := range map[bool]*ferryv1.Failure{
		false: {Cause: ferryv1.Cause_CAUSE_CONTRACT, Retry: ferryv1.Retry_RETRY_NEVER},
		true:  {Cause: ferryv1.Cause_CAUSE_UNAVAILABLE, Retry: ferryv1.Retry_RETRY_SAME_KEY},
	} {
		node := &endlessNode{paused: paused}
		g := gatewayOf(t, node)
		_, failure := read(t.Context(), g, 0, g.query, &ledgerv1.QueryRequest{Service: "report"})
		if failure.GetCause() != want.Cause || failure.GetRetry() != want.Retry || node.runs.Load() != 1 {
			t.Errorf("paused %t: after %d runs, the app is told %v", paused, node.runs.Load(), failure)
		}
	}
}

// queueingNode leaves the queries of the service "report" waiting, as a node does behind those that it is running.
type queueingNode struct {
	nodeAt
	waiting, most atomic.Int32
}

func (n *queueingNode) Query(ctx context.Context, req *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	if req.Service != "report" {
		return &ledgerv1.QueryResponse{Outputs: [][]byte{nil}}, nil
	}
	defer n.waiting.Add(-1)
	for now := n.waiting.Add(1); now > n.most.Load(); {
		n.most.Store(now)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOneServicesQueriesLeaveTheLinkToTheLedgerFreeForOthers(t *testing.T) {
	t.Parallel()
	const flood, linkCalls = 2000, 1024
	node := &queueingNode{}
	g := gatewayOf(t, node)
	ctx := asAnyService(t, g)
	g.access.Store(&access{services: map[string]*registry.Service{"report": {Name: "report"}, "desk": {Name: "desk"}}})
	var asking sync.WaitGroup
	var refused atomic.Int32
	for range flood {
		asking.Go(func() {
			_, err := g.Query(ctx, &ferryv1.QueryRequest{Service: "report"})
			if connect.CodeOf(err) == connect.CodeResourceExhausted {
				refused.Add(1)
			} else if !strings.Contains(fmt.Sprint(err), "has not answered the query") {
				t.Errorf("a query that waited at the node fails with %v", err)
			}
		})
	}
	for node.waiting.Load() == 0 && refused.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	if _, err := g.Query(ctx, &ferryv1.QueryRequest{Service: "desk"}); err != nil {
		t.Errorf("another service's query: %v", err)
	}
	asking.Wait()
	if node.most.Load() > linkCalls/2 || refused.Load() == 0 {
		t.Errorf("%d queries waited at the node at once, and %d were told that the gateway is full", node.most.Load(),
			refused.Load())
	}
}
