package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/grpc/health/grpc_health_v1"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/rpc"
)

// gatewayPatience is how long a gateway has to answer its health check.
const gatewayPatience = 5 * time.Second

// GatewayHealth is what a gateway says of itself to anyone.
type GatewayHealth struct {
	Serving bool
	// Outdated says that it runs the fourth release.
	Outdated bool
	// Expiry is the end of its certificate, if that is near.
	Expiry string
}

// AskGateway takes a client that speaks gRPC.
func AskGateway(ctx context.Context, client *connect.Client) (GatewayHealth, error) {
	ctx, call := connect.NewClientContext(ctx)
	check := connect.Spec{StreamType: connect.StreamTypeUnary, Procedure: grpc_health_v1.Health_Check_FullMethodName}
	var response grpc_health_v1.HealthCheckResponse
	if err := client.CallUnary(ctx, check, &grpc_health_v1.HealthCheckRequest{}, &response); err != nil {
		return GatewayHealth{}, err
	}
	return GatewayHealth{
		Serving:  response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING,
		Outdated: call.ResponseHeader().Get(rpc.RulesHeader) == "", Expiry: call.ResponseHeader().Get(rpc.ExpiryHeader),
	}, nil
}

// checkGateways keeps a gateway of the fourth release from serving under later rules, where it drops what it does not
// know of a call. Only one that does not answer can be left out.
func (a *Admin) checkGateways(ctx context.Context, without []string) error {
	var problems []error
	for _, gateway := range a.Ledger.Gateways {
		switch health, err := healthOf(ctx, gateway); {
		case health.Outdated:
			problems = append(problems, fmt.Errorf("%s runs the fourth release", gateway.Name))
		case err != nil && !slices.Contains(without, gateway.Name):
			problems = append(problems, fmt.Errorf("%s does not answer", gateway.Name))
		}
	}
	return hint.Next(errors.Join(problems...), "nothing was sent: start those gateways on the new build, or name "+
		"one that is down or out of reach with `ferry admin upgrade %s --without GATEWAY`", a.Ledger.Name)
}

func healthOf(ctx context.Context, gateway netfile.Gateway) (GatewayHealth, error) {
	link, err := rpc.NewClient(rpc.ClientConfig{
		Address: gateway.Address, Server: gateway.Key, Options: []connecthttp.Option{connecthttp.WithGRPC()},
	})
	if err != nil {
		return GatewayHealth{}, err
	}
	defer link.Close()
	ctx, cancel := context.WithTimeout(ctx, gatewayPatience)
	defer cancel()
	return AskGateway(ctx, link.Client)
}
