package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/limit"
)

const repeats = 60

// sprawling repeats each call, and has a query with a very large output.
var sprawling = contract.Contract{
	Send: func(ctx contract.Context, call contract.Call) (err error) {
		for sent := 0; sent < repeats && err == nil; sent++ {
			_, err = ctx.Send(contract.Request{To: call.To})
		}
		return err
	},
	Query: func(contract.Reader, []byte) ([]byte, error) { return make([]byte, 4<<20), nil },
}

// stockClient is grpc-go with its defaults.
type stockClient struct {
	ctx  context.Context
	conn *grpc.ClientConn
}

func dialStock(n *testnet.Net, ledger string) stockClient {
	trust, err := credentials.NewClientTLSFromFile(n.Layout.Certificate(ledger+".gateway0"), "")
	n.Must(err)
	conn, err := grpc.NewClient(n.Gateways(ledger)[0].Address, grpc.WithTransportCredentials(trust))
	n.Must(err)
	n.Cleanup(func() { _ = conn.Close() })
	return stockClient{metadata.AppendToOutgoingContext(n.Ctx, "authorization", "Bearer "+n.Token(ledger)), conn}
}

func (c stockClient) ask(method string, req, res any) error {
	return c.conn.Invoke(c.ctx, "/ferry.v1.GatewayService/"+method, req, res)
}

func TestAStockGRPCClientHearsTheFateOfEachCallOfTheLargestBatch(t *testing.T) {
	t.Parallel()
	const most = 100_000
	n, _ := start(t)
	port, calls, res := dialStock(n, "port"), echoes("k", most+1), new(ferryv1.CallBatchResponse)
	for _, call := range calls[1:] {
		call.To = "nowhere"
	}
	err := port.ask("CallBatch", &ferryv1.CallBatchRequest{Calls: calls}, res)
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("one call too many: %v", err)
	}
	n.Must(port.ask("CallBatch", &ferryv1.CallBatchRequest{Calls: calls[:most]}, res))
	if first := res.Answers[0]; len(res.Answers) != most || first.Fate != ferryv1.Fate_FATE_SAVED || first.Duplicate {
		t.Fatalf("the first of %d answers is %v", len(res.Answers), first)
	}
	for i, a := range res.Answers[1:] {
		if a.Fate != ferryv1.Fate_FATE_REFUSED || a.Failure.Cause != ferryv1.Cause_CAUSE_INVALID ||
			a.Failure.Retry != ferryv1.Retry_RETRY_NEVER || i < 1000 && a.Failure.Message == "" {
			t.Fatalf("an answer is %v", a)
		}
	}
}

func TestAStockGRPCClientCanListCallsWithTheLongestNames(t *testing.T) {
	t.Parallel()
	const count = 10_000
	// A process's name starts with its ledger's.
	ledger, peer, desk := strings.Repeat("p", 50), strings.Repeat("b", 50), strings.Repeat("d", limit.NameBytes)
	n := testnet.Start(t, testnet.Ledger(ledger, [2]string{desk, "big"}), testnet.Ledger(peer))
	port, calls := dialStock(n, ledger), make([]*ferryv1.Call, count/repeats+1)
	for i := range calls {
		calls[i] = &ferryv1.Call{From: desk, To: peer + "/" + desk, Key: fmt.Sprint(i)}
	}
	n.Until("all calls are listed", func() bool {
		// Backpressure refuses some of them at first.
		n.Must(port.ask("CallBatch", &ferryv1.CallBatchRequest{Calls: calls}, new(ferryv1.CallBatchResponse)))
		req, listed := &ferryv1.ListCallsRequest{Service: desk, Limit: count}, 0
		for more := true; more; more = req.Cursor != nil {
			res := new(ferryv1.ListCallsResponse)
			n.Must(port.ask("ListCalls", req, res))
			for _, call := range res.Calls {
				if listed++; call.Index != uint64(listed) {
					t.Fatalf("call %d of the listing is %v", listed, call)
				}
			}
			req.Cursor = res.Next
		}
		return listed == len(calls)*(1+repeats)
	})
}

func TestAQueryWhoseOutputAStockGRPCClientCannotTakeSaysSo(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port", [2]string{"desk", "big"}), testnet.Ledger("bank"))
	err := dialStock(n, "port").ask("Query", &ferryv1.QueryRequest{Service: "desk"}, new(ferryv1.QueryResponse))
	if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "over the limit") {
		t.Errorf("the query ended with %v", err)
	}
}
