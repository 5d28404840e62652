package gateway_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestTokenReachesOnlyItsServices(t *testing.T) {
	n, port := start(t)
	for _, token := range []string{"wrong", n.Token("bank")} {
		_, err := n.Link("port", token).Call(n.Ctx, &ferryv1.CallRequest{Call: echo("a")})
		wantFailure(t, err, connect.CodeUnauthenticated, ferryv1.Cause_CAUSE_BAD_TOKEN, ferryv1.Retry_RETRY_NEVER)
	}
	setToken(n, "desk-only", "desk")
	desk := n.Link("port", "desk-only")
	theirs, err := port.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("a"), Wait: true})
	n.Must(err)

	second := func(_ any, err error) error { return err }
	outcomes, err := desk.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Services: []string{"desk", "echo"}})
	n.Must(err)
	offers, err := desk.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk"})
	n.Must(err)
	verdicts, err := desk.Verdicts(n.Ctx, &ferryv1.VerdictsRequest{Service: "clerk"})
	n.Must(err)
	incoming := &ferryv1.Pair{From: "bank/desk", To: "port/clerk"}
	for name, err := range map[string]error{
		"call": second(desk.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("b")})),
		"key":  second(desk.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: "echo", Key: "a"})),
		"index": second(desk.Lookup(n.Ctx,
			&ferryv1.LookupRequest{Service: "desk", Pair: theirs.Pair, Index: 1})),
		"withdraw":    second(desk.Withdraw(n.Ctx, &ferryv1.WithdrawRequest{Service: "echo", Key: "b"})),
		"cancel":      second(desk.Cancel(n.Ctx, &ferryv1.CancelRequest{Service: "echo", Key: "a"})),
		"prove":       second(desk.Prove(n.Ctx, &ferryv1.ProveRequest{Service: "echo", Key: "a"})),
		"query":       second(desk.Query(n.Ctx, &ferryv1.QueryRequest{Service: "echo"})),
		"listing":     second(desk.ListOpenPairs(n.Ctx, &ferryv1.ListOpenPairsRequest{Service: "echo"})),
		"withdrawals": second(desk.ListWithdrawals(n.Ctx, &ferryv1.ListWithdrawalsRequest{Service: "echo"})),
		"outgoing pair": second(desk.Pairs(n.Ctx,
			&ferryv1.PairsRequest{Pairs: []*ferryv1.Pair{{From: "echo", To: "bank/desk"}}})),
		"incoming pair": second(desk.Pairs(n.Ctx, &ferryv1.PairsRequest{Pairs: []*ferryv1.Pair{incoming}})),
		"vote":          second(desk.Vote(n.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{{Pair: incoming}}})),
		"outcomes":      drain(outcomes.Receive),
		"offers":        drain(offers.Receive),
		"verdicts":      drain(verdicts.Receive),
	} {
		t.Run(name, func(t *testing.T) {
			wantFailure(t, err, connect.CodePermissionDenied, ferryv1.Cause_CAUSE_NOT_PERMITTED,
				ferryv1.Retry_RETRY_NEVER)
		})
	}

	// With one service, the token need not name it, and its stream skips the other's earlier outcome.
	_, err = desk.Call(n.Ctx, &ferryv1.CallRequest{Call: &ferryv1.Call{To: "bank/echo", Key: "mine"}})
	n.Must(err)
	outcomes, err = desk.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{})
	n.Must(err)
	if got := take(n, outcomes, 1)[0]; got.Key != "mine" || got.Pair.From != "port/desk" {
		t.Errorf("first outcome: %v", got.Outcome)
	}
	if info, err := desk.Info(n.Ctx, &ferryv1.InfoRequest{}); err != nil ||
		!slices.Equal(info.Services, []string{"desk"}) {
		t.Errorf("info: %v, %v", info, err)
	}
}

func TestOpenStreamsFollowTheToken(t *testing.T) {
	n, port := start(t)
	setToken(n, "app2", "echo", "desk")
	link := n.Link("port", "app2")
	open := func() (outcomesEnd, callsEnd func() error) {
		outcomes, err := link.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
		n.Must(err)
		calls, err := link.CallStream(n.Ctx)
		n.Must(err)
		_, err = outcomes.Receive()
		n.Must(err)
		_, err = calls.Receive()
		n.Must(err)
		return func() error { return drain(outcomes.Receive) }, func() error { return drain(calls.Receive) }
	}
	bystander, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{})
	n.Must(err)

	outcomesEnd, callsEnd := open()
	setToken(n, "app2", "desk")
	for _, end := range []func() error{outcomesEnd, callsEnd} {
		wantFailure(t, end(), connect.CodeUnavailable, ferryv1.Cause_CAUSE_UNAVAILABLE, ferryv1.Retry_RETRY_SAME_KEY)
	}

	outcomesEnd, callsEnd = open()
	n.Admin("port", registry.Change{RemoveToken: "app2"})
	for _, end := range []func() error{outcomesEnd, callsEnd} {
		wantFailure(t, end(), connect.CodeUnauthenticated, ferryv1.Cause_CAUSE_BAD_TOKEN, ferryv1.Retry_RETRY_NEVER)
	}

	_, err = port.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("a")})
	n.Must(err)
	if got := take(n, bystander, 1)[0]; got.Key != "a" {
		t.Errorf("another token's stream gave %v", got.Outcome)
	}
}
