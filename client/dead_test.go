package client_test

import (
	"context"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestACopyServesEveryPairOfACrewThatIsFullOfDeadOnesW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	lost, err := client.Dial(n.Gateways("bank")[1], n.Token("bank"))
	n.Must(err)
	defer lost.Close()
	var streams [txn.Lots]ferryv1connect.GatewayServiceOffersClientStream
	for i := range streams {
		streams[i], err = lost.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk", Concurrency: 1, Shared: true})
		n.Must(err)
	}
	for _, offers := range streams {
		for joined := false; !joined; {
			res, err := offers.Receive()
			n.Must(err)
			joined = res.Round != 0
		}
	}
	n.Process("bank.gateway1").Kill()
	if shareAt(t, n, 0); servers(n, port) != "00" {
		t.Error("a call was rolled back")
	}
}

// No call waits, so nothing else would take the dead copy out.
func TestACopyThatOutlivesItsGatewayTakesThePairsOfOneThatDoesNotW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	bank := n.DialLedger("bank")
	defer bank.Close()
	crew := func() (copies []uint32) {
		res, err := bank.Inbox(n.Ctx, &ledgerv1.InboxRequest{Service: "clerk"})
		n.Must(err)
		for _, shift := range res.Crew {
			copies = append(copies, txn.NameOf(shift))
		}
		return slices.Compact(slices.Sorted(slices.Values(copies)))
	}
	shareAt(t, n, 0)
	serve(t, n, client.Worker{Shared: true, Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		return slices.Repeat([]client.Vote{{Result: []byte("1")}}, len(run.Offers)), nil
	}})
	n.Until("each copy has a lane", func() bool { return servers(n, port) == "01" })
	for range 5 { // A copy that has just joined counts as heard.
		_, err := port.Call(n.Ctx, echo("block"))
		n.Must(err)
	}
	before := crew()
	n.Process("bank.gateway0").Kill()
	n.Until("one new stream has all the pairs", func() bool {
		now := crew()
		return len(now) == 1 && !slices.Contains(before, now[0])
	})
}
