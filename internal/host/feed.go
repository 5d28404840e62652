package host

import (
	"slices"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// watchers lists, for each peer, the streams that watch one direction of its route.
type watchers map[string][]watcher

type watcher struct {
	outbox     *outbox
	deliveries bool
}

func (w watchers) set(peer string, box *outbox, interest ledgerv1.Interest) {
	list := slices.DeleteFunc(w[peer], func(old watcher) bool { return old.outbox == box })
	if interest != ledgerv1.Interest_INTEREST_UNSPECIFIED {
		list = append(list, watcher{box, interest == ledgerv1.Interest_INTEREST_DELIVERIES})
	}
	if w[peer] = list; len(list) == 0 {
		delete(w, peer)
	}
}

// feed pushes the outgoing routes' segments to relays. A watcher is answered with one head and then
// pushed every later one, because both happen under the lock.
type feed struct {
	mu       sync.Mutex
	watchers watchers
	heads    map[string]*ledgerv1.Head
}

func (f *feed) watch(box *outbox, peer string, interest ledgerv1.Interest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.watchers.set(peer, box, interest); interest != ledgerv1.Interest_INTEREST_UNSPECIFIED {
		box.addHead(headOf(f.heads, peer))
	}
}

func (f *feed) publish(heads map[string]*ledgerv1.Head, pushes []push) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heads = heads
	for _, push := range pushes {
		for _, w := range f.watchers[push.bare.GetPeer()] {
			if w.deliveries {
				w.outbox.addHead(push.full)
			} else {
				w.outbox.addHead(push.bare)
			}
		}
	}
	// Waking comes last, so that a relay gets the whole block in one write, and carriers come first.
	for _, carriers := range []bool{true, false} {
		for _, push := range pushes {
			for _, w := range f.watchers[push.bare.GetPeer()] {
				if w.deliveries == carriers {
					w.outbox.wake()
				}
			}
		}
	}
}
