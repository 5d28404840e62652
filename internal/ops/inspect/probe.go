package inspect

import (
	"context"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/grpc/health/grpc_health_v1"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/rpc"
)

// probed is what one process said of itself.
type probed struct {
	// cause says why it does not serve, and is empty if it does.
	cause string
	// relays are those connected to a node of an own ledger.
	relays []string
	// stuck names the handler that has not returned on such a node, and stuckOrder would skip it.
	stuck      string
	stuckOrder []byte
}

// dialProbe links to an own node as its admin, and to anything else as a stranger.
func (in *Inspector) dialProbe(p netfile.Process) (*rpc.Client, error) {
	config := rpc.ClientConfig{Address: p.Address, Server: p.Key}
	if p.Role == netfile.RoleGateway {
		config.Options = []connecthttp.Option{connecthttp.WithGRPC()}
	} else if own := in.admins[p.Ledger.Name]; own != nil {
		config.Key = own.Key()
	}
	return rpc.NewClient(config)
}

// probe asks a process whether it serves. All that another member's node can show is that it refuses a stranger.
func (in *Inspector) probe(ctx context.Context, p netfile.Process) probed {
	client := in.probes[p.Name].Client
	if p.Role == netfile.RoleGateway {
		return probed{cause: probeGateway(ctx, client)}
	}
	response, err := ledgerv1connect.NewLedgerServiceClient(client).Routes(ctx, &ledgerv1.RoutesRequest{})
	if err != nil && !refused(err) {
		return probed{cause: explain(err)}
	}
	return probed{
		cause: response.GetCannotSubmit(), relays: response.GetRelays(),
		stuck: response.GetStuckHandler(), stuckOrder: response.GetStuckOrder(),
	}
}

func probeGateway(ctx context.Context, client *connect.Client) (cause string) {
	check := connect.Spec{StreamType: connect.StreamTypeUnary, Procedure: grpc_health_v1.Health_Check_FullMethodName}
	var response grpc_health_v1.HealthCheckResponse
	if err := client.CallUnary(ctx, check, &grpc_health_v1.HealthCheckRequest{}, &response); err != nil {
		return explain(err)
	}
	if response.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
		return "it runs, but cannot reach its ledger or is refused by it"
	}
	return ""
}

func refused(err error) bool {
	code := connect.CodeOf(err)
	return err != nil && (code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied)
}
