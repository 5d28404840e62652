package gateway_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/gateway"
	"tidewater.example/ferry/internal/gateway/front"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
)

// carryAtMost leads to an address, and closes every connection after so many reads from that.
func carryAtMost(link net.Listener, to string, reads int64, tasks *sync.WaitGroup) {
	var done atomic.Int64
	for near, err := link.Accept(); err == nil; near, err = link.Accept() {
		tasks.Go(func() {
			defer near.Close()
			far, err := net.Dial("tcp", to)
			if err != nil {
				return
			}
			tasks.Go(func() { _, _ = io.Copy(far, near); _ = far.Close() })
			for buffer := make([]byte, 1<<20); err == nil; {
				var n int
				if n, err = far.Read(buffer); done.Add(1) > reads {
					return
				}
				_, _ = near.Write(buffer[:n])
			}
		})
	}
}

func TestAGatewayThatLosesItsLedgerAtAnyStepOfItsStartTellsItsLauncher(t *testing.T) {
	t.Parallel()
	n, _ := start(t)
	l := n.Network.Ledger("port")
	key, err := identity.LoadKey(n.Layout.ProcessKey(l.Gateways[0].Name))
	n.Must(err)
	noted := func(*ledgerv1.Block) error { return nil }
	witness := &gateway.Witness{Begin: noted, Note: noted, Show: func(context.Context) error { return nil }}
	ctx, stop := context.WithCancel(n.Ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()

	told := make([]atomic.Bool, 16)
	for reads := range told {
		link, err := net.Listen("tcp", "127.0.0.1:0")
		n.Must(err)
		defer link.Close()
		apps, err := net.Listen("tcp", "127.0.0.1:0")
		n.Must(err)
		nodes := ledger.NodesOf(l)
		to := nodes[0].Address
		nodes[0].Address = link.Addr().String()
		tasks.Go(func() { carryAtMost(link, to, int64(reads), &tasks) })
		tasks.Go(func() {
			_ = gateway.Run(ctx, gateway.Config{ // If it ends early, it has told nobody.
				Network: n.Network.Name, Ledger: l.Name, Nodes: live.Of(nodes), Key: key, Listener: apps,
				Front: front.Options{Host: "127.0.0.1"}, Witness: witness,
				Limits: gateway.LimitsFor(l.BlockSteps, l.BlockBytes(), l.Interval(), l.Finality()),
				Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
				Ready: func(bool) { told[reads].Store(true) },
			})
		})
	}
	for reads := range told {
		n.Until("each gateway has told its launcher", told[reads].Load)
	}
}
