package comet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/courier"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/engine/fault"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
)

// shared is what a node's driver and its ballots both use. None of it is replaced once the node has started.
type shared struct {
	cfg       *Config
	metrics   *metrics
	disk      *disk
	host      *host.Host
	clock     *clock
	forwarder *forwarder
	// injector is nil unless the node allows faults.
	injector *fault.Injector
	// seatKey is the key of the node's seat, or nil.
	seatKey atomic.Pointer[ed25519.PrivateKey]
	// events are run by the driver, and the rest belongs to it.
	events chan func() error
	core   *decide.Node
	chain  *chain
	keys   *validatorKeys
}

// node is the running process. It tells the core what happens, and does what that decides.
type node struct {
	shared
	ctx     context.Context
	catchup *catchup.Node
	// workers are the goroutines that the driver has started, apart from a ballot's.
	workers sync.WaitGroup

	seating seating
	// ballot is nil while the node copies its peers' state, and machine unless the node is signing.
	ballot       *ballot
	machine      *bft.Machine
	peers        []*peer
	earlyIsDue   bool
	courier      courier.Courier
	attestations [recentHeights + 1]keptAttestation
	// seats is for the workers that believe other nodes. It names peers only until the history is whole.
	seats    atomic.Pointer[catchup.Seats]
	watchdog watchdog

	// whole says that the history has no gap.
	whole, tidied                         bool
	stopSearch, stopCopying, stopBackfill func()
}

func runNode(ctx context.Context, cfg *Config) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	n := &node{ctx: ctx, stopSearch: func() {}, shared: shared{
		cfg: cfg, metrics: newMetrics(cfg.Metrics), clock: newClock(len(cfg.Nodes)),
		events: make(chan func() error, 256), keys: newValidatorKeys(cfg.ValidatorKeys),
	}}
	n.seating.shared = &n.shared
	n.clock.setSkew(cfg.skew)
	n.seats.Store(new(catchup.Seats))
	if err := n.keys.refresh(); err != nil {
		return fmt.Errorf("read the validator keys: %w", err)
	}
	if n.disk, err = openDisk(cfg); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.disk.close()) }()
	config := decide.Config{
		Pacer: cfg.pacer(), Name: cfg.self().Name, Marked: n.disk.marked(), Passed: n.disk.lastSigned.Passed(),
		Traced: int64(n.disk.found.Traced),
	}
	for _, other := range cfg.others() {
		n.peers, config.Peers = append(n.peers, &peer{name: other.Name}), append(config.Peers, other.Name)
	}
	n.core = decide.New(config)

	if err := n.openHost(); err != nil {
		return err
	}
	defer n.host.Close()
	if err := n.openCatchup(); err != nil {
		return err
	}
	defer n.catchup.Close()

	defer func() {
		cancel()
		n.workers.Wait()
	}()
	if err := n.start(); err != nil {
		return err
	}
	if cfg.Listening != nil {
		cfg.Listening()
	}
	group.Go(n.serveClients)
	group.Go(n.servePeers)
	group.Go(n.drive)
	group.Go(n.guard)
	return group.Wait()
}

func (n *node) start() (err error) {
	defer kv.Catch(&err)
	if err := n.resume(); err != nil || len(n.chain.unattested) > 0 {
		return err
	}
	return n.ballot.fatal()
}

