package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// steadily starts a call at each tick while during runs, and returns how long each took, sorted.
func steadily(b *testing.B, tick time.Duration, call func() error, during func()) (took []time.Duration) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	done := make(chan struct{})
	calls.Go(func() {
		for ticks := time.Tick(tick); ; {
			select {
			case <-done:
				return
			case began := <-ticks:
				calls.Go(func() {
					if err := call(); err != nil {
						b.Error(err)
					}
					mu.Lock()
					defer mu.Unlock()
					took = append(took, time.Since(began))
				})
			}
		}
	})
	during()
	close(done)
	calls.Wait()
	slices.Sort(took)
	return took
}

func reportMs(b *testing.B, d time.Duration, unit string) { b.ReportMetric(d.Seconds()*1000, unit) }

// BenchmarkLosingEachNode takes each validator of a ledger with 1 s blocks away in turn, for 4 s. With no
// cost, no call takes over a block to be saved, and no stream is silent for longer. Run it with -benchtime 1x.
func BenchmarkLosingEachNode(b *testing.B) {
	for _, fault := range []string{"none", "killed", "paused"} {
		b.Run(fault, func(b *testing.B) {
			plan := testnet.Ledger("port")
			plan.Engine, plan.BlockMS, plan.FinalityMS = netfile.Comet, 1000, 0
			n := testnet.Start(b, plan, testnet.Ledger("bank"))
			port := n.Client("port")
			send := func() error {
				_, err := port.Send(n.Ctx, client.Call{From: "echo", To: "bank/echo"})
				return err
			}
			n.Must(send())
			time.Sleep(3 * time.Second)
			var silence, lag atomic.Int64
			go func() {
				last := time.Now()
				for res, err := range port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true}) {
					if err != nil {
						return
					}
					silence.Store(max(silence.Load(), int64(time.Since(last))))
					if last = time.Now(); res.Height > 0 {
						lag.Store(max(lag.Load(), int64(last.Sub(time.UnixMilli(res.TimeUnixMs)))))
					}
				}
			}()
			took := steadily(b, 2*time.Millisecond, send, func() {
				for _, node := range n.Network.Ledger("port").Nodes {
					back := func() {}
					switch p := n.Process(node.Name); fault {
					case "killed":
						p.Kill()
						back = func() { n.Revive(node.Name) }
					case "paused":
						n.Must(p.Signal(syscall.SIGSTOP))
						back = func() { n.Must(p.Signal(syscall.SIGCONT)) }
					}
					time.Sleep(4 * time.Second)
					back()
					time.Sleep(5230 * time.Millisecond)
				}
			})
			var sum time.Duration
			for _, d := range took {
				sum += d
			}
			reportMs(b, sum/time.Duration(len(took)), "mean-ms")
			reportMs(b, took[len(took)-1], "slowest-ms")
			reportMs(b, time.Duration(silence.Load()), "silence-ms")
			reportMs(b, time.Duration(lag.Load()), "after-block-ms")
		})
	}
}

// BenchmarkQuietServiceBesideAFlood offers 40,000 calls/s for 30 s to ledgers that settle 10,000, and times
// another token's calls until they are saved. The rest depends on the ledgers' phases. Run it with -benchtime 1x.
func BenchmarkQuietServiceBesideAFlood(b *testing.B) {
	for _, services := range []int{0, 1, 8} {
		b.Run(fmt.Sprint(services, "services"), func(b *testing.B) {
			n, port := start(b, func(l *netfile.LedgerPlan) {
				l.BlockMS, l.FinalityMS = 1000, 200
				for i := range services {
					l.Services = append(l.Services, netfile.Service{Name: fmt.Sprint("flood", i), Contract: "echo"})
				}
			})
			setToken(n, "quiet", "echo")
			quiet, err := client.New(client.Config{Gateways: n.Gateways("port"), Token: "quiet"})
			n.Must(err)
			defer quiet.Close()
			const length = 30 * time.Second
			ctx, cancel := context.WithTimeout(n.Ctx, length)
			defer cancel()
			var saved atomic.Int64
			if services > 0 {
				go flood(ctx, port, services, &saved)
			}
			took := steadily(b, 10*time.Millisecond, func() error {
				_, err := quiet.Send(n.Ctx, client.Call{To: "bank/echo"})
				return err
			}, func() { <-ctx.Done() })
			reportMs(b, took[len(took)/2], "p50-ms")
			reportMs(b, took[len(took)*99/100], "p99-ms")
			b.ReportMetric(float64(saved.Load())/length.Seconds(), "flood-saved/s")
		})
	}
}

// flood sends 400 calls each 10 ms, whatever the answers, until ctx ends.
func flood(ctx context.Context, port *client.Link, services int, saved *atomic.Int64) {
	stream, err := port.CallStream(ctx)
	if err != nil {
		return
	}
	go func() {
		for res, err := stream.Receive(); err == nil; res, err = stream.Receive() {
			for _, a := range res.Answers {
				if a.Fate == ferryv1.Fate_FATE_SAVED {
					saved.Add(1)
				}
			}
		}
	}()
	for sent, ticks := 0, time.Tick(10*time.Millisecond); err == nil; sent++ {
		<-ticks
		calls := echoes(fmt.Sprint(sent, "-"), 400)
		for i, call := range calls {
			call.From = fmt.Sprint("flood", i%services)
		}
		err = stream.Send(&ferryv1.CallStreamRequest{Calls: calls})
	}
}
