package gateway_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/proof"
)

// scribe logs a JSON list if a call names its size. It defers a long call, and refuses it when the next comes.
var scribe = contract.Contract{
	Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
		if size := logSizes[string(call.Payload)]; size > 0 {
			ctx.Log([]byte("[" + strings.Repeat(`"0123456789abc",`, size/16) + "0]"))
			return nil, nil
		}
		if call.Long {
			return nil, ctx.Defer()
		}
		return nil, ctx.Complete(contract.Completion{Pair: call.Pair, Index: call.Index - 1, Refuse: true})
	},
	Abandon: func(contract.Context, contract.Outcome) error { return nil },
}

var logSizes = map[string]int{"small": 100 << 10, "large": 4050 << 10}

func withScribe(plan *netfile.LedgerPlan) {
	plan.Services = append(plan.Services, netfile.Service{Name: "scribe", Contract: "scribe", Callers: []string{"*"}})
}

// inOneBlock makes two calls to bank's scribe, until a block has ended both. It returns the first as bank lists it.
func inOneBlock(t *testing.T, first, second *ferryv1.Call) (*testnet.Net, *client.Link, *ferryv1.EndedCall) {
	t.Parallel()
	n, port := start(t, withScribe)
	bank := n.Link("bank", n.Token("bank"))
	for round := 1; ; round++ {
		for i, call := range []*ferryv1.Call{first, second} {
			call.From, call.To, call.Key = "echo", "bank/scribe", fmt.Sprint(round, i)
		}
		n.Until("the first call is taken", func() bool {
			second.After = first.Key
			res, err := port.CallBatch(n.Ctx, &ferryv1.CallBatchRequest{Calls: []*ferryv1.Call{first, second}})
			return err == nil && res.Answers[1].Fate == ferryv1.Fate_FATE_SAVED
		})
		var ended []*ferryv1.EndedCall
		req := &ferryv1.ListCallsRequest{Service: "scribe", Incoming: true}
		n.Until("both have ended", func() bool {
			ended = listAll(n, bank, req)
			return len(ended) == 2*round
		})
		slices.SortFunc(ended, func(a, b *ferryv1.EndedCall) int { return cmp.Compare(b.Index, a.Index) })
		req.Verdict = ferryv1.Verdict_VERDICT_PENDING
		began := append(ended[1:2:2], listAll(n, bank, req)...)
		if began[len(began)-1].Height == ended[0].Height {
			return n, bank, ended[1]
		}
	}
}

func TestACallThatOneBlockDefersAndEndsIsProvedAsEnded(t *testing.T) {
	n, bank, call := inOneBlock(t, &ferryv1.Call{Long: true}, &ferryv1.Call{})
	res, err := bank.Prove(n.Ctx, &ferryv1.ProveRequest{Pair: call.Pair, Index: call.Index, Height: call.Height})
	proven, err := proof.VerifyVerdict(attest.NewVerifiers(), trustOf(n, "bank"), exported(n, res, err))
	if n.Must(err); proven.Reason != contract.Refused {
		t.Errorf("%v is proved as %v", call, proven.Reason)
	}
}

func TestNoResponseOfLogsIsTooLargeForAStockClient(t *testing.T) {
	n, bank, call := inOneBlock(t, &ferryv1.Call{Text: "small"}, &ferryv1.Call{Text: "large"})
	for _, encoding := range []ferryv1.Encoding{ferryv1.Encoding_ENCODING_TEXT, ferryv1.Encoding_ENCODING_JSON} {
		cursor := &ferryv1.Cursor{Height: call.Height}
		for position := range uint32(2) {
			logs, err := bank.Logs(n.Ctx, &ferryv1.LogsRequest{Service: "scribe", Encoding: encoding, Cursor: cursor})
			n.Must(err)
			var res *ferryv1.LogsResponse
			for len(res.GetLogs()) == 0 {
				res, err = logs.Receive()
				n.Must(err)
			}
			if logs.Close(); proto.Size(res) > 4<<20 || res.Logs[0].Position != position {
				t.Fatalf("in %v, %d bytes come from log %d on", encoding, proto.Size(res), res.Logs[0].Position)
			}
			cursor = res.Cursor
		}
	}
}
