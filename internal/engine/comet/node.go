package comet

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cometbft/cometbft/p2p"
	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/registry"
	"tidewater.example/ferry/internal/rpc"
)

// node is the running process.
type node struct {
	*app
	machine   *machine
	network   *network
	reporter  *reporter
	forwarder *forwarder
	// changed wakes supervise.
	changed signal
}

func runNode(ctx context.Context, cfg *Config) (err error) {
	group, ctx := errgroup.WithContext(ctx)
	n := &node{changed: newSignal(), app: &app{
		cfg: cfg, log: newLogger(ctx, cfg.Logger), executor: newExecutor(cfg), metrics: newMetrics(cfg.Metrics), work: newSignal(), stopping: ctx,
		pacer: &pacer{interval: cfg.Interval, phase: cfg.Phase, settings: consensusSettings(cfg)}, fresh: freshness{interval: cfg.Interval},
	}}
	if n.disk, err = openDisk(cfg); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.disk.close()) }()

	if err := n.openHost(ctx); err != nil {
		return err
	}
	defer n.host.Close()

	if err := n.recover(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.machine.close()) }()

	n.reporter = &reporter{signer: n.signer, replayed: n.machine.running, withVotes: n.machine.withVotes}
	n.reporter.BaseReactor, n.reporter.sessions.ctx = *p2p.NewBaseReactor("reporter", n.reporter), ctx
	n.machine.reactors["REPORTER"], n.machine.reactors["FORWARDER"] = n.reporter, n.forwarder
	n.network = newNetwork(cfg, n.log, n.machine.reactors)
	if err := n.network.start(); err != nil {
		return err
	}
	defer func() {
		// Block sync stops first, or it might start consensus after that was told to stop.
		err = errors.Join(err, n.machine.reactors["BLOCKSYNC"].Stop(), n.network.stop())
		n.reporter.sessions.wait()
		n.forwarder.sessions.wait()
	}()

	if cfg.Listening != nil {
		cfg.Listening()
	}
	n.spawn(ctx, group)
	return group.Wait()
}

func (n *node) openHost(ctx context.Context) (err error) {
	cfg := n.cfg
	n.forwarder = &forwarder{interval: cfg.Interval, maxBytes: max(cfg.BlockBytes, registry.MaxDeliveryBytes)}
	n.forwarder.BaseReactor, n.forwarder.sessions.ctx = *p2p.NewBaseReactor("forwarder", n.forwarder), ctx
	n.host, err = host.New(host.Config{
		Keyring: cfg.Keyring,
		Network: cfg.Network, Ledger: cfg.Ledger, Engine: Name, Broker: n.executor.broker, Verifiers: cfg.Verifiers,
		BlockSteps: cfg.BlockSteps, BlockBytes: cfg.BlockBytes, Interval: cfg.Interval,
		Blocks: n.disk.store, Cuts: n.pacer.cuts, Gossip: n.forwarder.forward, Logger: cfg.Logger, Metrics: cfg.Metrics,
	})
	if err != nil {
		return err
	}
	n.host.SetServing(false)
	n.forwarder.host, n.faults.host, n.executor.parse = n.host, n.host, n.host.Parse
	return nil
}

// recover brings the app to the last block on this node's own disk.
func (n *node) recover(ctx context.Context) (err error) {
	defer catchFailure(&err)
	// A second's worth of blocks, or two, is an ordinary delay on a busy machine.
	standing := newStanding(int64(n.disk.watermark.Mark().Height), max(2, int64(time.Second/n.cfg.Interval)))
	if n.signer, err = newSigner(n.cfg.chainID(), filepath.Join(filepath.Dir(n.cfg.Watermark), "last-signed.json"), standing, n.changed.raise); err != nil {
		return err
	}
	if err := n.open(); err != nil {
		return err
	}
	n.machine, err = newMachine(ctx, n.cfg, n.disk, n.app)
	return err
}

func (n *node) spawn(ctx context.Context, group *errgroup.Group) {
	services := connect.NewServer()
	n.host.Register(services)
	if n.cfg.AllowFaults {
		simv1connect.RegisterControlServiceHandler(services, &n.faults)
	}
	group.Go(func() error {
		return rpc.Serve(ctx, n.cfg.Listener, services, rpc.ServerConfig{Key: n.cfg.Key, Logger: n.cfg.Logger})
	})
	group.Go(func() error { return n.supervise(ctx) })
	for _, peer := range n.network.dialled {
		group.Go(func() error {
			n.network.keepConnected(ctx, peer)
			return nil
		})
	}
}

// supervise acts on the node's standing: it opens and closes the ledger interface, casts withheld
// votes, and stops the node if CometBFT or the disk has failed.
func (n *node) supervise(ctx context.Context) error {
	// patience outlasts a block that needs a second round.
	patience := n.cfg.Interval + 2*n.pacer.settings.TimeoutPropose
	stalled := time.NewTimer(patience)
	defer stalled.Stop()
	var last status
	for {
		now := n.signer.status()
		if now.height != last.height || now.cleared != last.cleared {
			stalled.Reset(patience)
			n.reporter.announce()
		}
		if now.answers != last.answers {
			n.setAnswering(now)
		}
		last = now
		n.metrics.height.Set(float64(now.height))
		n.metrics.peers.Set(float64(now.peers))
		for _, vote := range n.signer.release() {
			_, _ = n.machine.state.AddVote(vote, "") // only queues it
		}

		select {
		case <-n.changed:
		case <-n.host.Arrived():
			n.work.raise()
		case <-stalled.C:
			n.signer.stall(last.height)
		case <-n.machine.stopped:
			return fmt.Errorf("CometBFT failed after block %d, and its log line says why", last.height)
		case <-n.disk.store.Failed():
			return n.disk.store.Err()
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) setAnswering(now status) {
	n.host.SetServing(now.answers)
	n.forwarder.setOpen(now.answers)
	if n.cfg.Answering != nil {
		n.cfg.Answering(now.answers)
	}
	if now.answers {
		n.metrics.answering.Set(1)
		n.cfg.Logger.Info("caught up, and answering", "height", now.height)
	} else {
		n.metrics.answering.Set(0)
		n.cfg.Logger.Warn("behind or cut off, and not answering", "height", now.height, "peers", now.peers)
	}
}
