// Package documents keeps a member's documents in its store. It serves them to apps, lends them to peers, fetches those
// that peers' calls and results name, and carries out the ledger's erasures. docs/apps/documents.md describes it from
// the outside.
//
// The ledger's state says what is to be done, and the store has what is done. So a gateway keeps nothing, and any
// gateway finishes what another began.
package documents

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/quota"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// partsAtOnce are on their way to or from the store for one document, and so bound its memory.
	partsAtOnce = 8
	// maxAppTransfers bounds apps' uploads and downloads. One service may have half.
	maxAppTransfers = 64
	// nodeLoans bounds one node's errands in progress, which that node shares out among the relays. Of all nodes'
	// errands, quickLoans read ahead.
	nodeLoans, quickLoans = 128, 64
	// storeWait bounds a small request to the store, destroyWait a folder's destruction, and bulkWait any other.
	storeWait, destroyWait, bulkWait = 30 * time.Second, 2 * time.Minute, 30 * time.Minute
	// Pauses after a failure double between these bounds.
	firstRetry, lastRetry = 10 * time.Millisecond, 5 * time.Second
)

// Gateway is what a Keeper needs of the rest of its gateway.
type Gateway interface {
	// Registered returns a service that the token of an app's request covers.
	Registered(ctx context.Context, name string) (*registry.Service, *ferryv1.Failure)
	// Read reads the ledger as of the gateway's last block, or a later one.
	Read(context.Context, *ledgerv1.DocumentsRequest) (*ledgerv1.DocumentsResponse, *ferryv1.Failure)
	// Submit waits for an operation's block. One that is not the gateway's own comes under the request's token.
	Submit(context.Context, txn.Op) submit.Reply
	// Registry is as of the latest block.
	Registry() *registry.Registry
	// LedgerTime is about the time that a block would have now.
	LedgerTime() time.Time
	// Granted fails if the token of an app's request has changed since it began.
	Granted(context.Context) error
	// Interrupt fails a Receive of an app's request that is in progress.
	Interrupt(context.Context)
}

// Store is a member's store.
type Store struct {
	// Place is nil if the member has none.
	Place blob.Place
	// Named says that an operator has named it. It is then tried at the start, though it may never be used.
	Named bool
	// Inherits reports whether a generation of the ledger takes over a store that has another's mark.
	Inherits func(generation, marked string) bool
}

// Config describes a Keeper.
type Config struct {
	Network, Ledger string
	Store           Store
	Nodes           *ledger.List
	Key             ed25519.PrivateKey
	Logger          *slog.Logger
	Metrics         prometheus.Registerer
}

// Keeper is the part of a gateway that deals with documents.
type Keeper struct {
	Config
	gateway Gateway
	// store is nil if the member has none.
	store    *owned
	shelf    shelf
	health   health
	progress progress
	// name tells its bookmarks from those of other gateways, and from its own before a restart.
	name string
	// latest is the generation that the ledger has last named.
	latest atomic.Pointer[string]
	links  *carriage.Links
	// news is raised when the ledger may have work, and chores when that may be the end of a period.
	news, chores wake.Signal
	// These are raised when the log has grown, when the store owes an erasure, and when it has gone back.
	erasures, debts, putBack wake.Signal

	transfers quota.Allowance
	// shares has each service's part of transfers, and enrolled the services that are known to be.
	shares, enrolled sync.Map
	lookups          lookups
	loans            *semaphore.Weighted
	fetches          *semaphore.Weighted
	// lenders has each peer that has sent a document. Only Run uses the map.
	lenders map[string]*lender

	moved  *prometheus.CounterVec
	wanted prometheus.Gauge
}

// copyName names a service's copy of a document.
type copyName struct {
	service string
	id      document.ID
}

// New does no I/O.
func New(gateway Gateway, config Config) *Keeper {
	k := &Keeper{
		Config: config, gateway: gateway, links: carriage.NewLinks(config.Key),
		news: wake.NewSignal(), chores: wake.NewSignal(), loans: semaphore.NewWeighted(quickLoans),
		erasures: wake.NewSignal(), debts: wake.NewSignal(), putBack: wake.NewSignal(),
		fetches: semaphore.NewWeighted(maxFetches), lenders: map[string]*lender{},
	}
	if config.Store.Place != nil {
		k.store = &owned{
			place: config.Store.Place, network: config.Network, owner: k, inherit: config.Store.Inherits,
			failing: wake.NewSignal(), begun: k.erasures, looking: make(chan struct{}, 1),
		}
		k.shelf = newShelf(k.store)
	}
	k.name, k.progress.highest = rand.Text(), map[string]uint64{}
	k.lookups.turns = semaphore.NewWeighted(lookupsAtOnce)
	k.transfers.Limit = maxAppTransfers
	metrics := promauto.With(config.Metrics)
	k.moved = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "ferry_gateway_document_bytes_total", Help: "Bytes of documents, by the way that they went.",
	}, []string{"way"})
	for _, way := range []string{"uploaded", "downloaded", "lent", "fetched"} {
		k.moved.WithLabelValues(way)
	}
	k.wanted = metrics.NewGauge(prometheus.GaugeOpts{
		Name: "ferry_gateway_documents_wanted", Help: "Peers' documents that have yet to arrive.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ferry_gateway_erasures_owed",
		Help: "Erasures that the ledger has logged and the store may not have done.",
	}, func() float64 { return float64(k.health.behind.Load() + k.health.owed.Load()) })
	return k
}

