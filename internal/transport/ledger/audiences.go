package ledger

import (
	"context"
	"maps"
	"slices"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// mostFollowed is a quarter of the requests that a link to a node takes. Each topic keeps one open.
const mostFollowed = 256

type incomingHandler = func([]*ledgerv1.IncomingCall)

// A topic is the calls to a service, or the receipts for its own.
type topic struct {
	service  string
	receipts bool
}

// audiences follows each topic once, however many listen to it. Topics past mostFollowed wait for a place, and their
// listeners hear of each call from its block meanwhile.
type audiences struct {
	mu      sync.Mutex
	byTopic map[topic]*audience
	places  chan struct{}
}

type audience struct {
	listeners map[*incomingHandler]bool
	end       context.CancelFunc
}

// listen returns once ctx has ended. handle may still be running then, or be about to.
func (all *audiences) listen(
	ctx context.Context, t topic, handle incomingHandler, follow func(context.Context, incomingHandler),
) {
	all.mu.Lock()
	if all.byTopic == nil {
		all.byTopic, all.places = map[topic]*audience{}, make(chan struct{}, mostFollowed)
	}
	a := all.byTopic[t]
	if a == nil {
		during, end := context.WithCancel(context.WithoutCancel(ctx))
		a = &audience{map[*incomingHandler]bool{}, end}
		all.byTopic[t] = a
		go all.serve(during, a, follow)
	}
	a.listeners[&handle] = true
	all.mu.Unlock()

	<-ctx.Done()
	all.mu.Lock()
	defer all.mu.Unlock()
	if delete(a.listeners, &handle); len(a.listeners) == 0 {
		delete(all.byTopic, t)
		a.end()
	}
}

func (all *audiences) serve(ctx context.Context, a *audience, follow func(context.Context, incomingHandler)) {
	select {
	case all.places <- struct{}{}:
		defer func() { <-all.places }()
	case <-ctx.Done():
		return
	}
	follow(ctx, func(calls []*ledgerv1.IncomingCall) {
		all.mu.Lock()
		listeners := slices.Collect(maps.Keys(a.listeners))
		all.mu.Unlock()
		for _, handle := range listeners {
			(*handle)(calls)
		}
	})
}

// Incoming is the Client's. Those who ask alike share the calls, and must not change them.
func (l *Lasting) Incoming(ctx context.Context, request *ledgerv1.IncomingRequest, handle incomingHandler) {
	t := topic{request.GetService(), request.GetReceipts()}
	l.audiences.listen(ctx, t, handle, func(ctx context.Context, tell incomingHandler) {
		l.onEach(ctx, func(ctx context.Context, c *Client) { c.Incoming(ctx, request, tell) })
	})
}
