package gateway_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding/gzip"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestTheStandardGRPCClientWorks(t *testing.T) {
	n := testnet.Start(t, testnet.Ledger("port", [2]string{"desk", "echo"}),
		testnet.Ledger("customs", [2]string{"desk", "echo"}))
	trust, err := credentials.NewClientTLSFromFile(n.Layout.Certificate("port.gateway0"), "")
	n.Must(err)
	conn, err := grpc.NewClient(n.Gateways("port")[0].Address, grpc.WithTransportCredentials(trust))
	n.Must(err)
	defer conn.Close()
	token, err := identity.LoadToken(n.Layout.Token("port", netfile.AppToken))
	n.Must(err)

	call := &ferryv1.Call{From: "port/desk", To: "customs/desk", Key: "one", Payload: []byte("tea")}
	request, response := &ferryv1.CallRequest{Call: call, Wait: true}, new(ferryv1.CallResponse)
	if err := conn.Invoke(n.Ctx, ferryv1connect.GatewayServiceCallProcedure, request,
		response); status.Code(err) != codes.Unauthenticated {
		t.Fatalf("with no token: %v", err)
	}
	ctx := metadata.AppendToOutgoingContext(n.Ctx, "authorization", "Bearer "+token)
	n.Must(conn.Invoke(ctx, ferryv1connect.GatewayServiceCallProcedure, request, response))
	if string(response.GetOutcome().GetResult()) != "tea" {
		t.Fatalf("got %v", response)
	}
}

func TestGRPCToolsFindTheAPIAndItsHealth(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"))
	conn, err := grpc.NewClient(n.Gateways("port")[0].Address,
		grpc.WithTransportCredentials(credentials.NewTLS(trustGateway(n))))
	n.Must(err)
	defer conn.Close()

	reflection, err := reflectionv1.NewServerReflectionClient(conn).ServerReflectionInfo(n.Ctx)
	n.Must(err)
	for want, request := range map[string]*reflectionv1.ServerReflectionRequest{
		ferryv1connect.GatewayServiceName: {MessageRequest: &reflectionv1.ServerReflectionRequest_ListServices{}},
		"CallBatchRequest": {MessageRequest: &reflectionv1.ServerReflectionRequest_FileContainingSymbol{
			FileContainingSymbol: ferryv1connect.GatewayServiceName,
		}},
	} {
		n.Must(reflection.Send(request))
		if response, err := reflection.Recv(); err != nil || !strings.Contains(response.String(), want) {
			t.Errorf("reflection does not show %s: %.200v, %v", want, response, err)
		}
	}

	err = conn.Invoke(n.Ctx, ferryv1connect.GatewayServiceInfoProcedure, &ferryv1.InfoRequest{},
		&ferryv1.InfoResponse{}, grpc.UseCompressor(gzip.Name))
	if status.Code(err) != codes.Unimplemented || !strings.Contains(err.Error(), "send it uncompressed") {
		t.Errorf("a compressed request: %v", err)
	}

	health, err := healthv1.NewHealthClient(conn).Watch(n.Ctx, &healthv1.HealthCheckRequest{})
	n.Must(err)
	await := func(want healthv1.HealthCheckResponse_ServingStatus) {
		for response := new(healthv1.HealthCheckResponse); response.Status != want; n.Must(err) {
			response, err = health.Recv()
		}
	}
	await(healthv1.HealthCheckResponse_SERVING)
	n.Process("port.node0").Kill()
	await(healthv1.HealthCheckResponse_NOT_SERVING)
	n.Must(n.Process("port.gateway0").Stop())
}
