package client_test

import (
	"context"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/txn"
)

func patient(t *testing.T, n *testnet.Net, ledger string) *client.Client {
	c, err := client.New(client.Config{Gateways: n.Gateways(ledger), Token: n.Token(ledger), Patience: time.Hour})
	n.Must(err)
	t.Cleanup(c.Close)
	return c
}

// The calls are more than the sockets hold, so the app is in the middle of a write when it must move.
func TestCallsAndWorkersLeaveHungGateways(t *testing.T) {
	t.Parallel()
	n, _ := start(t)
	port := patient(t, n, "port")
	serveWith(t, n, patient(t, n, "bank"), client.Worker{
		Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) { return accept(run) },
	})
	if !executed(n, port, order(n, port, 0, 1)) {
		t.Fatal("the first call was rolled back")
	}
	n.Pause(n.Process("port.gateway0"))
	n.Pause(n.Process("bank.gateway0"))
	sender, large := port.NewSender(), client.Call{From: "desk", To: "bank/clerk", Payload: make([]byte, 200_000)}
	var last *client.Pending
	for range 40 {
		var err error
		last, err = sender.Send(n.Ctx, large)
		n.Must(err)
	}
	saved, err := last.Wait(n.Ctx)
	if n.Must(err); saved.Index != 41 || !executed(n, port, saved) {
		t.Errorf("the last call has index %d, or was rolled back", saved.Index)
	}
}

// No call waits, so nothing else would take the first stream out of the crew.
func TestAStreamTakesThePairsOfTheOneThatItReplacesW5(t *testing.T) {
	t.Parallel()
	n, _ := start(t)
	bank := n.Link("bank", n.Token("bank"))
	req := &ferryv1.OffersRequest{Service: "clerk", Concurrency: 1, Shared: true}
	// A crew has room for no more copies than lots.
	for range txn.Lots + 1 {
		offers, err := bank.Offers(n.Ctx, req)
		n.Must(err)
		defer offers.Close()
		for req.Replaces = 0; req.Replaces == 0; {
			res, err := offers.Receive()
			n.Must(err)
			req.Replaces = res.Round
		}
	}
}
