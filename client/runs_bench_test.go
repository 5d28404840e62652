package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// BenchmarkShortRuns has a worker with one hand clear a backlog on 256 lanes, a call at a time. That is the usual
// traffic of a service with many pairs. Run it with -benchtime 1x.
func BenchmarkShortRuns(b *testing.B) {
	const lanes, each = 256, 4
	for _, trip := range []time.Duration{0, 2 * time.Millisecond, 20 * time.Millisecond} {
		b.Run(fmt.Sprint("round trip of ", trip), func(b *testing.B) {
			n, port := start(b)
			sender := port.NewSender()
			for i := range lanes*each - 1 {
				_, err := sender.Send(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: uint8(i)})
				n.Must(err)
			}
			order(n, port, lanes-1, 1)
			gateway := n.Gateways("bank")[0]
			gateway.Address = delayed(n, gateway.Address, trip)
			bank, err := client.New(client.Config{Gateways: []client.Gateway{gateway}, Token: n.Token("bank")})
			n.Must(err)
			defer bank.Close()
			ctx, stop := context.WithCancel(n.Ctx)
			defer stop()
			var runs atomic.Int64
			var began time.Time
			_ = bank.Work(ctx, client.Worker{
				Service: "clerk", MaxRun: 1,
				Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
					switch runs.Add(1) {
					case 1:
						began = time.Now()
					case lanes * each:
						b.ReportMetric(lanes*each/time.Since(began).Seconds(), "runs/s")
						stop()
					}
					return accept(run)
				},
				Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
			})
		})
	}
}

// delayed returns an address whose connections reach another, and whose answers come later by a delay.
func delayed(n *testnet.Net, address string, delay time.Duration) string {
	listener, err := new(net.ListenConfig).Listen(n.Ctx, "tcp", "127.0.0.1:0")
	n.Must(err)
	n.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := new(net.Dialer).DialContext(n.Ctx, "tcp", address)
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
			go copyLater(near, far, delay)
		}
	}()
	return listener.Addr().String()
}

func copyLater(to io.WriteCloser, from io.Reader, delay time.Duration) {
	type chunk struct {
		bytes []byte
		due   time.Time
	}
	chunks := make(chan chunk, 1<<12)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 64<<10); ; {
			count, err := from.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now().Add(delay)}
		}
	}()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		_, _ = to.Write(c.bytes)
	}
	_ = to.Close()
}
