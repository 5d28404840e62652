package comet

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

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
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/wake"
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
	lateness  lateness
	// injector is nil unless the node allows faults.
	injector *fault.Injector
	// seatKey is the key of the node's seat, or nil.
	seatKey atomic.Pointer[crypto.Signer]
	// places is a copy of the driver's list of peers.
	places atomic.Pointer[[]*peer]
	// events are run by the driver, and the rest belongs to it.
	events chan func() error
	core   *decide.Node
	chain  *chain
	keys   *validatorKeys
	doubt  doubt
}

// node is the running process. It tells the core what happens, and does what that decides.
type node struct {
	shared
	ctx     context.Context
	catchup *catchup.Node
	// linked and copiers are the present peers, for the mesh and for catching up.
	linked  *live.Value[map[int]mesh.Peer]
	copiers *live.Value[[]catchup.Peer]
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
	anchoring    anchoring
	// fetchedAhead has the last heights whose transactions were asked for before their ballots.
	fetchedAhead [mostAhead]int64
	// ownProofs are those of the validator keys that the driver has found.
	ownProofs atomic.Pointer[[][]byte]
	watchdog  watchdog
	offSite   offSite
	greetings greetings
	plan      plan
	// signerChanged is raised when an outside key begins or ceases to fail.
	signerChanged wake.Signal
	// wanted is as in decide.Facts.
	wanted int64

	// found is the last block that it had at its start.
	found uint64
	// began is the last block that it had when it first answered, which is final once hasBegun is set.
	began    uint64
	hasBegun bool
	// searchedAt is the last block that it had when its search began, and awaitsWitness says that this holds it up.
	searchedAt    int64
	awaitsWitness bool

	// whole says that the history has no gap.
	whole, tidied                         bool
	stopSearch, stopCopying, stopBackfill func()
	// stopRefill is nil unless the node may yet turn to the archive for its data.
	stopRefill func()
	// outvoted counts the last blocks with contracts that a quorum has run differently.
	outvoted int
	told     toldResult
}

func runNode(ctx context.Context, cfg *Config) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	n := &node{ctx: ctx, stopSearch: func() {}, signerChanged: wake.NewSignal(), shared: shared{
		cfg: cfg, metrics: newMetrics(cfg.Metrics), clock: newClock(),
		events: make(chan func() error, 256), keys: newValidatorKeys(cfg.ValidatorKeys),
	}}
	n.seating.shared = &n.shared
	n.lateness.sendAway = n.sendRelaysAway
	n.plan.clock, n.plan.pacer = n.clock, decide.Pacer{Interval: cfg.Interval}
	n.clock.setSkew(cfg.skew)
	if err := n.openKeys(); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the validator keys: %w", err)
	}
	if err := n.openAnchor(); err != nil {
		return err
	}
	if n.disk, err = openDisk(cfg); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.disk.close()) }()
	config := decide.Config{
		Pacer: n.plan.pacer, Name: cfg.self().Name, Marked: n.disk.marked(), Passed: n.disk.lastSigned.Passed(),
		Traced: int64(n.disk.found.Traced),
	}
	n.core = decide.New(config)
	cfg.listed, n.linked, n.copiers = live.Of(cfg.Nodes), live.Of(map[int]mesh.Peer{}), live.Of([]catchup.Peer{})
	n.relist(cfg.Nodes)

	if err := n.openHost(); err != nil {
		return err
	}
	defer n.host.Close()
	if err := n.openCatchup(); err != nil {
		return err
	}
	defer n.catchup.Close()
	departure, err := n.depart()
	if err != nil {
		return err
	}
	defer n.openOffSite(departure)()

	defer func() {
		cancel()
		n.workers.Wait()
	}()
	if err := n.start(); err != nil {
		return err
	}
	n.beginRefill()
	if cfg.InOffice != nil {
		cfg.InOffice(n.isInOffice)
	}
	if cfg.Listening != nil {
		cfg.Listening()
	}
	group.Go(n.serveClients)
	group.Go(n.servePeers)
	group.Go(n.driveToEnd)
	group.Go(n.guard)
	group.Go(n.keepAnchor)
	if cfg.Later != nil {
		defer cfg.Later.Watch(func([]Node) {
			// A driver that is stuck must not hold up the list's other watchers.
			n.workers.Go(func() { n.post(ctx, func() error { n.relist(cfg.Later.Get()); return nil }) })
		})()
	}
	return group.Wait()
}

