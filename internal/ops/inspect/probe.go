package inspect

import (
	"context"
	"errors"
	"net"
	"syscall"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/grpc/health/grpc_health_v1"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	tallyv1 "tidewater.example/ferry/api/ferry/tally/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/rpc"
)

// probe reaches one node or gateway by itself.
type probe struct {
	netfile.Process
	link *rpc.Client
}

// probed is what one process said of itself.
type probed struct {
	// Down has no cause if the process serves.
	Down
	// said is nil unless it is a node of an own ledger.
	said   *ledgerv1.RoutesResponse
	recent *tallyv1.RecentResponse
	// expiry is the end of a gateway's certificate, if that is near.
	expiry string
	// outdated says that it is a gateway of the fourth release.
	outdated bool
}

// dial links to an own node as its admin, and to anything else as a stranger.
func (in *Inspector) dial(p netfile.Process) (*rpc.Client, error) {
	config := rpc.ClientConfig{Address: p.Address, Server: p.Key}
	if p.Role == netfile.RoleGateway {
		config.Options = []connecthttp.Option{connecthttp.WithGRPC()}
	} else if own := in.admins[p.Ledger.Name]; own != nil {
		config.Key = own.Key()
	}
	return rpc.NewClient(config)
}

// ask finds out whether the process serves. All that another member's node can show is that it refuses a stranger.
func (p probe) ask(ctx context.Context) probed {
	answer := probed{Down: Down{Name: p.Name, Role: p.Role, Address: p.Address}}
	var err error
	if p.Role == netfile.RoleGateway {
		err = answer.askGateway(ctx, p.link.Client)
	} else {
		answer.said, err = ledgerv1connect.NewLedgerServiceClient(p.link.Client).Routes(ctx, &ledgerv1.RoutesRequest{})
	}
	if answer.said != nil {
		answer.recent = p.askRecent(ctx)
	}
	if err != nil && !refused(err) {
		_, unconnected := errors.AsType[net.Error](err)
		answer.Cause, answer.Silent = explain(err), unconnected || ctx.Err() != nil
		answer.Hangs = answer.Silent && !errors.Is(err, syscall.ECONNREFUSED)
	}
	return answer
}

func (answer *probed) askGateway(ctx context.Context, client *connect.Client) error {
	ctx, call := connect.NewClientContext(ctx)
	check := connect.Spec{StreamType: connect.StreamTypeUnary, Procedure: grpc_health_v1.Health_Check_FullMethodName}
	var response grpc_health_v1.HealthCheckResponse
	err := client.CallUnary(ctx, check, &grpc_health_v1.HealthCheckRequest{}, &response)
	if err == nil && response.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
		err = errors.New("it runs, but cannot reach its ledger or is refused by it")
	}
	answer.expiry = call.ResponseHeader().Get(rpc.ExpiryHeader)
	answer.outdated = err == nil && call.ResponseHeader().Get(rpc.RulesHeader) == ""
	return err
}

func refused(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied
}
