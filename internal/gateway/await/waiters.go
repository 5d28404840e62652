// Package await brings outcomes to the requests and call streams that wait for them.
package await

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
)

type callKey struct{ service, key string }

// Settled is an outcome, which shares no bytes with its block, and that block's height and time.
type Settled struct {
	event.Outcome
	Height uint64
	timeMs int64
}

func settledIn(block *ledgerv1.Block, o event.Outcome, name callKey) *Settled {
	o.Peer, o.Pair.To, o.Pair.From, o.Key = strings.Clone(o.Peer), strings.Clone(o.Pair.To), name.service, name.key
	o.Parent, o.Result = bytes.Clone(o.Parent), bytes.Clone(o.Result)
	return &Settled{o, block.Height, block.TimeUnixMs}
}

// Record is the call's record on a ledger.
func (s *Settled) Record(ledger string) *ferryv1.CallStatus {
	return s.Status(ledger, s.Height, s.timeMs)
}

// Waiters finds the requests that wait for one call's outcome, in one pass over each block.
type Waiters struct {
	mu    sync.Mutex
	byKey map[callKey][]*waiter
}

type waiter struct {
	name callKey
	tell func(*Settled)
}

// New returns Waiters with no request.
func New() *Waiters { return &Waiters{byKey: map[callKey][]*waiter{}} }

// watch calls tell, which must not block, if a later block applies the call's outcome. The caller must call stop.
func (w *Waiters) watch(service, key string, tell func(*Settled)) (stop func()) {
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

// Await is watch for a request that waits for nothing else.
func (w *Waiters) Await(service, key string) (outcome <-chan *Settled, stop func()) {
	c := make(chan *Settled, 1)
	return c, w.watch(service, key, func(o *Settled) { c <- o })
}

// Wake must follow the block's publication: a request that starts to watch after it then reads the
// ledger at that height or later, and finds the outcome there.
func (w *Waiters) Wake(block *ledgerv1.Block) error {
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
