package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/wire/txn"
)

// Each copy has one hand. The slow call ends only once every other lane's has, and those include some in its own lot.
func TestASlowCallHoldsUpNoOtherPairOfACrewW5(t *testing.T) {
	t.Parallel()
	for _, gateways := range [][]int{{0, 0}, {0, 1}, {0, 1, 1}} {
		t.Run(fmt.Sprint("copies at gateways ", gateways), func(t *testing.T) {
			t.Parallel()
			n, port := start(t)
			setStallLimit(n, time.Hour)
			busy, finish := context.WithCancel(n.Ctx)
			defer finish()
			var begun atomic.Int64
			for number, gateway := range gateways {
				only := n.Gateways("bank")[gateway:][:1]
				bank, err := client.New(client.Config{Gateways: only, Token: n.Token("bank")})
				n.Must(err)
				t.Cleanup(bank.Close)
				vote := func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
					if string(run.Offers[0].Payload) == "slow" {
						begun.Add(1)
						select {
						case <-busy.Done():
						case <-ctx.Done():
						}
					}
					return slices.Repeat([]client.Vote{{Result: []byte{byte(number)}}}, len(run.Offers)), nil
				}
				serveWith(t, n, bank, client.Worker{Shared: true, Concurrency: 1, Vote: vote})
			}
			awaitAllCopies := func() {
				seen, lane := map[string]bool{}, uint8(0)
				n.Until("each copy has served a call", func() bool {
					status, err := port.Call(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: lane})
					n.Must(err)
					seen[string(status.Result)], lane = true, lane+1
					return len(seen) == len(gateways)
				})
			}
			awaitAllCopies()

			slow, err := port.Send(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Payload: []byte("slow")})
			n.Must(err)
			n.Until("a second copy has the slow call", func() bool { return begun.Load() > 1 })
			for _, lane := range []uint8{1, 2, 3, txn.Lots} {
				if !executed(n, port, order(n, port, lane, 1)) {
					t.Errorf("the call on lane %d was rolled back", lane)
				}
			}
			if finish(); !executed(n, port, slow) {
				t.Errorf("the slow call ends as %v", reasonOf(n, port, slow))
			}
			awaitAllCopies()
		})
	}
}
