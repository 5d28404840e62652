package documents

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/api/ferry/carriage/v1/carriagev1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/document"
)

// nodeErrands is as many as a node gives its relays at once.
const nodeErrands = 64

// busyNode gives all those, and calls them off when it is told to.
type busyNode struct {
	carriagev1connect.UnimplementedCarriageServiceHandler
	callOff <-chan struct{}
}

func (n busyNode) Stand(
	ctx context.Context, _ *carriagev1.StandRequest, stream carriagev1connect.CarriageServiceStandServerStream,
) error {
	for _, fetch := range []*carriagev1.FetchRequest{{Ticket: make([]byte, len(document.Ticket{}))}, nil} {
		for errand := range uint64(nodeErrands) {
			if err := stream.Send(&carriagev1.StandResponse{Errand: errand + 1, Fetch: fetch}); err != nil {
				return err
			}
		}
		select {
		case <-n.callOff:
		case <-ctx.Done():
		}
	}
	<-ctx.Done()
	return nil
}

// stalledLedger keeps each loan until its errand ends.
type stalledLedger struct {
	Gateway
	begun, ended chan struct{}
}

func (l stalledLedger) Read(
	ctx context.Context, _ *ledgerv1.DocumentsRequest,
) (*ledgerv1.DocumentsResponse, *ferryv1.Failure) {
	l.begun <- struct{}{}
	<-ctx.Done()
	l.ended <- struct{}{}
	return nil, new(ferryv1.Failure)
}

func TestOneNodesErrandsTakeNoRoomFromAnothersAndEndWhenCalledOff(t *testing.T) {
	const all = 2 * nodeErrands
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var nodes []ledger.Node
	callOff := make(chan struct{})
	for range all / nodeErrands {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		key, services := identity.NewKey(), connect.NewServer()
		carriagev1connect.RegisterCarriageServiceHandler(services, busyNode{callOff: callOff})
		running.Go(func() { _ = rpcserver.Serve(ctx, listener, services, rpcserver.ServerConfig{Key: key}) })
		nodes = append(nodes, ledger.Node{Address: listener.Addr().String(), Key: identity.Public(key)})
	}
	loans := stalledLedger{begun: make(chan struct{}, all), ended: make(chan struct{}, all)}
	k := New(loans, Config{Nodes: live.Of(nodes), Key: identity.NewKey(), Metrics: prometheus.NewRegistry()})
	running.Go(func() { k.lendForEver(ctx) })
	count := func(what string, events chan struct{}) {
		for n := range all {
			select {
			case <-events:
			case <-ctx.Done():
			}
			if ctx.Err() != nil {
				t.Fatalf("%d of %d loans have %s", n, all, what)
			}
		}
	}
	count("begun", loans.begun)
	close(callOff)
	count("ended", loans.ended)
}