// Wake follows a block that has changed the registry, or has left work for gateways.
func (k *Keeper) Wake() { wake.Raise(k.news) }

// Run works until ctx ends. It opens no connection and sets no timer on a ledger that has never had a document, but to
// try a store that was named.
func (k *Keeper) Run(ctx context.Context) {
	defer k.links.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if k.store != nil {
		if tasks.Go(func() { k.watchForEver(ctx) }); k.Store.Named {
			wake.Raise(k.store.failing)
		}
	}
	begin := sync.OnceFunc(func() {
		for _, duty := range []func(context.Context){
			k.lendForEver, k.expireForEver, k.eraseForEver, k.payForEver, k.recheckForEver, k.sampleForEver,
			k.sweepForEver,
		} {
			tasks.Go(func() { duty(ctx) })
		}
	})
	var known *registry.Registry
	for next, erasures := uint64(1), uint64(0); ; {
		current := k.gateway.Registry()
		res, err := k.read(ctx, &ledgerv1.DocumentsRequest{WantsFrom: next})
		if err != nil {
			if !wake.Sleep(ctx, time.Second) {
				return
			}
			continue
		}
		if res.InUse && k.store != nil {
			begin()
		}
		if res.LastErasure != erasures || current != known {
			wake.Raise(k.chores)
		}
		if res.LastErasure != erasures {
			wake.Raise(k.erasures)
		}
		for _, want := range res.Wants {
			k.meet(ctx, &tasks, want)
		}
		if next, erasures, known = res.NextWant, res.LastErasure, current; res.MoreWants {
			continue
		}
		select {
		case <-k.news:
		case <-ctx.Done():
			return
		}
	}
}

// failed is a failure as a plain error, or nil.
func failed(failure *ferryv1.Failure) error {
	if failure == nil {
		return nil
	}
	return failureError{failure}
}

type failureError struct{ *ferryv1.Failure }

func (e failureError) Error() string { return e.Message }

// own submits one of the gateway's own operations.
func (k *Keeper) own(ctx context.Context, service string, action txn.Action, want uint64, body []byte) submit.Reply {
	return k.gateway.Submit(ctx, txn.Op{Kind: txn.Document, Service: service, Action: action, Index: want, Body: body})
}

// read notes the generation of each answer, so that the store's mark is judged by the history that an order came from.
func (k *Keeper) read(ctx context.Context, req *ledgerv1.DocumentsRequest) (*ledgerv1.DocumentsResponse, error) {
	res, failure := k.gateway.Read(ctx, req)
	if failure != nil {
		return nil, failed(failure)
	}
	if generation := res.Generation; generation != "" || k.latest.Load() == nil {
		k.latest.Store(&generation)
	}
	return res, nil
}

func (k *Keeper) record(ctx context.Context, name copyName) (*ledgerv1.DocumentsResponse, error) {
	return k.read(ctx, &ledgerv1.DocumentsRequest{Service: name.service, Id: name.id[:]})
}

func (k *Keeper) generation(ctx context.Context) (string, error) {
	if k.latest.Load() == nil {
		if _, err := k.read(ctx, new(ledgerv1.DocumentsRequest)); err != nil {
			return "", err
		}
	}
	return *k.latest.Load(), nil
}

func (k *Keeper) hadStore(ctx context.Context) (bool, error) {
	for _, service := range k.gateway.Registry().Services {
		res, err := k.record(ctx, copyName{service: service.Name})
		if err != nil || res.Enrolled || !res.InUse {
			return res.GetEnrolled(), err
		}
	}
	return false, nil
}

// enrol has the ledger refuse what an older gateway sends for a service, before the store has a document that its app
// could attach (A2).
func (k *Keeper) enrol(ctx context.Context, service string) error {
	if _, known := k.enrolled.Load(service); known {
		return nil
	}
	if err := k.store.hold(ctx); err != nil {
		return err
	}
	res, err := k.record(ctx, copyName{service: service})
	if err == nil && !res.Enrolled {
		err = failed(k.own(ctx, service, txn.Enrol, 0, nil).Failure)
	}
	if err == nil {
		k.enrolled.Store(service, true)
	}
	return err
}
