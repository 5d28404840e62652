package gateway_test

import (
	"errors"
	"io"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func TestACallStreamSendsTheRecordsThatItPromises(t *testing.T) {
	t.Parallel()
	n, link := start(t)
	_, err := link.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("settled before"), Wait: true})
	n.Must(err)
	stream, err := link.CallStream(n.Ctx)
	n.Must(err)
	n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: []*ferryv1.Call{echo("not asked for")}}))
	calls := []*ferryv1.Call{
		echo("executed"), {From: "echo", To: "bank/nobody", Key: "rolled back"}, echo("settled before"),
		{From: "echo", To: "nowhere/echo", Key: "refused"},
	}
	n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: calls, WaitFor: []uint32{0, 1, 2, 3}}))
	n.Must(stream.CloseSend())
	var promised, sent [5]bool
	for res, err := stream.Receive(); !errors.Is(err, io.EOF); res, err = stream.Receive() {
		n.Must(err)
		for _, a := range res.Answers {
			promised[a.Position] = a.Waits
		}
		for _, end := range res.Settled {
			sent[end.Position] = promised[end.Position]
			want, err := link.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: "echo", Key: calls[end.Position-1].Key})
			if n.Must(err); !proto.Equal(end.Call, want.Call) {
				t.Errorf("the stream sent %v, and the ledger has %v", end.Call, want.Call)
			}
		}
	}
	if want := [5]bool{1: true, 2: true}; promised != want || sent != want {
		t.Errorf("records were promised for %v, and then sent for %v, want %v", promised, sent, want)
	}

	stream, err = link.CallStream(n.Ctx)
	n.Must(err)
	n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: calls, WaitFor: []uint32{4}}))
	wantFailure(t, drain(stream.Receive), connect.CodeInvalidArgument, ferryv1.Cause_CAUSE_INVALID,
		ferryv1.Retry_RETRY_NEVER)
}

func TestACallStreamGivesUpItsWaitsWhenItsLedgerIsLost(t *testing.T) {
	t.Parallel()
	n, link := start(t)
	stream, err := link.CallStream(n.Ctx)
	n.Must(err)
	calls := []*ferryv1.Call{{From: "echo", To: "bank/clerk", Key: "has no worker"}}
	n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: calls, WaitFor: []uint32{0}}))
	for {
		res, err := stream.Receive()
		if n.Must(err); len(res.Answers) > 0 {
			n.Process(n.Network.Ledger("port").Nodes[0].Name).Kill()
		}
		if len(res.Settled) > 0 {
			if res.Settled[0].Call != nil {
				t.Errorf("the wait ended with %v", res.Settled[0].Call)
			}
			return
		}
	}
}
