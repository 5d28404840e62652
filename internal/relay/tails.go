package relay

import (
	"context"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// A relay that has changed nodes, or taken over from another, lacks the last block or two of every route, and a hub has
// hundreds. So the reads of such tails share one request, and one round trip. See journal/many-members.md.
const (
	// A route that lacks more than tailSegments has a backlog.
	tailSegments = 16
	// maxTails fit the request that a node accepts, with the longest names.
	maxTails = 1024
	// A request first waits for company, for one part in gatherParts of the round trip.
	gatherParts = 16
)

// tails gathers a link's reads. The zero value is ready.
type tails struct {
	mu sync.Mutex
	// open is the request that is yet to be sent, if there is one.
	open *tailsRequest
}

type tailsRequest struct {
	routes []*ledgerv1.ReadRouteRequest
	// answers are by route. Each is closed when the request has ended.
	answers []chan [][]byte
	// awaited counts the reads that have not returned. The last calls cancel.
	awaited int
	cancel  context.CancelFunc
}

// readTail returns nothing if the node does not give the tail at once, for whatever reason.
func (l *link) readTail(ctx context.Context, route *ledgerv1.ReadRouteRequest) (deliveries [][]byte) {
	answer := make(chan [][]byte, 1)
	defer l.tails.leave(l.joinTails(route, answer))
	select {
	case deliveries = <-answer:
	case <-ctx.Done():
	}
	return deliveries
}

func (l *link) joinTails(route *ledgerv1.ReadRouteRequest, answer chan [][]byte) *tailsRequest {
	l.tails.mu.Lock()
	defer l.tails.mu.Unlock()
	r := l.tails.open
	if r == nil || r.awaited == 0 || len(r.routes) == maxTails {
		ctx, cancel := context.WithCancel(l.ctx)
		r = &tailsRequest{cancel: cancel}
		l.tails.open = r
		l.relay.workers.Go(func() { l.sendTails(ctx, r) })
	}
	r.routes, r.answers, r.awaited = append(r.routes, route), append(r.answers, answer), r.awaited+1
	return r
}

func (t *tails) leave(r *tailsRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.awaited--; r.awaited == 0 {
		r.cancel()
	}
}

// seal lets no more reads join a request.
func (t *tails) seal(r *tailsRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == r {
		t.open = nil
	}
}

func (l *link) sendTails(ctx context.Context, r *tailsRequest) {
	wake.Sleep(ctx, l.roundTrip()/gatherParts)
	// After an error each route is read alone, which reports it if it lasts.
	_ = l.request(ctx, func(ctx context.Context) error {
		l.tails.seal(r)
		return l.client.ReadTails(ctx, r.routes, func(route int, tail [][]byte) { r.answers[route] <- tail })
	})
	l.tails.seal(r)
	for _, answer := range r.answers {
		close(answer)
	}
}
