package gateway_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/proof"
)

// forwarder's handlers each call bank/echo with their own name, which comes back as the result.
var forwarder = contract.Contract{
	Send:    func(ctx contract.Context, _ contract.Call) error { return forward(ctx, "send") },
	Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) { return nil, forward(ctx, "execute") },
	Callback: func(ctx contract.Context, outcome contract.Outcome) error {
		if outcome.Key != "app" {
			return nil
		}
		return forward(ctx, "callback")
	},
}

func forward(ctx contract.Context, handler string) error {
	_, err := ctx.Send(contract.Request{
		To: contract.Address{Ledger: "bank", Service: "echo"}, Payload: []byte(handler),
	})
	return err
}

func trustOf(n *testnet.Net, ledger string) proof.Trust {
	network := n.Network
	return proof.Trust{Network: network.Name, Ledger: ledger, Root: network.Genesis(network.Ledger(ledger)).Root}
}

func exported(n *testnet.Net, response *ferryv1.ProveResponse, err error) (file *proof.Proof) {
	n.Must(err)
	n.Must(json.Unmarshal([]byte(response.Proof), &file))
	return file
}

func TestAHandlersCallNamesItsParentAndItsProofOnlyIfAsked(t *testing.T) {
	n, port := start(t, func(plan *netfile.LedgerPlan) {
		plan.Services = append(plan.Services,
			netfile.Service{Name: "hub", Contract: "forwarder", Callers: []string{"*"}})
	})
	_, err := port.Call(n.Ctx,
		&ferryv1.CallRequest{Call: &ferryv1.Call{From: "hub", To: "bank/echo", Lane: 3, Key: "app"}})
	n.Must(err)
	_, err = n.Link("bank", n.Token("bank")).Call(n.Ctx,
		&ferryv1.CallRequest{Call: &ferryv1.Call{From: "echo", To: "port/hub", Key: "in"}})
	n.Must(err)
	made := &ferryv1.Parent{Pair: &ferryv1.Pair{From: "port/hub", To: "bank/echo", Lane: 3}, Index: 1}
	taken := &ferryv1.Parent{Pair: &ferryv1.Pair{From: "bank/echo", To: "port/hub"}, Index: 1}
	unseen := map[string]*ferryv1.Parent{"": nil, "send": made, "callback": made, "execute": taken}

	stream, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Services: []string{"hub"}})
	n.Must(err)
	parents := map[string]*ferryv1.Parent{}
	for len(unseen) > 0 {
		response, err := stream.Receive()
		n.Must(err)
		for _, outcome := range response.Outcomes {
			want := unseen[string(outcome.Result)]
			delete(unseen, string(outcome.Result))
			parents[outcome.Key] = want
			found, err := port.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: "hub", Key: outcome.Key})
			if !proto.Equal(outcome.Parent, want) || !proto.Equal(found.GetCall().GetParent(), want) {
				t.Errorf("the stream has %v and the look-up %v (%v), for the parent %v", outcome, found, err, want)
			}
			checkParentProofs(t, n, outcome.Key, want, response.TimeUnixMs)
		}
	}
	page, err := port.ListCalls(n.Ctx, &ferryv1.ListCallsRequest{Service: "hub"})
	listed := map[string]*ferryv1.Parent{}
	for _, call := range page.GetCalls() {
		listed[call.Key] = call.Parent
	}
	if !maps.EqualFunc(listed, parents, func(a, b *ferryv1.Parent) bool { return proto.Equal(a, b) }) {
		t.Errorf("the listing has %v (%v), not %v", listed, err, parents)
	}
}

func checkParentProofs(t *testing.T, n *testnet.Net, key string, want *ferryv1.Parent, timeMs int64) {
	t.Helper()
	port := n.Link("port", n.Token("port"))
	for _, disclose := range []bool{false, true} {
		response, err := port.Prove(n.Ctx, &ferryv1.ProveRequest{Service: "hub", Key: key, WithParent: disclose})
		file := exported(n, response, err)
		proven, err := proof.Verify(attest.NewVerifiers(), trustOf(n, "port"), file)
		n.Must(err)
		if proven.Time.UnixMilli() != timeMs || disclose && !proto.Equal(proven.Parent, want) {
			t.Errorf("%s is proven at %v with the parent %v", key, proven.Time, proven.Parent)
		}
		if !disclose && (file.Parent != nil || bytes.Count(file.Record, []byte("bank")) != 1) {
			t.Errorf("the proof of %s gives its parent away: %q", key, file.Record)
		}
		for at := range file.Parent {
			file.Parent[at] ^= 1
			if _, err := proof.Verify(attest.NewVerifiers(), trustOf(n, "port"), file); err == nil {
				t.Errorf("the proof holds with byte %d of its parent changed", at)
			}
			file.Parent[at] ^= 1
		}
	}
}

func TestTheDestinationProvesItsOwnVerdict(t *testing.T) {
	n, port := start(t)
	_, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: echoes("k", 3)})
	n.Must(err)
	bank := n.Link("bank", n.Token("bank"))
	var page *ferryv1.ListCallsResponse
	n.Until("the calls are decided", func() bool {
		page, _ = bank.ListCalls(n.Ctx, &ferryv1.ListCallsRequest{Service: "echo", Incoming: true})
		return len(page.GetCalls()) == 3
	})
	call := page.Calls[1]
	request := &ferryv1.ProveRequest{Pair: call.Pair, Index: call.Index, Height: call.Height}
	response, err := bank.Prove(n.Ctx, request)
	file := exported(n, response, err)
	proven, err := proof.VerifyVerdict(attest.NewVerifiers(), trustOf(n, "bank"), file)
	n.Must(err)
	if proven.Peer != "port" || proven.Index != 2 || proven.Reason != contract.Executed ||
		proven.Time.UnixMilli() != call.TimeUnixMs {
		t.Errorf("%v is proven as %+v", call, proven)
	}
	for part, data := range [][]byte{file.Verdicts, file.Salt, file.Record, file.Path} {
		for at := range data {
			data[at] ^= 1
			if _, err := proof.VerifyVerdict(attest.NewVerifiers(), trustOf(n, "bank"), file); err == nil {
				t.Errorf("the proof holds with byte %d of part %d changed", at, part)
			}
			data[at] ^= 1
		}
	}

	_, err = port.Prove(n.Ctx, request)
	wantFailure(t, err, connect.CodeInvalidArgument, ferryv1.Cause_CAUSE_INVALID, ferryv1.Retry_RETRY_NEVER)
	setToken(n, "desk-token", "desk")
	_, err = n.Link("port", "desk-token").Prove(n.Ctx,
		&ferryv1.ProveRequest{Pair: &ferryv1.Pair{From: "bank/echo", To: "echo"}, Index: 1, Height: 1})
	wantFailure(t, err, connect.CodePermissionDenied, ferryv1.Cause_CAUSE_NOT_PERMITTED, ferryv1.Retry_RETRY_NEVER)
	request.Index = 4
	_, err = bank.Prove(n.Ctx, request)
	wantFailure(t, err, connect.CodeNotFound, ferryv1.Cause_CAUSE_NOT_FOUND, ferryv1.Retry_RETRY_NEVER)
}
