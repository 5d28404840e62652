package gateway_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/gateway"
	"tidewater.example/ferry/internal/gateway/front"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
)

// narrowLink leads to an address. While it is slow, it brings back about 100 kB a second.
type narrowLink struct {
	net.Listener
	to   string
	slow atomic.Bool
	// deaf is locked while it brings nothing back.
	deaf sync.RWMutex
	// gateway is the one at its near end.
	gateway client.Gateway
	metrics *prometheus.Registry
	ready   atomic.Bool
}

type gatedWriter struct {
	io.Writer
	gate *sync.RWMutex
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	return w.Writer.Write(data)
}

func (l *narrowLink) serve(tasks *sync.WaitGroup) {
	for near, err := l.Accept(); err == nil; near, err = l.Accept() {
		tasks.Go(func() {
			defer near.Close()
			far, err := net.Dial("tcp", l.to)
			if err != nil {
				return
			}
			tasks.Go(func() { _, _ = io.Copy(far, near); _ = far.Close() })
			for err == nil {
				if _, err = io.CopyN(gatedWriter{near, &l.deaf}, far, 1000); l.slow.Load() {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
}

// behindNarrowLink runs port's gateway anew, with such a link to its node.
func behindNarrowLink(n *testnet.Net) *narrowLink {
	l := n.Network.Ledger("port")
	own, nodes := l.Gateways[0], ledger.NodesOf(l)
	n.Process(own.Name).Kill()
	key, err := identity.LoadKey(n.Layout.ProcessKey(own.Name))
	n.Must(err)
	link := &narrowLink{to: nodes[0].Address, metrics: prometheus.NewRegistry()}
	link.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	n.Must(err)
	apps, err := net.Listen("tcp", "127.0.0.1:0")
	n.Must(err)
	nodes[0].Address, link.gateway = link.Addr().String(), n.Gateways("port")[0]
	link.gateway.Address = apps.Addr().String()

	ctx, stop := context.WithCancel(n.Ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { link.serve(&tasks) })
	tasks.Go(func() {
		err := gateway.Run(ctx, gateway.Config{
			Network: n.Network.Name, Ledger: l.Name, Nodes: live.Of(nodes), Key: key, Listener: apps,
			Front:  front.Options{Host: "127.0.0.1"},
			Limits: gateway.LimitsFor(l.BlockSteps, l.BlockBytes(), l.Interval(), l.Finality()),
			Logger: slog.New(slog.DiscardHandler), Metrics: link.metrics, Ready: link.ready.Store,
		})
		if err != nil {
			n.Error(err)
		}
	})
	n.Cleanup(func() { stop(); link.slow.Store(false); _ = link.Close(); tasks.Wait() })
	return link
}

// Blocks keep coming, so the gateway is never cut off. Its apps can turn to another only if it lets go of them.
func TestAGatewayThatCannotKeepUpEndsItsStreamsUntilItCan(t *testing.T) {
	t.Parallel()
	n, _ := start(t)
	link, bank := behindNarrowLink(n), n.Client("bank")
	port, err := client.Dial(link.gateway, n.Token("port"))
	n.Must(err)
	defer port.Close()
	var receive func() (*ferryv1.OutcomesResponse, error)
	opens := func() bool {
		stream, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
		if err != nil {
			return false
		}
		receive = stream.Receive
		return errorOf(receive()) == nil
	}
	n.Until("a stream is open", opens)

	link.slow.Store(true)
	sending, stop := context.WithCancel(n.Ctx)
	var sender sync.WaitGroup
	// Where blocks are slow, one sender cannot fill the link. Where they are fast, four would cause only gross lag.
	turns := time.NewTicker(2 * n.Network.Ledger("bank").Interval())
	defer turns.Stop()
	for range 4 {
		sender.Go(func() {
			// The verdicts on a worker's calls have their payloads.
			for payload := make([]byte, 40_000); sending.Err() == nil; {
				select {
				case <-turns.C:
				case <-sending.Done():
					return
				}
				_, _ = bank.Send(sending,
					client.Call{From: "echo", To: "port/clerk", Payload: payload, Timeout: time.Millisecond})
			}
		})
	}
	err = drain(receive)
	n.Until("it is not ready", func() bool { return !link.ready.Load() })
	stop()
	sender.Wait()
	wantUnavailable(t, err)

	link.slow.Store(false)
	n.Until("a stream is open again", opens)
}
