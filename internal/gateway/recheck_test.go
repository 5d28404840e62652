package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// The blocks between may have revoked the token.
func TestNoReadIsSentFromABlockThatTheGatewayHasNotFollowed(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, nodeAt{height: 9})
	g.feed.Start(&ledgerv1.InfoResponse{Height: 5}, time.Now())
	g.feed.SetLost(true)
	ctx := asAnyService(t, g)
	res, err := g.Pairs(ctx, &ferryv1.PairsRequest{})
	if err != nil {
		t.Fatal(err)
	}
	// It has no connection, so an answer would end the test with a panic.
	if err := g.recheckedStream(ctx, nil).Send(res); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the read ends with %v", err)
	}
}

func TestEveryUnaryReadOfTheLedgerIsRechecked(t *testing.T) {
	t.Parallel()
	others := []string{
		"Call", "CallBatch", "Withdraw", "Cancel", "Invoke", "Vote", "Complete", "Applied", "Report", "Info",
		"Disband",
	}
	service := ferryv1.File_ferry_v1_gateway_proto.Services().ByName("GatewayService")
	for i := range service.Methods().Len() {
		method := service.Methods().Get(i)
		isRead := !method.IsStreamingServer() && !slices.Contains(others, string(method.Name()))
		if listed := unaryReads[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())]; listed != isRead {
			t.Errorf("%s is among the unary reads: %t", method.Name(), listed)
		}
	}
}
