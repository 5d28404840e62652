package relay

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/internal/transport/carriage"
)

// maxErrands bounds those that a relay runs for one ledger, and its probes of each lender. A sound node gives it fewer.
const maxErrands = 16

// longestUnread bounds how long a ledger that does not read holds a place at the lender, whose other peers need it.
const longestUnread = 2 * time.Second

// placesFor returns those of which an errand takes one.
func (l *link) placesFor(fetch *carriagev1.FetchRequest) *semaphore.Weighted {
	if !carriage.IsProbe(fetch) || l.relay.view.Load().ledgers[fetch.GetLender()] == nil {
		return l.errands
	}
	places, _ := l.probes.LoadOrStore(fetch.GetLender(), semaphore.NewWeighted(maxErrands))
	return places.(*semaphore.Weighted)
}

// runErrands fetches other ledgers' documents for the link's node, until ctx ends. They are encrypted from gateway to
// gateway, and the relay only passes them on. A node of an earlier release refuses the stream, and has none.
func (l *link) runErrands(ctx context.Context) {
	r := l.relay
	node, service := l.client.Carriage()
	_ = carriage.Stand(ctx, service, func(errand uint64, fetch *carriagev1.FetchRequest) {
		places := l.placesFor(fetch)
		if !places.TryAcquire(1) {
			return
		}
		l.hold() // A relay that was summoned only for documents stays while they pass.
		r.workers.Go(func() {
			defer l.release()
			defer places.Release(1)
			r.carriage.Supply(r.ctx, node, errand, func(ctx context.Context, take carriage.Take) error {
				return r.borrow(ctx, fetch, take)
			})
		})
	}, r.carriage.EndSupply(node))
}

// borrow passes on a lender's pieces. Once one has waited longestUnread for its taker, it is the last.
func (r *relay) borrow(ctx context.Context, fetch *carriagev1.FetchRequest, take carriage.Take) error {
	nodes := r.view.Load().ledgers[fetch.GetLender()]
	if len(nodes) == 0 {
		return fmt.Errorf("relay %s does not know ledger %.64q", r.config.Name, fetch.GetLender())
	}
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	node := nodes[carriage.Pick("lender", fetch.GetChoice(), len(nodes))]
	return r.carriage.Fetch(ctx, node, fetch, func(piece []byte) error {
		defer time.AfterFunc(longestUnread, leave).Stop()
		return take(piece)
	})
}
