package host

import (
	"runtime"
	"slices"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host/muster"
	"tidewater.example/ferry/internal/host/outbox"
)

// watchers lists, for each peer, the streams that watch one direction of its route.
type watchers map[string][]watcher

type watcher struct {
	outbox     *outbox.Box
	deliveries bool
}

func (w watchers) set(box *outbox.Box, watch *ledgerv1.Watch) {
	peer := watch.GetPeer()
	list := slices.DeleteFunc(w[peer], func(old watcher) bool { return old.outbox == box })
	if watch.GetInterest() != ledgerv1.Interest_INTEREST_UNSPECIFIED {
		list = append(list, watcher{box, watch.GetInterest() == ledgerv1.Interest_INTEREST_DELIVERIES})
	}
	w[peer] = list
	if len(list) == 0 {
		delete(w, peer)
	}
}

// feed pushes the outgoing routes' segments to relays. A watcher is answered with one head and then
// pushed every later one, because both happen under the lock.
type feed struct {
	mu       sync.Mutex
	watchers watchers
	heads    map[string]*ledgerv1.Head
	// pushed is when each peer's head was published.
	pushed map[string]time.Time
	// These have locks of their own.
	readers routeReaders
	roll    muster.Roll
}

func (f *feed) watch(box *outbox.Box, watch *ledgerv1.Watch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.watchers.set(box, watch)
	if watch.GetInterest() != ledgerv1.Interest_INTEREST_UNSPECIFIED {
		box.AddHead(headOf(f.heads, watch.GetPeer()))
	}
}

func (f *feed) publish(heads map[string]*ledgerv1.Head, pushes []push) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heads = heads
	now := time.Now()
	for _, push := range pushes {
		f.pushed[push.bare.GetPeer()] = now
		for _, w := range f.watchers[push.bare.GetPeer()] {
			w.outbox.AddHead(push.to(w))
		}
	}
	f.wake(pushes)
}

// carried reports whether a relay takes a route's deliveries from this node.
func (f *feed) carried(peer string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.watchers[peer], func(w watcher) bool { return w.deliveries })
}

// head returns a route's head, which may be nil, and its age as a brief gives it.
func (f *feed) head(peer string) (head *ledgerv1.Head, ageMs uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if pushed, known := f.pushed[peer]; known {
		ageMs = uint64(time.Since(pushed).Milliseconds()) + 1
	}
	return f.heads[peer], ageMs
}

// wake comes last, so that a relay gets the whole block in one write. Carriers are served before
// anyone else is woken: only their delay can cost a block.
func (f *feed) wake(pushes []push) {
	for _, carriers := range []bool{true, false} {
		for _, push := range pushes {
			for _, w := range f.watchers[push.bare.GetPeer()] {
				if w.deliveries == carriers {
					w.outbox.Wake()
				}
			}
		}
		if carriers && len(pushes) > 0 {
			runtime.Gosched()
		}
	}
}
