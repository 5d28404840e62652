package admin_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// forgetful is a ledger whose archive has lost the block in which it froze a peer. It takes no change.
type forgetful struct {
	ledgerv1connect.UnimplementedLedgerServiceHandler
	submitted *atomic.Bool
}

const forgetfulHeight = 1000

func (forgetful) Info(context.Context, *ledgerv1.InfoRequest) (*ledgerv1.InfoResponse, error) {
	return &ledgerv1.InfoResponse{Height: forgetfulHeight, TimeUnixMs: time.Now().UnixMilli()}, nil
}

func (forgetful) Evidence(context.Context, *ledgerv1.EvidenceRequest) (*ledgerv1.EvidenceResponse, error) {
	return &ledgerv1.EvidenceResponse{Height: 5}, nil
}

func (f forgetful) Submit(context.Context, *ledgerv1.SubmitRequest) (*ledgerv1.SubmitResponse, error) {
	f.submitted.Store(true)
	return nil, connect.NewError(connect.CodeInvalidArgument, "this is as far as it goes")
}

func (forgetful) Follow(
	ctx context.Context, request *ledgerv1.FollowRequest, link ledgerv1connect.LedgerServiceFollowServerStream,
) error {
	if request.GetFrom() < forgetfulHeight {
		return connect.NewError(connect.CodeDataLoss, "the archive has lost that block")
	}
	err := link.Send(&ledgerv1.FollowResponse{Block: &ledgerv1.Block{Height: forgetfulHeight}})
	<-ctx.Done()
	return err
}

// C17, O21.
func TestAThawDoesNotNeedTheArchive(t *testing.T) {
	o := testnet.New(t)
	o.OK("init", "--engine", "sim")
	network := o.Network()
	port := network.Ledger("port")
	key, err := identity.LoadKey(o.Layout.ProcessKey(port.Nodes[0].Name))
	o.Must(err)
	listener, err := rpcserver.Listen(t.Context(), "127.0.0.1:0")
	o.Must(err)
	port.Nodes[0].Address = listener.Addr().String()
	server, node := connect.NewServer(), forgetful{submitted: new(atomic.Bool)}
	ledgerv1connect.RegisterLedgerServiceHandler(server, node)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		config := rpcserver.ServerConfig{Key: key, Logger: slog.New(slog.DiscardHandler)}
		_ = rpcserver.Serve(t.Context(), listener, server, config) // it ends with the test
	})

	client, err := admin.Dial(network, o.Layout, port)
	o.Must(err)
	defer client.Close()
	if _, err := client.Thaw(t.Context(), "customs"); !node.submitted.Load() {
		t.Fatalf("no thaw was sent: %v", err)
	}
}
