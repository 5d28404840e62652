// Package adapter serves relays, gateways and admins from any chain.Chain, by driving a host with it.
//
// Invariants:
//   - It holds nothing that it cannot rebuild, so several adapters may serve one ledger.
//   - It answers only while the chain can be read. After a failure it starts again from the newest final block.
//   - While it runs, it never answers from an older block than one that it has shown.
package adapter

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// The wait before the adapter turns to a chain that has failed doubles between these.
	firstRetry, lastRetry = 200 * time.Millisecond, 1600 * time.Millisecond
	// warnEvery is how often a failure that lasts is logged.
	warnEvery = 30 * time.Second
	// requestLimit bounds each request to the chain but Await, so that a paused node counts as a failed one.
	requestLimit = 10 * time.Second
)

// Config describes one adapter.
type Config struct {
	chain.Spec
	// Engine is the name that the ledger reports.
	Engine string
	Chain  chain.Chain
	// MaxBatchBytes is as in chain.Engine.
	MaxBatchBytes int

	// Key is the server's TLS key. Run closes Listener.
	Key       ed25519.PrivateKey
	Listener  net.Listener
	Keyring   keyring.Config
	Sightings sighting.Config
	History   history.Config

	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Answering, if set, is told whenever the adapter starts or stops answering.
	Answering func(bool)
}

type adapter struct {
	Config
	broker *broker.Broker
	host   *host.Host
	sender *sender
	// shown is the last block that clients may have seen.
	shown  *chain.Block
	warned time.Time
}

// Run serves the chain until ctx ends. It outlasts any failure of the chain, but
// the loss of a block that it has shown.
func Run(ctx context.Context, config Config) (err error) {
	defer config.Listener.Close()
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Answering == nil {
		config.Answering = func(bool) {}
	}
	group, ctx := errgroup.WithContext(ctx)
	a := &adapter{Config: config, broker: config.NewBroker()}
	versioned, _ := a.Chain.(chain.Versioned)
	a.host, err = host.New(host.Config{
		Network: a.Network, Ledger: a.Ledger, Engine: a.Engine, Broker: a.broker, Verifiers: a.Verifiers,
		BlockSteps: a.BlockSteps, BlockBytes: a.BlockBytes, Blocks: blocks{ctx, a.Chain}, History: a.History,
		MaxBatchBytes: a.MaxBatchBytes, Keyring: a.Keyring, Sightings: a.Sightings, ChainNode: versioned,
		Logger: a.Logger, Metrics: a.Metrics,
	})
	if err != nil {
		return fmt.Errorf("ledger %s cannot start: %w", a.Ledger, err)
	}
	defer a.host.Close()
	a.sender = newSender(a.Chain, a.host, a.Interval, a.Logger)
	services := connect.NewServer()
	a.host.Register(services)

	group.Go(func() error { return a.host.Serve(ctx, a.Listener, services, a.Key) })
	group.Go(func() error { return a.keepFollowing(ctx) })
	return group.Wait()
}

func (a *adapter) keepFollowing(ctx context.Context) error {
	retry := wake.Backoff{First: firstRetry, Most: lastRetry}
	for {
		before := a.shown.GetHeight()
		err := a.follow(ctx)
		if a.shown.GetHeight() > before {
			retry.Reset()
		}
		a.host.Unload()
		a.Answering(false)
		if errors.Is(err, chain.ErrRewound) {
			return err
		}
		if ctx.Err() == nil && time.Since(a.warned) >= warnEvery {
			a.warned = time.Now()
			a.Logger.Warn("not answering until the chain's node can be read", "reason", err)
		}
		if !retry.Wait(ctx) {
			return nil
		}
	}
}
