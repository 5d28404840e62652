package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// listAll reads every page.
func listAll(n *testnet.Net, link *client.Link, req *ferryv1.ListCallsRequest) (calls []*ferryv1.EndedCall) {
	for req = proto.CloneOf(req); ; {
		page, err := link.ListCalls(n.Ctx, req)
		n.Must(err)
		if calls, req.Cursor = append(calls, page.Calls...), page.Next; page.Next == nil {
			return calls
		}
	}
}

func TestListCallsAtEitherEnd(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	bank := n.Link("bank", n.Token("bank"))
	// Each round ends in later blocks than the one before. Nobody serves bank/none.
	for _, round := range [][]*ferryv1.Call{
		echoes("a", 3), {{From: "echo", To: "bank/none", Key: "b"}}, echoes("c", 2),
	} {
		_, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: round})
		n.Must(err)
		_, err = port.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: "echo", Key: round[len(round)-1].Key, Wait: true})
		n.Must(err)
	}
	var all []*ferryv1.EndedCall
	n.Until("both gateways have seen every call end", func() bool {
		all = listAll(n, port, &ferryv1.ListCallsRequest{Service: "echo"})
		return len(all) == 6 && len(listAll(n, bank, &ferryv1.ListCallsRequest{Service: "echo", Incoming: true})) == 5
	})
	refusedMs := all[3].TimeUnixMs
	if all[3].Reason != ferryv1.Reason_REASON_UNKNOWN_SERVICE || all[3].Pair.To != "bank/none" ||
		all[3].Height <= all[2].Height {
		t.Errorf("the refused call is %v", all[3])
	}
	for want, req := range map[string]*ferryv1.ListCallsRequest{
		"[a0 a1 a2 b c0 c1]": {Peer: "bank"},
		"[a0 a1 a2 c0 c1]":   {Verdict: ferryv1.Verdict_VERDICT_EXECUTED},
		"[b]":                {Verdict: ferryv1.Verdict_VERDICT_ROLLED_BACK},
		"[c0 c1]":            {Peer: "bank/echo", SinceUnixMs: refusedMs},
		"[b c0 c1]":          {SinceUnixMs: refusedMs},
		"[a0 a1 a2]":         {UntilUnixMs: refusedMs},
		"[]":                 {Peer: "customs"},
	} {
		for _, limit := range []uint32{0, 1, 2} {
			req.Service, req.Limit = "echo", limit
			keys := []string{}
			for _, call := range listAll(n, port, req) {
				keys = append(keys, call.Key)
			}
			if fmt.Sprint(keys) != want {
				t.Errorf("%v listed %v, want %s", req, keys, want)
			}
		}
	}
	var incoming []string
	for _, service := range []string{"none", "echo"} {
		for _, call := range listAll(n, bank,
			&ferryv1.ListCallsRequest{Service: service, Incoming: true, Peer: "port/echo", Limit: 2}) {
			incoming = append(incoming, fmt.Sprint(call.Pair.From, " ", call.Pair.To, " ", call.Index))
		}
	}
	if len(incoming) != 6 || !slices.Equal(incoming[:2], []string{"port/echo bank/none 1", "port/echo bank/echo 1"}) {
		t.Errorf("the destination listed %q", incoming)
	}

	for _, req := range []*ferryv1.ListCallsRequest{
		{Peer: "port"}, {Peer: "bank/"}, {Verdict: 9}, {Limit: 10_001}, {SinceUnixMs: -1},
		{SinceUnixMs: 2, UntilUnixMs: 1},
		{Cursor: &ferryv1.Cursor{Height: 2, Mark: "elsewhere"}},
	} {
		req.Service = "echo"
		_, err := port.ListCalls(n.Ctx, req)
		wantFailure(t, err, connect.CodeInvalidArgument, ferryv1.Cause_CAUSE_INVALID, ferryv1.Retry_RETRY_NEVER)
	}
	setToken(n, "narrow", "desk")
	_, err := n.Link("port", "narrow").ListCalls(n.Ctx, &ferryv1.ListCallsRequest{Service: "echo"})
	wantFailure(t, err, connect.CodePermissionDenied, ferryv1.Cause_CAUSE_NOT_PERMITTED, ferryv1.Retry_RETRY_NEVER)
}
