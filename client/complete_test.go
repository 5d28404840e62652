package client_test

import (
	"cmp"
	"context"
	"io"
	"slices"
	"testing"

	"google.golang.org/protobuf/types/known/structpb"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/failover"
)

// losing is a link that loses the answer to its first completion. If rival is set, the ledger gets that one instead.
type losing struct {
	failover.Link
	rival *ferryv1.CompleteRequest
	lost  bool
}

func (l *losing) Complete(ctx context.Context, req *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error) {
	if l.lost {
		return l.Link.Complete(ctx, req)
	}
	sent := cmp.Or(l.rival, req)
	sent.Pair, sent.Index = req.Pair, req.Index
	_, err := l.Link.Complete(ctx, sent)
	l.lost = err == nil
	return nil, cmp.Or(err, io.ErrUnexpectedEOF)
}

func TestACompletionIsVoidOnlyIfNoneOfItsAttemptsTookEffectL3(t *testing.T) {
	t.Parallel()
	clerk := [2]string{"clerk", "worker"}
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("bank", clerk), testnet.Ledger("customs", clerk))
	port, bank, gateway := n.Client("port"), n.Client("bank"), n.Gateways("bank")[0]
	for _, ledger := range []string{"bank", "customs"} {
		serveWith(t, n, n.Client(ledger), client.Worker{
			Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
				return slices.Repeat([]client.Vote{{Defer: true}}, len(run.Offers)), nil
			},
		})
	}
	link, err := failover.Dial(gateway.Address, gateway.Key, n.Token("bank"))
	n.Must(err)
	defer link.Close()

	type request = ferryv1.CompleteRequest
	long := client.Call{From: "echo", To: "bank/clerk", Long: true}
	deal := client.Call{From: "echo", Legs: []client.Leg{{To: "bank/clerk"}, {To: "customs/clerk"}}}
	for name, test := range map[string]struct {
		call       client.Call
		own, rival *request
	}{
		"a result":                 {long, &request{Text: "yes"}, nil},
		"a result in JSON":         {long, &request{Json: structpb.NewBoolValue(true)}, nil},
		"a refusal":                {long, &request{Refuse: true, Result: []byte("no")}, nil},
		"a leg's consent":          {deal, &request{}, nil},
		"a leg's refusal":          {deal, &request{Refuse: true}, nil},
		"a result after another":   {long, &request{Text: "yes"}, &request{Text: "other"}},
		"a result after a refusal": {long, &request{}, &request{Refuse: true}},
		"a refusal after consent":  {deal, &request{Refuse: true}, &request{}},
	} {
		saved, err := port.Send(n.Ctx, test.call)
		n.Must(err)
		n.Until("the call is deferred", func() bool {
			for call, err := range bank.ListPending(n.Ctx, "clerk") {
				if n.Must(err); call.Index == saved.Index {
					test.own.Pair, test.own.Index = call.Pair, call.Index
				}
			}
			return test.own.Pair != nil
		})
		lossy := failover.Link{GatewayServiceClient: &losing{Link: link, rival: test.rival}, Conn: link.Conn}
		res, err := client.Through(n.Ctx, lossy).Complete(n.Ctx, test.own)
		if err != nil || res.Void != (test.rival != nil) {
			t.Errorf("%s is answered with %v: %v", name, res, err)
		}
	}
}
