package gateway

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
)

type callKey struct{ service, key string }

// settled is an outcome, which shares no bytes with its block, and that block's height and time.
type settled struct {
	event.Outcome
	height uint64
	timeMs int64
}

func settledIn(block *ledgerv1.Block, o event.Outcome, name callKey) *settled {
	o.Peer, o.Pair.To, o.Pair.From, o.Key = strings.Clone(o.Peer), strings.Clone(o.Pair.To), name.service, name.key
	o.Parent, o.Result = bytes.Clone(o.Parent), bytes.Clone(o.Result)
	return &settled{o, block.Height, block.TimeUnixMs}
}

func (s *settled) status(ledger string) *ferryv1.CallStatus {
	return s.Status(ledger, s.height, s.timeMs)
}

// waiters finds the requests that wait for one call's outcome, in one pass over each block.
type waiters struct {
	mu    sync.Mutex
	byKey map[callKey][]*waiter
}

type waiter struct {
	name callKey
	tell func(*settled)
}

func newWaiters() *waiters { return &waiters{byKey: map[callKey][]*waiter{}} }

// watch calls tell, which must not block, if a later block applies the call's outcome. The caller must call stop.
func (w *waiters) watch(service, key string, tell func(*settled)) (stop func()) {
	own := &waiter{callKey{service, key}, tell}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.byKey[own.name] = append(w.byKey[own.name], own)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		rest := slices.DeleteFunc(w.byKey[own.name], func(other *waiter) bool { return other == own })
		if len(rest) > 0 {
			w.byKey[own.name] = rest
		} else {
			delete(w.byKey, own.name)
		}
	}
}

// await is watch for a request that waits for nothing else.
func (w *waiters) await(service, key string) (outcome <-chan *settled, stop func()) {
	c := make(chan *settled, 1)
	return c, w.watch(service, key, func(o *settled) { c <- o })
}

// wake must follow the block's publication: a request that starts to watch after it then reads the
// ledger at that height or later, and finds the outcome there.
func (w *waiters) wake(block *ledgerv1.Block) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.byKey) == 0 {
		return nil
	}
	for outcome, err := range event.OutcomesIn(block) {
		if err != nil {
			return fmt.Errorf("outcomes of block %d: %w", block.Height, err)
		}
		name := callKey{outcome.Pair.From, outcome.Key}
		if waiting := w.byKey[name]; len(waiting) > 0 {
			own := settledIn(block, outcome, waiting[0].name)
			for _, waiter := range waiting {
				waiter.tell(own)
			}
			delete(w.byKey, name)
		}
	}
	return nil
}

// onStreams is no ledger's name. It stands for the waits of a token's call streams.
const onStreams = "/"

func (t *grant) waitsFor(peer string) *atomic.Int64 {
	entry, _ := t.waits.LoadOrStore(strings.Clone(peer), new(atomic.Int64))
	return entry.(*atomic.Int64)
}

// beginWait moves a request that is about to wait for an outcome from its token's requests to the waits for the peer.
// So a peer that is down fills no room but its own (P5). Unless it fails, the caller must call end.
func (g *gateway) beginWait(ctx context.Context, peer string) (end func(), ok bool) {
	t := grantOf(ctx)
	own := t.waitsFor(peer)
	if !g.waits.take(own, 1) {
		g.waits.giveBack(own, 1)
		return nil, false
	}
	g.requests.giveBack(&t.requests, 1)
	return func() {
		g.waits.giveBack(own, 1)
		g.requests.take(&t.requests, 1) // It has little left to do, and is let in whatever the count.
	}, true
}
