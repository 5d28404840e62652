// Package host serves the ledger interface for any engine. The engine makes blocks; the host does all
// that relays, gateways and admins see: roles, admission, pushes and reads. docs/internals/engines.md walks
// through an engine's side.
//
// An engine reports each block twice. [Host.Executed] gives the state after it, final or not, and moves
// the mempool. [Host.Prepare] and [Host.Publish] give it once it is final, durable and attested.
//
// Invariants:
//   - Nothing of a block is shown before its Publish (R11), but for hints that prove nothing: cursors and sequences.
//   - No client can make the engine or another client wait. Signatures are checked outside all locks, and each
//     stream has a bounded queue of its own.
//   - A caller's role is that of the last published registry, on open streams too.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/api/ferry/member/v1/memberv1connect"
	"tidewater.example/ferry/api/ferry/tally/v1/tallyv1connect"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/handlers"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/host/outbox"
	"tidewater.example/ferry/internal/host/query"
	"tidewater.example/ferry/internal/host/recall"
	"tidewater.example/ferry/internal/host/renewals"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/host/tally"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// State is the state after one block. It never changes, and is safe for concurrent use. The host owns
// each State that it is given, and releases it once.
type State interface {
	kv.Reader
	Release()
}

// Config is what an engine gives its host.
type Config struct {
	Network, Ledger string
	// Engine is the engine's name, for Info.
	Engine    string
	Broker    *broker.Broker
	Verifiers *route.Verifiers
	// ChainNode, if set, is the other program that runs the ledger's blocks.
	ChainNode interface{ Build() broker.Build }
	// BlockSteps and BlockBytes are a block's capacity.
	BlockSteps, BlockBytes int
	// MaxBatchBytes, if set, is the largest batch that the engine can order.
	MaxBatchBytes int
	// Blocks has each height up to the last prepared, unless it was forgotten or is yet to be fetched.
	Blocks  history.Local
	History history.Config
	// Disk, if set, makes this node's blocks refuse new calls while it is nearly full.
	Disk Disk
	// Interval, if set, is the time between blocks, to which [Host.Took] then fits them.
	Interval time.Duration
	// Cuts, if set, returns when the next few blocks will be cut.
	Cuts func(now time.Time) []time.Time
	// CutsAtOnce, if set, reports whether a transaction that came now would get a block without waiting for those.
	CutsAtOnce func() bool
	// Gossip, if set, gets each transaction that a client brings and the mempool accepts, in order, with
	// the relay's name if it is a delivery, and how soon the other nodes need it. It must not block or call the host.
	Gossip func(raw []byte, carrier string, within time.Duration)
	// GossipLag, if set, is how long what Gossip gets takes to reach the other nodes.
	GossipLag func() time.Duration
	// Bottlenecks, if set, says what has lately held up the engine's blocks.
	Bottlenecks func() []*ledgerv1.TroubleReport
	// Current, if set, fails if another node may have taken this one's place. It is asked before a call is denied.
	Current func(context.Context) error
	// Generation is the name of the history that the node follows, if its engine has those.
	Generation string
	// FenceObstacle, if set, says why the node could not sign under rules that fence its ledger, or is "".
	FenceObstacle func() string
	// LacksBucket says that the engine has validators, and no bucket through which it could fence them.
	LacksBucket bool
	// Placement is nil unless the admins can move the archive.
	Placement Placement
	// Validators, if set, says which validator keys this node holds.
	Validators func() (*memberv1.ValidatorsResponse, error)
	// Retire, if set, deletes those that have lost their seats.
	Retire Retire
	// FirstValidators, if set, attested the first block. No rotation names them.
	FirstValidators route.TrustRoot
	// Keyring says where the node keeps the ledger's decryption key, and whom it shares it with.
	Keyring keyring.Config
	// Sightings says where the node keeps its peers' latest attestations, and whom it shows them to.
	Sightings sighting.Config
	// Unstarted, if set, returns the last final state or nil, for peers that ask what it has taken before Start.
	Unstarted func() State
	// Decided, if set, returns the state after the last stored block or nil. That block may lack its attestation, which
	// holds up Start for as long as the ledger is halted. It serves only callers that take nothing on the node's word.
	Decided func() State
	// Reads is nil unless some reads are to come from other blocks than the latest.
	Reads   Reads
	Stuck   Stuck
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Reads lets an engine choose the published block from which each read is answered.
type Reads interface {
	// Published is given each block in turn, and may Retain it.
	Published(*Publication)
	// Unloaded must release every block that was retained.
	Unloaded()
	// Choose returns a block that it has retained for the caller, or nil for the latest.
	Choose() *Publication
}

// Host is the ledger interface of one node. It is safe for concurrent use.
type Host struct {
	config  Config
	history *history.History
	limits  mempool.Config
	started time.Time
	counts  counts
	tally   *tally.Tally
	// wasDiskLow is the last answer of diskLow, so that only a change is logged.
	wasDiskLow    atomic.Bool
	validators    atomic.Pointer[ledgerv1.Validators]
	quorumTripUs  atomic.Int64
	blockOverdue  atomic.Bool
	engineTrouble atomic.Pointer[ledgerv1.TroubleReport]

	// Each has a lock of its own, so that publishing never waits for admission.
	chain      chain
	feed       feed
	intake     intake
	streams    streams
	parking    parking
	previews   previews
	handlers   *handlers.Watcher
	queries    *query.Runner
	budget     budget
	turns      turns
	senders    senders
	lineages   sync.Map // of *lineage, by peer
	announcer  announcer
	ring       *keyring.Ring
	lastSearch lastSearch
	oldBlocks  *history.Shared
	recalled   *recall.Calls
	sightings  *sighting.Book
	callers    callers
	moves      moveRequests
	unheard    unheard
	renewals   *renewals.Log
	// acknowledging has a value while a block is read for anyone who asks.
	acknowledging chan struct{}
	// checks has a value for each call of Config.Current that has not returned.
	checks chan struct{}
	// building has one for each answer to a relay's read that is being made.
	building chan struct{}
	// mayRetire has a value when retireForEver should look.
	mayRetire   chan struct{}
	retiredLeft atomic.Pointer[ledgerv1.TroubleReport]
	// readers are the goroutines that receive from Carry streams, fetch keys and write the sightings.
	readers  sync.WaitGroup
	stopRing context.CancelFunc
}

// New returns a host, which answers Unavailable until Start.
func New(config Config) (*Host, error) {
	if config.Broker == nil || config.Verifiers == nil || config.Blocks == nil || config.BlockSteps <= 0 ||
		config.BlockBytes <= 0 {
		return nil, errors.New("a host needs a broker, verifiers, a history and a block capacity")
	}
	if err := envelope.Usable(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	ring, err := keyring.Open(config.Keyring, config.Logger)
	if err != nil {
		return nil, fmt.Errorf("read the decryption keys: %w", err)
	}
	h := &Host{
		config: config, ring: ring, acknowledging: make(chan struct{}, 1), mayRetire: make(chan struct{}, 1),
		checks: make(chan struct{}, mostChecks), building: make(chan struct{}, mostBuilding),
		limits: mempool.Config{
			Target:    txn.Target{Network: config.Network, Ledger: config.Ledger},
			Accept:    config.Broker.MayAccept,
			Verifiers: config.Verifiers, BlockSteps: config.BlockSteps, BlockBytes: config.BlockBytes,
			BatchBytes: config.MaxBatchBytes,
		},
		started: time.Now(), tally: tally.New(time.Now()), renewals: openRenewals(config),
		feed: feed{watchers: watchers{}, pushed: map[string]time.Time{}},
		intake: intake{
			watchers: watchers{}, told: map[string]mempool.Route{}, carriers: map[string]carrier{},
			arrived: make(chan struct{}, 1),
		},
		streams:   streams{open: map[*stream]struct{}{}},
		parking:   parking{enlisted: wake.NewSignal(), dozers: map[*outbox.Box]func(bool){}},
		senders:   senders{byPeer: map[string]*envelope.Sender{}},
		announcer: announcer{boxes: map[*outbox.Box]struct{}{}},
	}
	h.intake.senders, h.limits.NowMs = &h.senders, h.chain.timeMs
	if err := h.watchHandlers(); err != nil {
		return nil, fmt.Errorf("read the orders to skip calls: %w", err)
	}
	if config.Metrics != nil {
		if err := config.Metrics.Register(collector{h}); err != nil {
			return nil, err
		}
	}
	if h.history, err = history.Open(h.historyConfig(), config.Blocks, config.Logger, config.Metrics); err != nil {
		return nil, err
	}
	h.oldBlocks, h.recalled = history.Share(h.history.Block), recall.New(config.Ledger, h.history.Since)
	ctx, stop := context.WithCancel(context.Background())
	h.stopRing = stop
	h.sightings = sighting.Open(h.sightingConfig(), config.Logger)
	h.limits.IsHeld = h.sightings.IsHeld
	h.readers.Go(func() { h.releaseForEver(ctx) })
	h.readers.Go(func() { h.retireForEver(ctx) })
	h.readers.Go(func() { h.sightings.Run(ctx) })
	h.readers.Go(func() { h.sightings.Borrow(ctx, config.Verifiers) })
	h.readers.Go(func() { h.sightings.Spread(ctx, h.Kept) })
	h.readers.Go(func() { h.sightings.KeepVigil(ctx) })
	h.readers.Go(func() { ring.Run(ctx, func() { wake.Raise(h.intake.arrived) }) })
	h.readers.Go(func() { h.watchProgress(ctx) })
	return h, nil
}

// Register adds the LedgerService and the other services of every node to a server,
// whose handlers must learn the caller's key by rpcserver.Caller.
func (h *Host) Register(server *connect.Server) {
	h.ring.Register(server)
	h.sightings.Register(server)
	memberv1connect.RegisterMemberServiceHandler(server, hearingService{memberService{h}})
	h.history.Register(server)
	h.registerMuster(server)
	h.registerCarriage(server)
	tallyv1connect.RegisterTallyServiceHandler(server, tallyService{h})
	unguarded := connect.NewServer()
	ledgerv1connect.RegisterLedgerServiceHandler(unguarded, service{h})
	rpcserver.Guard(server, unguarded, func(ctx context.Context, method string, serve func() error) (err error) {
		defer h.catchUnreadable(&err)
		if err := h.Authorize(ctx, allowedRoles[method]); err != nil {
			return err
		}
		return serve()
	})
}

// service keeps the handlers out of the API that engines see.
type service struct{ *Host }

// Start is called first, with the last final block and the state after the last executed one. Height 0
// is the genesis, whose record needs only a time. Segments are not needed.
func (h *Host) Start(final Final, tip State) {
	view := h.config.Broker.View(tip)
	key, alarmMs := view.OwnKey(), view.AlarmMs()
	h.intake.start(tip, mempool.New(h.limits, view))

	first := h.newPublication(final)
	first.heads = headsIn(h.config.Broker.View(final.State))
	h.chain.prepared = first
	h.Publish(first)
	h.endRests(nil)
	h.setKey(key)
	h.intake.alarm.set(alarmMs, h.intake.arrived)
}

// SetServing with false ends all streams and answers every request with Unavailable, which sends clients to
// another node. It is for a node that is catching up or cut off. The engine's own calls work as before.
func (h *Host) SetServing(serving bool) {
	h.streams.paused.Store(!serving)
	h.review()
	wake.Raise(h.mayRetire)
}

// Close unloads the host for good. The engine calls it last, after its server has returned, and
// releases any Publication that it did not publish with Release.
func (h *Host) Close() {
	h.SetServing(false)
	h.stopRing()
	h.readers.Wait()
	h.Unload()
	h.oldBlocks.Close()
	h.history.Close()
}

// Unload stops serving, and releases the states that the host holds and its mempool. It is for a node
// whose state is about to be replaced, and Start may follow it.
func (h *Host) Unload() {
	h.SetServing(false)
	h.intake.alarm.set(0, nil)
	h.chain.close()
	h.oldBlocks.Forget()
	if h.config.Reads != nil {
		h.config.Reads.Unloaded()
	}
	h.intake.mu.Lock()
	defer h.intake.mu.Unlock()
	if h.intake.tip != nil {
		h.intake.tip.Release()
	}
	h.intake.tip, h.intake.pool = nil, nil
}

func (h *Host) cutsInMicros() []int64 {
	if h.config.Cuts == nil {
		return nil
	}
	now := time.Now()
	var left []int64
	for _, cut := range h.config.Cuts(now) {
		left = append(left, cut.Sub(now).Microseconds())
	}
	return left
}
