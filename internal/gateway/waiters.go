package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
)

type callKey struct{ service, key string }

// settled is an outcome and the block that applied it.
type settled struct {
	event.Outcome
	height uint64
}

// waiters finds the requests that wait for one call's outcome, in one pass over each block.
type waiters struct {
	mu    sync.Mutex
	byKey map[callKey][]chan settled
}

func newWaiters() *waiters { return &waiters{byKey: map[callKey][]chan settled{}} }

// watch reports the call's outcome if a later block applies it. The caller must call stop.
func (w *waiters) watch(service, key string) (outcome <-chan settled, stop func()) {
	name, c := callKey{service, key}, make(chan settled, 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.byKey[name] = append(w.byKey[name], c)
	return c, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.byKey[name] = slices.DeleteFunc(w.byKey[name], func(other chan settled) bool { return other == c })
		if len(w.byKey[name]) == 0 {
			delete(w.byKey, name)
		}
	}
}

// wake must follow the block's publication: a request that starts to watch after it then reads the
// ledger at that height or later, and finds the outcome there.
func (w *waiters) wake(block *ledgerv1.Block) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.byKey) == 0 {
		return nil
	}
	for outcome, err := range event.Outcomes(block.Outcomes) {
		if err != nil {
			return fmt.Errorf("outcomes of block %d: %w", block.Height, err)
		}
		name := callKey{outcome.Pair.From, outcome.Key}
		for _, c := range w.byKey[name] {
			c <- settled{outcome, block.Height}
		}
		delete(w.byKey, name)
	}
	return nil
}

// beginWait moves a request that is about to wait for an outcome from its token's requests to the waits for the peer.
// So a peer that is down fills no room but its own (P5). Unless it fails, the caller must call end.
func (g *gateway) beginWait(ctx context.Context, peer string) (end func(), ok bool) {
	t := grantOf(ctx)
	entry, _ := t.waits.LoadOrStore(strings.Clone(peer), new(atomic.Int64))
	own := entry.(*atomic.Int64)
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
