package gateway

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// endlessNode never answers a Query, as a node of the second release does not while the handler runs.
type endlessNode struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	runs atomic.Int32
}

func (*endlessNode) Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return &ledgerv1.InfoResponse{}, nil
}

func (n *endlessNode) Query(ctx context.Context, _ *ledgerv1.QueryRequest) (*ledgerv1.QueryResponse, error) {
	n.runs.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAnEndlessQueryIsRunOnceAndBlamedOnItsHandler(t *testing.T) {
	t.Parallel()
	node, services, key := &endlessNode{}, connect.NewServer(), identity.NewKey()
	ledgerv1connect.RegisterLedgerServiceHandler(services, node)
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	config := rpcserver.ServerConfig{Key: key, Logger: slog.New(slog.DiscardHandler)}
	serving.Go(func() { _ = rpcserver.Serve(t.Context(), listener, services, config) })
	client, err := ledger.Dial(ledger.Config{
		Key: key, Nodes: []ledger.Node{{Address: listener.Addr().String(), Key: identity.Public(key)}},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	g := &gateway{ledger: client, feed: newFeed()}
	_, failure := read(t.Context(), g, 0, g.query, &ledgerv1.QueryRequest{Service: "report"})
	if failure.GetCause() != ferryv1.Cause_CAUSE_CONTRACT || failure.GetRetry() != ferryv1.Retry_RETRY_NEVER ||
		node.runs.Load() != 1 {
		t.Errorf("after %d runs, the app is told %v", node.runs.Load(), failure)
	}
}
