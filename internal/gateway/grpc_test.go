package gateway_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/netfile"
	"tidewater.example/ferry/internal/testnet"
)

func TestTheStandardGRPCClientWorks(t *testing.T) {
	n := testnet.Start(t, testnet.Ledger("port", [2]string{"desk", "echo"}), testnet.Ledger("customs", [2]string{"desk", "echo"}))
	trust, err := credentials.NewClientTLSFromFile(n.Layout.Certificate("port.gateway0"), "")
	n.Check(err)
	conn, err := grpc.NewClient(n.Gateways("port")[0].Address, grpc.WithTransportCredentials(trust))
	n.Check(err)
	defer conn.Close()
	token, err := identity.LoadToken(n.Layout.Token("port", netfile.AppToken))
	n.Check(err)

	call := &ferryv1.Call{From: "port/desk", To: "customs/desk", Key: "one", Payload: []byte("tea")}
	request, response := &ferryv1.CallRequest{Call: call, Wait: true}, new(ferryv1.CallResponse)
	if err := conn.Invoke(n.Ctx, ferryv1connect.GatewayServiceCallProcedure, request, response); status.Code(err) != codes.Unauthenticated {
		t.Fatalf("with no token: %v", err)
	}
	ctx := metadata.AppendToOutgoingContext(n.Ctx, "authorization", "Bearer "+token)
	n.Check(conn.Invoke(ctx, ferryv1connect.GatewayServiceCallProcedure, request, response))
	if string(response.GetOutcome().GetResult()) != "tea" {
		t.Fatalf("got %v", response)
	}
}
