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
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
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
	// maxLoans bounds the errands in progress.
	maxLoans = 64
	// rememberedSizes spare a call the read of its document's head.
	rememberedSizes = 1 << 14
	// storeWait bounds one request to the store.
	storeWait = 30 * time.Second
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
}

// Config describes a Keeper.
type Config struct {
	Ledger string
	// Store is nil if the member has none.
	Store   blob.Store
	Nodes   *ledger.List
	Key     ed25519.PrivateKey
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Keeper is the part of a gateway that deals with documents.
type Keeper struct {
	Config
	gateway Gateway
	shelf   shelf
	links   *carriage.Links
	// news is raised when the ledger may have work, and chores when that may be an erasure.
	news, chores wake.Signal

	transfers quota.Allowance
	// shares has each service's part of transfers, and enrolled the services that are known to be.
	shares, enrolled sync.Map
	sizes            *lru.Cache[copyName, uint64]
	lookups          lookups
	loans            *semaphore.Weighted
	fetches          *semaphore.Weighted
	// lenders has a *lender for each peer that has sent a document.
	lenders sync.Map

	moved  *prometheus.CounterVec
	wanted prometheus.Gauge
	owed   prometheus.Gauge
}

// copyName names a service's copy of a document.
type copyName struct {
	service string
	id      document.ID
}

// New does no I/O.
func New(gateway Gateway, config Config) *Keeper {
	k := &Keeper{
		Config: config, gateway: gateway, shelf: shelf{config.Store}, links: carriage.NewLinks(config.Key),
		news: wake.NewSignal(), chores: wake.NewSignal(), loans: semaphore.NewWeighted(maxLoans),
		fetches: semaphore.NewWeighted(maxFetches),
	}
	k.transfers.Limit = maxAppTransfers
	k.sizes, _ = lru.New[copyName, uint64](rememberedSizes) // The size is positive.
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
	k.owed = metrics.NewGauge(prometheus.GaugeOpts{
		Name: "ferry_gateway_erasures_owed",
		Help: "Erasures that the ledger has logged and the store may not have done.",
	})
	return k
}

// Wake follows a block that has changed the registry, or has left work for gateways.
func (k *Keeper) Wake() { wake.Raise(k.news) }

// Run works until ctx ends. It opens no connection and sets no timer on a ledger that has never had a document.
func (k *Keeper) Run(ctx context.Context) {
	defer k.links.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	begin := sync.OnceFunc(func() {
		tasks.Go(func() { k.lendForEver(ctx) })
		tasks.Go(func() { k.tidyForEver(ctx) })
		tasks.Go(func() { k.recheckForEver(ctx) })
	})
	var known *registry.Registry
	for next, erasures := uint64(1), uint64(0); ; {
		if current := k.gateway.Registry(); current.InForce().Rules >= document.Rules {
			res, failure := k.gateway.Read(ctx, &ledgerv1.DocumentsRequest{WantsFrom: next})
			if failure != nil {
				if !wake.Sleep(ctx, time.Second) {
					return
				}
				continue
			}
			if res.InUse && k.Store != nil {
				begin()
			}
			if res.LastErasure != erasures || current != known {
				wake.Raise(k.chores)
			}
			for _, want := range res.Wants {
				tasks.Go(func() { k.meet(ctx, want) })
			}
			if next, erasures, known = res.NextWant, res.LastErasure, current; res.MoreWants {
				continue
			}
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

func (k *Keeper) record(ctx context.Context, name copyName) (*ledgerv1.DocumentsResponse, error) {
	res, failure := k.gateway.Read(ctx, &ledgerv1.DocumentsRequest{Service: name.service, Id: name.id[:]})
	return res, failed(failure)
}

// enrol has the ledger refuse what an older gateway sends for a service, before the store has a document that its app
// could attach (A2).
func (k *Keeper) enrol(ctx context.Context, service string) error {
	if _, known := k.enrolled.Load(service); known {
		return nil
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
