// Package gateway is a ledger's stateless front door for apps and workers.
//
// It checks tokens against the ledger's registry, signs operations in batches, and turns finalized
// blocks into answers and streams. Its invariants:
//
//   - "Saved" and "refused" come from a finalized block, or the refusal comes before anything is
//     submitted. Every other end is "unknown".
//   - A batch is signed once, with the next sequence of a random session, and only those bytes are ever
//     resubmitted. So it runs at most once, and after all that the gateway accepted before it.
//   - What it holds is bounded in calls and bytes, and no service may hold more than is still free.
//   - The goroutine that follows the ledger never waits for an app.
package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/ledger"
	"tidewater.example/ferry/internal/rpc"
	"tidewater.example/ferry/internal/txn"
)

// Config describes a gateway.
type Config struct {
	Network, Ledger string
	Nodes           []ledger.Node
	// Key is the gateway's identity towards both apps and the ledger, which must have it registered.
	Key ed25519.PrivateKey
	// Listener is closed when Run returns.
	Listener net.Listener
	// Host is the name or IP by which apps reach the gateway.
	Host string
	// Limits should come from LimitsFor. If zero they suit 20,000 steps a second.
	Limits Limits
	// Ready, if set, is called once, when the gateway has reached its ledger and starts to answer.
	Ready   func()
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// gateway implements the API.
type gateway struct {
	name    string
	ledger  *ledger.Client
	log     *slog.Logger
	metrics *metrics

	// access is nil until the ledger has first been reached.
	access    atomic.Pointer[access]
	queue     *queue
	submitter *submitter
	feed      *feed
	waiters   *waiters
}

// Run serves until ctx ends, or the ledger refuses the gateway's key. It waits for a ledger that is down.
func Run(ctx context.Context, cfg Config) error {
	defer cfg.Listener.Close()
	log := cmp.Or(cfg.Logger, slog.Default())
	client, err := ledger.Dial(ledger.Config{Network: cfg.Network, Name: cfg.Ledger, Nodes: cfg.Nodes, Key: cfg.Key, Ping: ledgerPing, Logger: log})
	if err != nil {
		return err
	}
	defer client.Close()

	g := &gateway{name: cfg.Ledger, ledger: client, log: log, feed: newFeed(), waiters: newWaiters()}
	g.queue = newQueue(cmp.Or(cfg.Limits, LimitsFor(20_000, 32<<20, time.Second, time.Second)))
	g.metrics = newMetrics(g.queue, g.feed, cfg.Metrics)
	g.submitter = newSubmitter(client, g.queue, txn.Target{Network: cfg.Network, Ledger: cfg.Ledger}, cfg.Key, g.metrics, log)

	services := connect.NewServer(g.admit)
	ferryv1connect.RegisterGatewayServiceHandler(services, g)

	group, running := errgroup.WithContext(ctx)
	group.Go(func() error {
		return rpc.Serve(running, cfg.Listener, services, rpc.ServerConfig{
			Key: cfg.Key, Host: cfg.Host, Anonymous: true, MaxMessageBytes: maxRequestBytes, Logger: log,
			Options: []connecthttp.Option{connecthttp.WithCodecs(newBinaryCodec(), newJSONCodec())},
			Wrap:    withInterrupt,
		})
	})
	group.Go(func() error {
		if err := g.persist(running, "waiting for the ledger", g.start); err != nil {
			return err
		}
		log.Info("gateway is ready", "ledger", cfg.Ledger, "address", cfg.Listener.Addr().String(), "height", g.feed.height())
		if cfg.Ready != nil {
			cfg.Ready()
		}
		group.Go(func() error { g.submitter.run(running); return nil })
		return g.persist(running, "following the ledger", g.follow)
	})
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("gateway of %s: %w", cfg.Ledger, err)
	}
	return nil
}
