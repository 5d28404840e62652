// Package gateway is a ledger's stateless front door for apps and workers.
//
// It checks tokens against the ledger's registry, hands operations to package submit, and turns finalized blocks into
// answers and streams. The goroutine that follows the ledger never waits for an app.
package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/await"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/documents"
	"tidewater.example/ferry/internal/gateway/feed"
	"tidewater.example/ferry/internal/gateway/front"
	"tidewater.example/ferry/internal/gateway/login"
	"tidewater.example/ferry/internal/gateway/offer"
	"tidewater.example/ferry/internal/gateway/quota"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/memlimit"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// Config describes a gateway.
type Config struct {
	Network, Ledger string
	Nodes           *ledger.List
	// Validators is what the machine knows of them.
	Validators light.Origin
	// Witness is nil for a ledger that keeps its own blocks.
	Witness *Witness
	// Key is the gateway's identity towards both apps and the ledger, which must have it registered.
	Key ed25519.PrivateKey
	// Listener is closed when Run returns.
	Listener net.Listener
	Front    front.Options
	// Logins is nil if the gateway takes only secrets.
	Logins *login.Checker
	// Documents is the member's store for them.
	Documents documents.Store
	// Limits should come from LimitsFor. If zero they suit 20,000 steps a second.
	Limits submit.Limits
	// Ready, if set, hears whenever the ledger is found or lost. If it is not found at the start, Ready
	// hears true and at once false, so that a launcher need not wait for a ledger on another machine.
	Ready func(bool)
	// Explain, if set, hears why the gateway is not ready, and "" once it is.
	Explain func(reason string)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// LimitsFor sizes a gateway for its ledger's blocks.
var LimitsFor = submit.LimitsFor

// gateway implements the API.
type gateway struct {
	// askedAfter is the last block after which it has asked for another.
	askedAfter atomic.Uint64
	witness    *Witness
	// noting is set while a block waits for the witness.
	noting atomic.Bool
	// outage is why apps are turned away, or nil. Only watchContact changes it, and lagging asks it to.
	outage  atomic.Pointer[string]
	lagging wake.Signal
	stint   atomic.Pointer[stint]

	// life ends when the gateway stops.
	life    context.Context
	network string
	name    string
	limits  submit.Limits
	// pageWait bounds a page of a listing.
	pageWait time.Duration
	ledger   *ledger.Lasting
	log      *slog.Logger
	metrics  *metrics
	ready    func(bool)
	explain  func(string)

	// started is closed, and access set, once the ledger has first been reached.
	started                  chan struct{}
	access                   atomic.Pointer[access]
	requests, waits, uploads quota.Allowance
	awaited, connections     quota.Allowance
	memory                   quota.Memory
	leveling                 leveling
	expiry                   expiry
	logins                   *login.Checker
	submitter                *submit.Submitter
	feed                     *feed.Feed
	replay, logs             *feed.Replay
	waiters                  *await.Waiters
	verdicts                 await.Verdicts
	lookups                  *lookups
	offers                   *offer.Server
	documents                *documents.Keeper
	queries                  queryTurns
	// fetches has a value for each read of old blocks on the link to the ledger, and inboxReads for each of workers.
	fetches, inboxReads chan struct{}
	// lastRead is the latest block that a read may have come from, which the feed may not have reached.
	lastRead atomic.Uint64
}

func newGateway(cfg Config, client *ledger.Lasting, log *slog.Logger) *gateway {
	g := &gateway{
		network: cfg.Network, name: cfg.Ledger, ledger: client, log: log, started: make(chan struct{}),
		limits: cfg.Limits, pageWait: answerWait, waiters: await.New(), lookups: newLookups(),
		leveling: leveling{turn: make(chan struct{}, 1)}, queries: queryTurns{all: make(chan struct{}, maxQueries)},
		lagging: wake.NewSignal(), explain: func(string) {}, logins: cmp.Or(cfg.Logins, new(login.Checker)),
	}
	g.stint.Store(newStint())
	if cfg.Explain != nil {
		g.explain = cfg.Explain
	}
	g.feed = feed.New(g.limits.Interval, g.quietWait())
	g.replay = feed.NewReplay(g.fetchEach, memlimit.Part(replayParts, replayBytes))
	g.logs = feed.NewReplay(g.fetchEach, 0)
	g.verdicts.Follow = g.followReceipts
	g.offers = offer.New(forWorkers{g}, g.name, g.limits, g.feed, log)
	g.documents = documents.New(forDocuments{g, new(submit.Usage)}, documents.Config{
		Network: g.network, Ledger: g.name, Store: cfg.Documents, Nodes: cfg.Nodes, Key: cfg.Key, Logger: log,
		Metrics: cfg.Metrics,
	})
	g.requests = quota.Allowance{Limit: maxOpenRequests, UnitBytes: requestBytes, Least: leastRequests}
	g.waits = quota.Allowance{Limit: maxOpenWaits, UnitBytes: requestBytes, Least: leastWaits}
	g.uploads = quota.Allowance{Limit: maxUploadBytes, UnitBytes: uploadCopies, Least: leastUploadBytes}
	g.awaited = quota.Allowance{Limit: maxAwaitedBytes, UnitBytes: 1, Least: content.ResponseBytes}
	g.connections = quota.Allowance{
		Limit: int64(rpcserver.MostConnections()), UnitBytes: connectionBytes, Least: leastRequests,
	}
	g.memory.Limit = maxHeldBytes
	g.fetches, g.inboxReads = make(chan struct{}, maxFetches), make(chan struct{}, maxInboxReads)
	return g
}

// Run serves until ctx ends, or the ledger refuses the gateway's key or has gone back. It waits for a ledger that is
// down.
func Run(ctx context.Context, cfg Config) error {
	defer cfg.Listener.Close()
	log := cmp.Or(cfg.Logger, slog.Default())
	cfg.Front.AskCertificate = cfg.Logins != nil && cfg.Logins.TakesCertificates()
	server, err := front.New(cfg.Front, cfg.Key, log, cfg.Metrics)
	if err != nil {
		return err
	}
	client, err := ledger.DialLasting(ledger.Config{
		Network: cfg.Network, Name: cfg.Ledger, Origin: cfg.Validators, Key: cfg.Key,
		Ping: ledgerPing, Patience: readPatience, OnDemand: true, Logger: log,
	}, cfg.Nodes)
	if err != nil {
		return err
	}
	defer client.Close()

	cfg.Limits = cmp.Or(cfg.Limits, LimitsFor(20_000, 32<<20, time.Second, time.Second))
	cfg.Limits.Bytes = memlimit.Part(submittedParts, cfg.Limits.Bytes)
	g := newGateway(cfg, client, log)
	g.witness, server.Trouble = cfg.Witness, g.documents.Trouble
	g.ready = func(ready bool) {
		server.SetServing(ready && g.access.Load() != nil)
		if cfg.Ready != nil {
			cfg.Ready(ready)
		}
	}
	g.metrics = newMetrics(g.feed, cfg.Metrics)
	g.submitter = submit.New(submit.Config{
		Ledger: client, Target: txn.Target{Network: cfg.Network, Ledger: cfg.Ledger}, Key: cfg.Key, Limits: cfg.Limits,
		Logger: log, Metrics: cfg.Metrics,
	})

	services := connect.NewServer(g.judgeExpiry, g.admit, g.withMemory, withReceiving, withAnswerLimit,
		front.WithHeartbeats, content.WithLentCalls)
	ferryv1connect.RegisterGatewayServiceHandler(services, g)
	ferryv1connect.RegisterDocumentServiceHandler(services, g.documents)

	group, running := errgroup.WithContext(ctx)
	g.life = running
	wrap := func(api http.Handler) http.Handler {
		api = g.logins.WithCertificates(documents.WithPlainHTTP(services, api))
		return withWire(g.offers.WithArrivals(quota.WithUploads(&g.uploads, api)))
	}
	group.Go(func() error { g.logins.Run(running); return nil })
	group.Go(func() error { return server.Serve(running, cfg.Listener, services, g.strangerCharge, wrap) })
	group.Go(func() error {
		launched := sync.OnceFunc(func() { g.ready(true) })
		g.explain("the gateway has yet to reach ledger " + g.name + ", and to note its last block on disk")
		err := persist(running, g.start, func(err error) {
			launched()
			g.ready(false)
			log.Warn("waiting for the ledger", "error", err)
		})
		if err != nil {
			return err
		}
		close(g.started)
		g.ready(true)
		g.explain("")
		log.Info("reached the ledger", "ledger", cfg.Ledger, "height", g.feed.Height())
		group.Go(func() error { g.submitter.Run(running); return nil })
		group.Go(func() error { g.submitter.Confirm(running, client.Forwarding()); return nil })
		group.Go(func() error { client.KeepUp(running, g.submitter.Prompt); return nil })
		quiet := time.NewTimer(g.quietWait())
		defer quiet.Stop()
		group.Go(func() error { g.watchContact(running, quiet); return nil })
		group.Go(func() error { g.watchLag(running); return nil })
		group.Go(func() error { g.followUnheard(running); return nil })
		group.Go(func() error { g.askAboutLines(running); return nil })
		group.Go(func() error { g.testify(running); return nil })
		group.Go(func() error { g.documents.Run(running); return nil })
		return g.followToEnd(running, quiet)
	})
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("gateway of %s: %w", cfg.Ledger, err)
	}
	return nil
}