func (n *node) start() (err error) {
	defer kv.Catch(&err)
	n.found = n.disk.store.Signed()
	if n.chain.lifted, err = n.cfg.agreedLift(); err != nil {
		return fmt.Errorf("read the note of a lift: %w", err)
	}
	if err := n.resume(); err != nil {
		return err
	}
	if err := n.lift(); err != nil || len(n.chain.unattested) > 0 {
		return err
	}
	return n.fatal()
}

func (n *node) openHost() (err error) {
	cfg, executor := n.cfg, newExecutor(n.cfg)
	n.forwarder = &forwarder{
		bodies: newBodies(waitingBytes(cfg.BlockBytes)), recent: n.disk.recent, feeds: map[int]*feed{},
	}
	var reads host.Reads
	if cfg.AllowFaults {
		n.injector = new(fault.Injector)
		reads = n.injector
	}
	sightings, past := cfg.Sightings, cfg.History
	if past.OffSite {
		past.Arrived = n.offSite.hasArrived
	}
	sightings.Weigh, sightings.StandsAlone, sightings.IsWitness = n.weigh, n.standsAlone, n.isWitness
	// No block is archived before the node starts.
	past.Verify = func(block *ledgerv1.Block) error { return n.catchup.Verify(block) }
	past.Vouch = func(ctx context.Context, siblings []string) bool { return n.catchup.Vouch(ctx, siblings) }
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
		History: past, FirstValidators: cfg.Genesis.Root, Generation: cfg.generation.String(),
		Blocks: n.disk.store, Disk: n.disk.store, Gossip: n.forwarder.forward, Stuck: cfg.Stuck, Logger: cfg.Logger,
		Metrics:       cfg.Metrics,
		Validators:    n.heldValidators,
		Retire:        cfg.Retire,
		Cuts:          n.plan.slots,
		CutsAtOnce:    n.plan.cutsAtOnce,
		Reads:         reads,
		GossipLag:     n.forwarder.lag,
		Bottlenecks:   n.forwarder.bottlenecks.reports,
		Sightings:     sightings,
		Current:       n.checkCurrent,
		Decided:       n.decidedState,
		FenceObstacle: n.fenceObstacle,
		LacksBucket:   cfg.Fence(registry.GuardedRules) < offsite.Bound,
		Placement:     cfg.Placement,
	})
	if err != nil {
		return err
	}
	n.host.SetStarting(true)
	n.host.SetServing(false)
	n.forwarder.host, executor.parse = n.host, n.host.Parse
	n.chain = &chain{
		cfg: cfg, disk: n.disk, host: n.host, executor: executor, metrics: n.metrics, pace: cfg.foundingPace(),
		pacer: n.plan.pacer, repace: n.core.SetPacer,
	}
	return nil
}

// decidedState is nil until the store has a block.
func (n *node) decidedState() host.State {
	state := n.disk.store.Final()
	if state.Height() == 0 {
		state.Release()
		return nil
	}
	return state
}

func (n *node) openCatchup() (err error) {
	cfg := n.cfg
	config := catchup.Config{
		Network: cfg.Network, Ledger: cfg.Ledger, Store: n.disk.store.Store, Key: cfg.Key, Verifiers: cfg.Verifiers,
		GenesisRoot: cfg.Genesis.Root, Trust: n.anchoring.trust, Proofs: n.proofs,
		RegistryOf: func(state kv.Reader) *registry.Registry { return n.chain.executor.broker.View(state).Registry() },
		Kept:       n.host.Kept, Vouched: n.host.Vouched, Dated: n.host.VouchedTime, Logger: cfg.Logger,
		Past: n.host.History(), IsRemoved: n.host.History().IsRemoved, Effects: n.chain.effects.at,
		IsBehind: n.lateness.isBehind,
	}
	config.Peers, config.Generation, config.Kin, config.Reached = n.copiers, cfg.generation, n.isKin, n.keepLogFor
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
	return n.host.Serve(n.ctx, n.cfg.Listener, services, n.cfg.Key)
}

func (n *node) servePeers() error {
	cfg := n.cfg
	config := mesh.Config{Key: cfg.Key, Settings: cfg.settings(), Listener: cfg.ConsensusListener, Logger: cfg.Logger,
		Peers: n.linked, Introduce: n.introduce, Greeted: n.greeted,
		Lanes: []mesh.Lane{
			{MaxMessageBytes: maxMessageBytes, MaxQueuedBytes: 64 * maxMessageBytes, Serve: n.servePeer},
			{
				MaxMessageBytes: max(cfg.BlockBytes, limit.DeliveryBytes) + 1024,
				// Transactions are pulled, so only requests and receipts are queued.
				MaxQueuedBytes: 64 * maxMessageBytes, Serve: n.forwarder.serve,
			},
		}}
	return mesh.Run(n.ctx, config)
}
