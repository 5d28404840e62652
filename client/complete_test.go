package client_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	// meanwhile, if set, runs before the loss is known.
	meanwhile func()
}

func (l *losing) Complete(ctx context.Context, req *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error) {
	if l.lost {
		return l.Link.Complete(ctx, req)
	}
	sent := cmp.Or(l.rival, req)
	sent.Pair, sent.Index = req.Pair, req.Index
	_, err := l.Link.Complete(ctx, sent)
	if l.lost = err == nil; l.lost && l.meanwhile != nil {
		l.meanwhile()
	}
	return nil, cmp.Or(err, io.ErrUnexpectedEOF)
}

func TestACompletionIsVoidOnlyIfNoneOfItsAttemptsTookEffectL3(t *testing.T) {
	t.Parallel()
	clerk := [2]string{"clerk", "worker"}
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("bank", clerk), testnet.Ledger("customs", clerk))
	port, bank, gateway := n.Client("port"), n.Client("bank"), n.Gateways("bank")[0]
	for _, ledger := range []string{"bank", "customs"} {
		serveWith(t, n, n.Client(ledger), client.Worker{Vote: deferEach})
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

// The leg's verdict is the same whether or not it was prepared first.
func TestAnUnansweredConsentToADealThatIsThenRolledBackIsUnknownL3(t *testing.T) {
	t.Parallel()
	clerk := [2]string{"clerk", "worker"}
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("bank", clerk), testnet.Ledger("customs", clerk))
	bank, customs, gateway := n.Client("bank"), n.Client("customs"), n.Gateways("bank")[0]
	for _, c := range []*client.Client{bank, customs} {
		serveWith(t, n, c, client.Worker{Vote: deferEach})
	}
	_, err := n.Client("port").Send(n.Ctx,
		client.Call{From: "echo", Legs: []client.Leg{{To: "bank/clerk"}, {To: "customs/clerk"}}})
	n.Must(err)
	pendingAt := func(c *client.Client) *ferryv1.CompleteRequest {
		for call, err := range c.ListPending(n.Ctx, "clerk") {
			n.Must(err)
			return &ferryv1.CompleteRequest{Pair: call.Pair, Index: call.Index, Refuse: c == customs}
		}
		return nil
	}
	n.Until("the legs are deferred", func() bool { return pendingAt(bank) != nil && pendingAt(customs) != nil })

	link, err := failover.Dial(gateway.Address, gateway.Key, n.Token("bank"))
	n.Must(err)
	defer link.Close()
	lossy := failover.Link{Conn: link.Conn, GatewayServiceClient: &losing{Link: link, meanwhile: func() {
		_, err := customs.Complete(n.Ctx, pendingAt(customs))
		n.Must(err)
		n.Until("the deal is rolled back", func() bool { return pendingAt(bank) == nil })
	}}}
	res, err := client.Through(n.Ctx, lossy).Complete(n.Ctx, pendingAt(bank))
	if !errors.Is(err, client.ErrUnknown) || !strings.Contains(err.Error(), "rolled back") {
		t.Errorf("the consent is answered with %v: %v", res, err)
	}
}

func deferEach(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
	return slices.Repeat([]client.Vote{{Defer: true}}, len(run.Offers)), nil
}

// failing is a link that loses the answer to each call's first completion. It counts listings, and answers none until
// every completion has been repeated.
type failing struct {
	failover.Link
	lost     sync.Map
	repeats  sync.WaitGroup
	listings atomic.Int64
}

func (l *failing) Complete(ctx context.Context, req *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error) {
	res, err := l.Link.Complete(ctx, req)
	if err != nil {
		return nil, err
	} else if _, repeated := l.lost.LoadOrStore(req.Index, true); !repeated {
		return nil, io.ErrUnexpectedEOF
	}
	l.repeats.Done()
	return res, nil
}

func (l *failing) ListPending(
	ctx context.Context, req *ferryv1.ListPendingRequest,
) (*ferryv1.ListPendingResponse, error) {
	l.repeats.Wait()
	l.listings.Add(1)
	return l.Link.ListPending(ctx, req)
}

func TestCompletionsThatLoseTheirAnswersTogetherDoNotEachListAllPendingCallsL3(t *testing.T) {
	t.Parallel()
	const calls = 40
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("bank", [2]string{"clerk", "worker"}))
	var deferred atomic.Int64
	serve(t, n, client.Worker{
		Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			return slices.Repeat([]client.Vote{{Defer: true}}, len(run.Offers)), nil
		},
		Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
			deferred.Add(int64(len(decisions)))
			return nil
		},
	})
	sender, gateway := n.Client("port").NewSender(), n.Gateways("bank")[0]
	for range calls {
		_, err := sender.Send(n.Ctx, client.Call{From: "echo", To: "bank/clerk", Long: true})
		n.Must(err)
	}
	n.Until("the calls are deferred", func() bool { return deferred.Load() == calls })
	link, err := failover.Dial(gateway.Address, gateway.Key, n.Token("bank"))
	n.Must(err)
	defer link.Close()

	// The second time, the calls have ended before the first attempt.
	for round, most := range []int64{0, calls / 4} {
		lossy := &failing{Link: link}
		lossy.repeats.Add(calls)
		c := client.Through(n.Ctx, failover.Link{GatewayServiceClient: lossy, Conn: link.Conn})
		var completing sync.WaitGroup
		for i := range uint64(calls) {
			completing.Go(func() {
				pair := &ferryv1.Pair{From: "port/echo", To: "bank/clerk"}
				res, err := c.Complete(n.Ctx, &ferryv1.CompleteRequest{Pair: pair, Index: i + 1})
				if err != nil || res.Void != (round == 1) {
					t.Errorf("in round %d, call %d is answered with %v: %v", round, i+1, res, err)
				}
			})
		}
		if completing.Wait(); lossy.listings.Load() > most {
			t.Errorf("round %d took %d listings", round, lossy.listings.Load())
		}
	}
}