func (n *node) openHost() (err error) {
	cfg, executor := n.cfg, newExecutor(n.cfg)
	n.forwarder = &forwarder{bodies: newBodies(cfg.waitingBytes()), recent: n.disk.recent, feeds: map[int]*feed{}}
	var reads host.Reads
	if cfg.AllowFaults {
		n.injector = new(fault.Injector)
		reads = n.injector
	}
	past := cfg.History
	// No block is archived before the node starts.
	past.Verify = func(block *ledgerv1.Block) error { return n.catchup.Verify(block) }
	past.Witnesses = func() int { return n.catchup.Witnesses() }
	past.Seated = func(siblings []string) bool { return n.catchup.Seated(siblings) }
	cfg.Stuck.Signed = n.disk.store.Signed
	tell := cfg.Stuck.Tell
	cfg.Stuck.Tell = func(run string) {
		n.watchdog.handlerStuck.Store(run != "")
		if tell != nil {
			tell(run)
		}
	}
	n.host, err = host.New(host.Config{
		Network: cfg.Network, Ledger: cfg.Ledger, Engine: Name, Broker: executor.broker, Verifiers: cfg.Verifiers,
		BlockSteps: cfg.BlockSteps, BlockBytes: cfg.BlockBytes, Interval: cfg.Interval, Keyring: cfg.Keyring,
		History: past,
		Blocks:  n.disk.store, Disk: n.disk.store, Gossip: n.forwarder.forward, Stuck: cfg.Stuck, Logger: cfg.Logger,
		Metrics:    cfg.Metrics,
		Validators: n.heldValidators,
		Cuts:       func(time.Time) []time.Time { return n.clock.cuts(cfg.pacer()) },
		Reads:      reads,
		GossipLag:  n.forwarder.lag,
		Sightings:  cfg.Sightings,
	})
	if err != nil {
		return err
	}
	n.host.SetServing(false)
	n.forwarder.host, executor.parse = n.host, n.host.Parse
	n.chain = &chain{cfg: cfg, disk: n.disk, host: n.host, executor: executor, metrics: n.metrics}
	return nil
}

func (n *node) openCatchup() (err error) {
	cfg := n.cfg
	config := catchup.Config{
		Network: cfg.Network, Ledger: cfg.Ledger, Store: n.disk.store.Store, Key: cfg.Key, Verifiers: cfg.Verifiers,
		GenesisRoot: cfg.Genesis.Root, Validators: cfg.MostValidators,
		Seats:      func() catchup.Seats { return *n.seats.Load() },
		RegistryOf: func(state kv.Reader) *registry.Registry { return n.chain.executor.broker.View(state).Registry() },
		Kept:       n.host.Kept, Vouched: n.host.Vouched, Dated: n.host.VouchedTime, Logger: cfg.Logger,
	}
	for _, other := range cfg.others() {
		config.Peers = append(config.Peers, catchup.Peer{Name: other.Name, Address: other.Address, Key: other.Key})
	}
	n.catchup, err = catchup.New(config)
	n.chain.rootAt = n.catchup.RootAt
	return err
}

func (n *node) serveClients() error {
	services := connect.NewServer()
	n.host.Register(services)
	n.catchup.Register(services)
	if n.cfg.AllowFaults {
		simv1connect.RegisterControlServiceHandler(services, &fault.Control{
			Host: n.host, Logger: n.cfg.Logger, Set: n.injector.Set, Skew: n.clock.setSkew,
		})
	}
	return rpcserver.Serve(n.ctx, n.cfg.Listener, services,
		rpcserver.ServerConfig{Key: n.cfg.Key, Claim: n.host.Claim, Logger: n.cfg.Logger})
}

func (n *node) servePeers() error {
	cfg := n.cfg
	config := mesh.Config{Key: cfg.Key, Settings: cfg.settings(), Listener: cfg.ConsensusListener, Logger: cfg.Logger,
		Lanes: []mesh.Lane{
			{MaxMessageBytes: maxMessageBytes, MaxQueuedBytes: 64 * maxMessageBytes, Serve: n.servePeer},
			{
				MaxMessageBytes: max(cfg.BlockBytes, limit.DeliveryBytes) + 1024,
				MaxQueuedBytes:  cfg.waitingBytes(), Serve: n.forwarder.serve,
			},
		}}
	for _, other := range cfg.others() {
		config.Peers = append(config.Peers,
			mesh.Peer{Name: other.Name, Address: other.ConsensusAddress, Key: other.Key})
	}
	return mesh.Run(n.ctx, config)
}
