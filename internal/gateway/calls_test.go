package gateway_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/proof"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestKeysR7(t *testing.T) {
	n, port := start(t)
	call := func(c *ferryv1.Call) (*ferryv1.CallResponse, error) {
		return port.Call(n.Ctx, &ferryv1.CallRequest{Call: c, Wait: true})
	}
	first, err := call(echo("a"))
	n.Must(err)
	if first.Index != 1 || first.Duplicate || first.Outcome.Verdict != ferryv1.Verdict_VERDICT_EXECUTED ||
		string(first.Outcome.Result) != "a" {
		t.Fatalf("first: %v", first)
	}
	again, err := call(echo("a"))
	n.Must(err)
	if again.Index != 1 || !again.Duplicate || again.Height != first.Height ||
		!proto.Equal(again.Outcome, first.Outcome) {
		t.Errorf("resend: %v after %v", again, first)
	}

	other := echo("a")
	other.Payload = nil
	_, err = call(other)
	if failure := wantFailure(t, err, connect.CodeAlreadyExists, ferryv1.Cause_CAUSE_CONFLICT,
		ferryv1.Retry_RETRY_NEW_KEY); failure.Key != "a" {
		t.Errorf("conflict names key %q", failure.Key)
	}

	for key, stage := range map[string]ferryv1.Stage{
		"a": ferryv1.Stage_STAGE_SETTLED, "b": ferryv1.Stage_STAGE_WITHDRAWN,
	} {
		res, err := port.Withdraw(n.Ctx, &ferryv1.WithdrawRequest{Service: "echo", Key: key})
		if err != nil || res.Call.Stage != stage {
			t.Errorf("withdraw %s: %v, %v", key, res, err)
		}
	}
	_, err = call(echo("b"))
	wantFailure(t, err, connect.CodeFailedPrecondition, ferryv1.Cause_CAUSE_WITHDRAWN, ferryv1.Retry_RETRY_NEW_KEY)

	next := echo("c")
	next.After = "b"
	_, err = call(next)
	wantFailure(t, err, connect.CodeFailedPrecondition, ferryv1.Cause_CAUSE_OUT_OF_ORDER, ferryv1.Retry_RETRY_SAME_KEY)
	next.After = "a"
	if res, err := call(next); err != nil || res.Index != 2 {
		t.Errorf("after a saved call: %v, %v", res, err)
	}
}

func TestCancelAndReadsR4(t *testing.T) {
	n, port := start(t)
	saved, err := port.Call(n.Ctx,
		&ferryv1.CallRequest{Call: &ferryv1.Call{
			From: "port/desk", To: "bank/desk", Lane: 7, Key: "k", Text: `{"a":1}`,
		}})
	n.Must(err)
	if res, err := port.Query(n.Ctx, &ferryv1.QueryRequest{Service: "desk", Text: "last"}); err != nil ||
		res.Text != `{"a":1}` {
		t.Errorf("query: %v, %v", res, err)
	}
	prove := &ferryv1.ProveRequest{Service: "desk", Key: "k"}
	_, err = port.Prove(n.Ctx, prove)
	wantFailure(t, err, connect.CodeFailedPrecondition, ferryv1.Cause_CAUSE_NOT_SETTLED, ferryv1.Retry_RETRY_SAME_KEY)
	for range 2 {
		if res, err := port.Cancel(n.Ctx, &ferryv1.CancelRequest{Service: "desk", Key: "k"}); err != nil ||
			!res.Call.CancelSent {
			t.Fatalf("cancel: %v, %v", res, err)
		}
	}
	found, err := port.Lookup(n.Ctx, &ferryv1.LookupRequest{Pair: saved.Pair, Index: saved.Index, Wait: true})
	if err != nil || found.Call.Key != "k" || found.Call.Stage != ferryv1.Stage_STAGE_SETTLED ||
		found.Call.Reason != ferryv1.Reason_REASON_CANCELLED {
		t.Errorf("look-up: %v, %v", found, err)
	}
	exported, err := port.Prove(n.Ctx, prove)
	n.Must(err)
	var evidence proof.Proof
	n.Must(json.Unmarshal([]byte(exported.Proof), &evidence))
	trust := proof.Trust{
		Network: n.Network.Name, Ledger: "port", Root: n.Network.Genesis(n.Network.Ledger("port")).Root,
	}
	proven, err := proof.Verify(route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}}),
		trust, &evidence)
	if err != nil || proven.Key != "k" || proven.Reason != contract.Cancelled {
		t.Errorf("proof: %+v, %v", proven, err)
	}
	pairs := &ferryv1.PairsRequest{Pairs: []*ferryv1.Pair{saved.Pair}}
	if res, err := port.Pairs(n.Ctx, pairs); err != nil || res.Pairs[0].Outbound != 1 || res.Pairs[0].Callback != 1 ||
		res.Pairs[0].Rollback != 1 {
		t.Errorf("R1: source's counters: %v, %v", res, err)
	}
	if res, err := n.Link("bank", n.Token("bank")).Pairs(n.Ctx, pairs); err != nil || res.Pairs[0].Source ||
		res.Pairs[0].Inbound != 1 {
		t.Errorf("R1: destination's counters: %v, %v", res, err)
	}

	_, err = port.Cancel(n.Ctx, &ferryv1.CancelRequest{Service: "desk", Key: "none"})
	wantFailure(t, err, connect.CodeNotFound, ferryv1.Cause_CAUSE_NOT_FOUND, ferryv1.Retry_RETRY_NEVER)
	if res, err := port.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: "desk", Key: "none", Wait: true}); err != nil ||
		res.Call.Stage != ferryv1.Stage_STAGE_NOT_FOUND {
		t.Errorf("look-up of no call: %v, %v", res, err)
	}
}

