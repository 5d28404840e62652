package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/wake"
)

// BenchmarkCopyDiesWithItsGateway keeps two lanes busy, with a copy for each. It reports the time from the death of one
// copy and its gateway until the other copy has a call of that one's lane. Run it with -benchtime 1x.
func BenchmarkCopyDiesWithItsGateway(b *testing.B) {
	for _, blockMS := range []int{200, 750, 1000} {
		b.Run(fmt.Sprint(blockMS, "ms"), func(b *testing.B) {
			b.ReportMetric(timeMove(b, blockMS).Seconds(), "s/move")
		})
	}
}

func timeMove(b *testing.B, blockMS int) time.Duration {
	n, port := start(b, func(l *netfile.LedgerPlan) {
		if l.Name == "bank" {
			l.BlockMS = blockMS
		}
	})
	runs := make(chan uint32, 1000)
	for number, gateway := range n.Gateways("bank") {
		bank, err := client.New(client.Config{Gateways: []client.Gateway{gateway}, Token: n.Token("bank")})
		n.Must(err)
		b.Cleanup(bank.Close)
		go bank.Work(n.Ctx, client.Worker{ //nolint:errcheck // It ends with the benchmark.
			Service: "clerk", Shared: true, MaxRun: 100,
			Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
				if number == 0 {
					runs <- run.Pair.Lane
				}
				return accept(run)
			},
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
		})
	}
	go func() {
		sender := port.NewSender()
		for lane := uint8(0); wake.Sleep(n.Ctx, 50*time.Millisecond); lane++ {
			_, _ = sender.Send(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: lane % 2})
		}
	}()
	time.Sleep(8*time.Second + rand.N(time.Second))
	own := <-runs
	for len(runs) > 0 {
		own = <-runs
	}
	n.Process("bank.gateway1").Kill()
	for died := time.Now(); ; {
		if <-runs != own {
			return time.Since(died)
		}
	}
}
