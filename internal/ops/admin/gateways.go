package admin

import (
	"context"
	"strconv"

	"connectrpc.com/connect/v2"
	"google.golang.org/grpc/health/grpc_health_v1"

	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/registry"
)

// GatewayHealth is what a gateway says of itself to anyone.
type GatewayHealth struct {
	Serving bool
	// Expiry is the end of its certificate, if that is near.
	Expiry string
	// Store says what is wrong with its store of documents, if anything is.
	Store string
	// Rules are the newest that it knows, or rules 7 if it is too old to say.
	Rules uint32
}

// AskGateway takes a client that speaks gRPC.
func AskGateway(ctx context.Context, client *connect.Client) (GatewayHealth, error) {
	ctx, call := connect.NewClientContext(ctx)
	check := connect.Spec{StreamType: connect.StreamTypeUnary, Procedure: grpc_health_v1.Health_Check_FullMethodName}
	var response grpc_health_v1.HealthCheckResponse
	if err := client.CallUnary(ctx, check, &grpc_health_v1.HealthCheckRequest{}, &response); err != nil {
		return GatewayHealth{}, err
	}
	rules, _ := strconv.ParseUint(call.ResponseHeader().Get(rpc.RulesHeader), 10, 32) // zero if there is none
	return GatewayHealth{
		Rules:   max(uint32(rules), registry.GuardedRules-1),
		Serving: response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING,
		Expiry:  call.ResponseHeader().Get(rpc.ExpiryHeader),
		Store:   call.ResponseHeader().Get(rpc.StoreHeader),
	}, nil
}
