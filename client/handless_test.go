package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// leaveADeadCopy has one join the crew, and die with the bank's first gateway.
func leaveADeadCopy(n *testnet.Net) {
	req := &ferryv1.OffersRequest{Service: "clerk", Concurrency: 1, Shared: true}
	offers, err := n.Link("bank", n.Token("bank")).Offers(n.Ctx, req)
	n.Must(err)
	for joined := false; !joined; {
		res, err := offers.Receive()
		n.Must(err)
		joined = res.Round != 0
	}
	n.Process("bank.gateway0").Kill()
}

func TestNoCallStallsWhileTheOnlyLiveCopyFinishesALongRunW6(t *testing.T) {
	t.Parallel()
	const limit = 8 * time.Second
	for name, test := range map[string]struct{ firstEnds, besideTheDead bool }{
		"the run's first call has ended":     {firstEnds: true},
		"another copy died with its gateway": {besideTheDead: true},
		"both":                               {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, port := start(t)
			setStallLimit(n, time.Hour)
			busy, finish := context.WithCancel(n.Ctx)
			defer finish()
			first, _ := order(n, port, slowLane, 1), order(n, port, slowLane, 1)
			var begun atomic.Bool
			bank, err := client.New(client.Config{Gateways: n.Gateways("bank")[1:], Token: n.Token("bank")})
			n.Must(err)
			t.Cleanup(func() { bank.Close() })
			serveWith(t, n, bank, client.Worker{
				Shared: true,
				Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
					begun.Store(true)
					<-busy.Done()
					return accept(run)
				},
			})
			n.Until("the run is begun", begun.Load)
			if test.firstEnds {
				_, err := port.Cancel(n.Ctx, "desk", first.Key)
				n.Must(err)
				reasonOf(n, port, first)
			}
			if n.Process("bank.gateway1").Kill(); test.besideTheDead {
				leaveADeadCopy(n)
			}
			n.Revive("bank.gateway1")
			setStallLimit(n, limit)

			waiting := order(n, port, quickLane, 1)
			n.Until("the call has ended, or has outlasted the limit", func() bool {
				pairs, err := bank.Pairs(n.Ctx, &ferryv1.Pair{From: "port/desk", To: "bank/clerk", Lane: quickLane})
				return err == nil && (pairs[0].Inbound > 0 || pairs[0].Hold == ferryv1.Hold_HOLD_WORKER &&
					time.Since(time.UnixMilli(pairs[0].HeldSinceUnixMs)) > limit*3/2)
			})
			if finish(); !executed(n, port, waiting) {
				t.Errorf("a call that only waited ends as %v", reasonOf(n, port, waiting))
			}
		})
	}
}
