package gateway_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/limit"
)

// Sent again whole, such a request would get the same first votes in and the same last ones refused, for ever.
func TestVoteRequestLargerThanItsShareCompletesR8(t *testing.T) {
	n, port := start(t, func(l *netfile.LedgerPlan) { l.BlockSteps = 40 })
	ballot := &ferryv1.Ballot{Pair: &ferryv1.Pair{From: "bank/echo", To: "port/clerk"}}
	for index := range uint64(2000) {
		ballot.Votes = append(ballot.Votes, &ferryv1.Vote{Index: index + 1})
	}
	res, err := port.Vote(n.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{ballot}})
	if err != nil || int(res.Void) != len(ballot.Votes) {
		t.Errorf("got %v, %v; want every vote answered", res, err)
	}
}

// Look-ups share requests to the ledger, so a few huge names would push one past its limit and fail the others in it.
func TestImpossibleServiceIsNotLookedUp(t *testing.T) {
	n, port := start(t)
	_, err := port.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: strings.Repeat("a", 7<<20), Key: "k"})
	wantFailure(t, err, connect.CodeInvalidArgument, ferryv1.Cause_CAUSE_INVALID, ferryv1.Retry_RETRY_NEVER)
}

// Each holds one of the calls that the gateway's link to its ledger can carry, and submissions need those too.
func TestOneTokensStalledHistoryReadersAreBounded(t *testing.T) {
	n, port := start(t)
	const count, readers = 32, 32
	live, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{})
	n.Must(err)
	calls, payload := echoes("k", count), make([]byte, limit.PayloadBytes)
	for _, call := range calls {
		call.Payload = payload
		_, err := port.Call(n.Ctx, &ferryv1.CallRequest{Call: call})
		n.Must(err)
	}
	take(n, live, count)
	n.Revive("port.gateway0")
	setToken(n, "other", "echo")

	// firstOutcome leaves its stream unread from then on.
	firstOutcome := func(token string) error {
		stream, err := n.Link("port", token).Outcomes(n.Ctx, &ferryv1.OutcomesRequest{})
		for res := new(ferryv1.OutcomesResponse); err == nil && len(res.Outcomes) == 0; {
			res, err = stream.Receive()
		}
		return err
	}
	for range readers {
		n.Must(firstOutcome(n.Token("port")))
	}
	wantFailure(t, firstOutcome(n.Token("port")), connect.CodeResourceExhausted, ferryv1.Cause_CAUSE_GATEWAY_FULL,
		ferryv1.Retry_RETRY_SAME_KEY)
	n.Must(firstOutcome("other"))
}

func TestAQuietServicePassesAFloodThatWaitsR9(t *testing.T) {
	t.Parallel()
	const steps = 400
	n, port := start(t, func(l *netfile.LedgerPlan) { l.BlockSteps, l.BlockMS = steps, 200 })
	control := n.Control("port")
	_, err := control.Halt(n.Ctx, &simv1.HaltRequest{Halted: true})
	n.Must(err)
	calls := append(echoes("k", 6*steps), &ferryv1.Call{From: "desk", To: "bank/echo", Key: "quiet"})
	stream, err := port.CallStream(n.Ctx)
	n.Must(err)
	n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: calls}))
	n.Until("the gateway holds every call", func() bool {
		return int(n.Metric("port.gateway0", "ferry_gateway_held_calls")) == len(calls)
	})
	_, err = control.Halt(n.Ctx, &simv1.HaltRequest{})
	n.Must(err)

	passed := 0
	for flood := uint64(0); flood < 6*steps; {
		res, err := stream.Receive()
		n.Must(err)
		for _, a := range res.Answers {
			if a.Position == 6*steps {
				passed = 6*steps - int(flood)
			} else if flood++; a.Index != flood || a.Position+1 != flood {
				t.Fatalf("the flood's answer %d is %v", flood, a)
			}
		}
	}
	if passed < 4*steps {
		t.Errorf("the quiet call passed %d of the flood's %d, in blocks of %d", passed, 6*steps, steps)
	}
}
