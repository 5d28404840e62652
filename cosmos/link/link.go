// Package link is a connection to one full node of a Cosmos SDK chain, over its standard RPC and gRPC.
package link

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	grpctypes "github.com/cosmos/cosmos-sdk/types/grpc"
	"github.com/cosmos/gogoproto/proto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	"tidewater.example/ferry/cosmos/api/modulev1"
)

// Node is safe for concurrent use. Its links have no TLS, so the node belongs on the same machine or private network.
type Node struct {
	RPC    *rpchttp.HTTP
	GRPC   *grpc.ClientConn
	Module modulev1.QueryClient

	transport  *http.Transport
	lastSet    atomic.Pointer[validatorSet]
	largeProof *semaphore.Weighted
}

// Dial takes two addresses of the form host:port. The node need not be up yet.
func Dial(rpcAddress, grpcAddress string) (*Node, error) {
	if rpcAddress == "" || grpcAddress == "" {
		return nil, errors.New("a chain's node needs both an rpc and a grpc address")
	}
	transport := &http.Transport{DisableCompression: true}
	client := &http.Client{Transport: boundedTransport{transport}}
	rpc, err := rpchttp.NewWithClient("http://"+rpcAddress, "/websocket", client)
	if err != nil {
		return nil, fmt.Errorf("rpc address %q: %w", rpcAddress, err)
	}
	// The library's wait between attempts grows to two minutes, which a restarted node should not cost.
	retry := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.5, MaxDelay: time.Second}
	connection, err := grpc.NewClient(grpcAddress,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: 5 * time.Second}),
		// A request that times out leaves its connection in use, even if that has gone dead.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(gogoCodec{}), grpc.MaxCallRecvMsgSize(grpcAnswerBytes)))
	if err != nil {
		return nil, fmt.Errorf("grpc address %q: %w", grpcAddress, err)
	}
	return &Node{
		RPC: rpc, GRPC: connection, Module: modulev1.NewQueryClient(connection), transport: transport,
		largeProof: semaphore.NewWeighted(1),
	}, nil
}

// Close ends the connection.
func (n *Node) Close() error {
	n.Redial()
	return n.GRPC.Close()
}

// Redial drops the RPC's idle connections, which a node that has stopped may leave open.
func (n *Node) Redial() { n.transport.CloseIdleConnections() }

// Height is that of the node's last block, on its own word. It fails if the node knows that it is behind.
func (n *Node) Height(ctx context.Context) (_ int64, err error) {
	defer withstand(&err)
	status, err := n.RPC.Status(ctx)
	if err != nil {
		return 0, err
	}
	if status.SyncInfo.CatchingUp {
		return 0, fmt.Errorf("the node is catching up, at height %d", status.SyncInfo.LatestBlockHeight)
	}
	return status.SyncInfo.LatestBlockHeight, nil
}

// ID is the name that the node has among its peers, on its own word.
func (n *Node) ID(ctx context.Context) (_ string, err error) {
	defer withstand(&err)
	status, err := n.RPC.Status(ctx)
	if err != nil {
		return "", err
	}
	return string(status.NodeInfo.ID()), nil
}

// At makes gRPC queries read the state after one of the chain's blocks.
func At(ctx context.Context, chainHeight int64) context.Context {
	return metadata.AppendToOutgoingContext(ctx, grpctypes.GRPCBlockHeightHeader, strconv.FormatInt(chainHeight, 10))
}

// gogoCodec leaves each Any packed, so that it works with a chain whose types this program does not have.
type gogoCodec struct{}

func (gogoCodec) Name() string { return "proto" }

func (gogoCodec) Marshal(message any) ([]byte, error) { return proto.Marshal(message.(proto.Message)) }

func (gogoCodec) Unmarshal(data []byte, message any) (err error) {
	defer withstand(&err)
	var expected shape
	switch message.(type) {
	case *cmtservice.ABCIQueryResponse:
		expected = queryShape
	case *modulev1.StatusResponse:
		expected = statusShape
	}
	if !expected.admits(data) {
		return errMalformed
	}
	return proto.Unmarshal(data, message.(proto.Message))
}