func TestEachBadCallIsRefusedAlone(t *testing.T) {
	n, port := start(t)
	const invalid, notFound = ferryv1.Cause_CAUSE_INVALID, ferryv1.Cause_CAUSE_NOT_FOUND
	cases := []struct {
		spoil func(*ferryv1.Call)
		cause ferryv1.Cause
	}{
		{func(c *ferryv1.Call) { c.Key = "" }, invalid},
		{func(c *ferryv1.Call) { c.Key = strings.Repeat("k", limit.KeyBytes+1) }, invalid},
		{func(c *ferryv1.Call) { c.Key = txn.BrokerKeyPrefix + "1" }, invalid},
		{func(c *ferryv1.Call) { c.From = "" }, invalid},
		{func(c *ferryv1.Call) { c.From = "bank/echo" }, invalid},
		{func(c *ferryv1.Call) { c.To = "echo" }, invalid},
		{func(c *ferryv1.Call) { c.To = "bank/a/b" }, invalid},
		{func(c *ferryv1.Call) { c.Lane = 256 }, invalid},
		{func(c *ferryv1.Call) { c.TimeoutMs = 1<<32 - 1 }, invalid},
		{func(c *ferryv1.Call) { c.Payload = make([]byte, limit.PayloadBytes+1) }, invalid},
		{func(c *ferryv1.Call) { c.Json = structpb.NewBoolValue(true) }, invalid},
		{func(c *ferryv1.Call) { c.From = "nobody" }, notFound},
		{func(c *ferryv1.Call) { c.To = "nowhere/echo" }, notFound},
		{func(c *ferryv1.Call) { c.From, c.Payload = "desk", []byte("decline") }, ferryv1.Cause_CAUSE_CONTRACT},
	}
	calls := echoes("k", 2*len(cases))
	for i, c := range cases {
		c.spoil(calls[2*i])
	}
	res, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: calls})
	n.Must(err)
	for i, c := range cases {
		bad, good := res.Answers[2*i], res.Answers[2*i+1]
		if bad.Fate != ferryv1.Fate_FATE_REFUSED || bad.Failure.Cause != c.cause ||
			bad.Failure.Retry != ferryv1.Retry_RETRY_NEVER {
			t.Errorf("case %d: %v", i, bad)
		}
		if good.Fate != ferryv1.Fate_FATE_SAVED || good.Index != uint64(i+1) || good.Height == 0 {
			t.Errorf("the call after case %d: %v", i, good)
		}
	}

	_, err = port.Call(n.Ctx, &ferryv1.CallRequest{Call: &ferryv1.Call{Payload: make([]byte, 9<<20)}})
	wantFailure(t, err, connect.CodeResourceExhausted, invalid, ferryv1.Retry_RETRY_NEVER)
	_, err = port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: make([]*ferryv1.Call, 1<<20)})
	wantFailure(t, err, connect.CodeInvalidArgument, invalid, ferryv1.Retry_RETRY_NEVER)
	_, err = port.Call(n.Ctx, &ferryv1.CallRequest{})
	wantFailure(t, err, connect.CodeInvalidArgument, invalid, ferryv1.Retry_RETRY_NEVER)
	_, err = port.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: "echo"})
	wantFailure(t, err, connect.CodeInvalidArgument, invalid, ferryv1.Retry_RETRY_NEVER)
}

func TestStreamAnswersEveryCallBeforeItEnds(t *testing.T) {
	n, port := start(t)
	stream, err := port.CallStream(n.Ctx)
	n.Must(err)
	calls := echoes("k", 3000)
	calls[5].Key = ""
	n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: calls[:10]}))
	n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: calls[10:]}))
	n.Must(stream.CloseSend())
	fates := map[uint64]ferryv1.Fate{}
	for {
		res, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			break
		}
		n.Must(err)
		for _, a := range res.Answers {
			if _, twice := fates[a.Position]; twice || (a.Fate == ferryv1.Fate_FATE_SAVED) == (a.Position == 5) {
				t.Fatalf("answer %v", a)
			}
			fates[a.Position] = a.Fate
		}
	}
	if len(fates) != len(calls) {
		t.Errorf("%d answers for %d calls", len(fates), len(calls))
	}
}

// A call may wait days for its outcome, and by then it counts against none of the gateway's limits.
func TestWaitingForAnOutcomeKeepsNoPayload(t *testing.T) {
	n, port := start(t)
	const count, gateway = 200, "port.gateway0"
	ctx, cancel := context.WithCancel(n.Ctx)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer cancel()
	text := strings.Repeat("x", limit.PayloadBytes)
	for i := range count {
		call := &ferryv1.Call{From: "echo", To: "bank/desk", Key: strconv.Itoa(i), Text: text}
		waiting.Go(func() {
			// A ledger that is short of CPU refuses part of such a burst.
			for refused := true; refused; {
				_, err := port.Call(ctx, &ferryv1.CallRequest{Call: call, Wait: true})
				refused = connect.CodeOf(err) == connect.CodeResourceExhausted
			}
		})
	}
	n.Until("the calls are saved", func() bool {
		return n.Metric(gateway, `ferry_gateway_operations_total{answer="done"}`) == count
	})
	for range 2 { // pooled buffers last one collection
		n.Telemetry(gateway, "/debug/pprof/heap?gc=1")
	}
	heap, open := n.Metric(gateway, "go_memstats_heap_alloc_bytes"), n.Metric(gateway, "ferry_gateway_open_requests")
	if heap > count*limit.PayloadBytes/2 || open != count {
		t.Errorf("%.0f waiting requests keep %.0f MiB", open, heap/(1<<20))
	}
}
