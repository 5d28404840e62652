package gateway_test

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestVerdictsGiveNoPayloadOfACallThatWasRolledBack(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	n.Admin("bank", registry.Change{SetService: &registry.Service{
		Name: "clerk", Contract: registry.Worker, Callers: []string{"port/echo"}, StallLimitMs: 1,
	}})
	want := map[string]ferryv1.Reason{
		"port/echo": ferryv1.Reason_REASON_STALLED, "port/desk": ferryv1.Reason_REASON_NOT_ALLOWED,
	}
	for from := range want {
		_, err := port.Call(n.Ctx, &ferryv1.CallRequest{
			Call: &ferryv1.Call{From: from, To: "bank/clerk", Key: "k", Text: `{"pay":1}`}, Wait: true,
		})
		n.Must(err)
	}
	bank := n.Link("bank", n.Token("bank"))
	for encoding := range ferryv1.Encoding_name {
		verdicts, err := bank.Verdicts(n.Ctx,
			&ferryv1.VerdictsRequest{Service: "clerk", Encoding: ferryv1.Encoding(encoding)})
		n.Must(err)
		for seen := 0; seen < len(want); {
			res, err := verdicts.Receive()
			n.Must(err)
			for _, d := range res.Decisions {
				if seen++; d.Reason != want[d.Pair.From] || len(d.Payload) > 0 || d.Text != "" || d.Json != nil {
					t.Errorf("the worker was given %v", d)
				}
			}
		}
	}
}
