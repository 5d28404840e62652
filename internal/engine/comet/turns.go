package comet

import (
	"maps"
	"math"
	"slices"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/comet/mesh"
	"tidewater.example/ferry/internal/host/mempool"
)

// A node lets transactions out to its links only as fast as a quorum's links take them. The rest wait here, where each
// route and each signer has its turn. So a flood delays no other, and whoever has a transaction from this node may
// propose it, since a quorum is about to have it too. See journal/pulling-links.md.

const (
	// A link that is owed crowdedBytes has no room.
	crowdedBytes = 2 * receiptBytes
	// unspread is the position of a transaction that has not been let out.
	unspread = math.MaxUint64
)

// turns is the transactions that wait for room, by their queues in the mempool. The zero value is empty.
type turns struct {
	queues map[string]*turn
	// served is what the last queue to have a turn had had before it. A new queue starts from there.
	served int
	// yields outlast their queues, or a faulty node could have each burst wait anew.
	yields map[string]yield
}

type turn struct {
	txs    []forwarded
	served int
}

func (w *turns) add(t forwarded) {
	name := mempool.QueueOf(t.raw)
	if w.queues == nil {
		w.queues = map[string]*turn{}
	}
	if w.queues[name] == nil {
		w.queues[name] = &turn{served: w.served}
	}
	t.since = time.Now()
	w.queues[name].txs = append(w.queues[name].txs, t)
}

// take gives the turn to the queue that will have had the fewest bytes after it. It reports whether any took it.
func (w *turns) take(now time.Time) (forwarded, bool) {
	name, least := "", math.MaxInt
	for other, q := range w.queues {
		if after := q.served + len(q.txs[0].raw); after < least && !now.Before(w.yields[other].until) {
			name, least = other, after
		}
	}
	if least == math.MaxInt {
		return forwarded{}, false
	}
	q := w.queues[name]
	t := q.txs[0]
	q.txs[0] = forwarded{}
	if w.served, q.served, q.txs = max(w.served, q.served), least, q.txs[1:]; len(q.txs) == 0 {
		// It may be back at once, and must not then start from where it did before.
		w.served = max(w.served, least)
		delete(w.queues, name)
	}
	return t, true
}

// hasRoom reports whether a quorum has room, or all of the connected seats if those are fewer. It needs the lock.
func (f *forwarder) hasRoom() bool {
	connected, crowded := 0, 0
	if f.seats.Own {
		connected++
	}
	for _, peer := range f.seats.Peers {
		if to := f.feeds[peer]; to != nil && !to.copying {
			if connected++; to.owedBytes >= crowdedBytes {
				crowded++
			}
		}
	}
	return crowded == 0 || connected-crowded >= f.seats.Quorum()
}

// letOut gives a transaction its position, and owes it to every peer. It needs the lock, and owes a wakeLinks.
func (f *forwarder) letOut(t forwarded) {
	f.position += uint64(len(t.raw))
	t.position = f.position
	f.bodies.place(t.id, t.position)
	for _, to := range f.feeds {
		to.owe(t)
	}
}

// giveTurns needs the lock.
func (f *forwarder) giveTurns() {
	before := f.position
	for len(f.waiting.queues) > 0 && f.hasRoom() {
		now := time.Now()
		t, taken := f.waiting.take(now)
		if !taken {
			break
		}
		f.bottlenecks.noteTurn(now, now.Sub(t.since))
		f.letOut(t)
	}
	if f.position > before {
		f.wakeLinks()
	}
}

func (f *forwarder) wakeLinks() {
	for _, to := range f.feeds {
		to.Wake()
	}
}

// pull is for a link that has written all that it was given.
func (f *forwarder) pull(to *feed) []mesh.Message {
	f.mu.Lock()
	defer f.mu.Unlock()
	messages := to.next(time.Now())
	f.giveTurns()
	return messages
}

// advance follows a block. No peer is owed its transactions any longer: one that lacks them asks.
func (f *forwarder) advance(height int64, included []hash, seats decide.Seats) {
	if height%(keptHeights/2) == 0 {
		f.bodies.renew(f.host.Pending())
	}
	f.bodies.advance(height, included)
	f.dropLapsed()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seats = seats
	maps.DeleteFunc(f.waiting.yields, func(_ string, y yield) bool { return y.isForgotten(time.Now()) })
	gone := func(t forwarded) bool { return t.note == nil && f.bodies.get(t.id).raw == nil }
	for _, to := range f.feeds {
		to.revise(func(queue []forwarded) []forwarded { return slices.DeleteFunc(queue, gone) })
		maps.DeleteFunc(to.sent, func(_ hash, at time.Time) bool { return time.Since(at) >= crossing })
	}
	f.giveTurns()
}

// dropLapsed ends the wait of what has left the mempool, whose bounds are thus those of the turns too.
func (f *forwarder) dropLapsed() {
	f.mu.Lock()
	waits, listed := len(f.waiting.queues) > 0, time.Now()
	f.mu.Unlock()
	if !waits {
		return
	}
	pending := map[hash]bool{}
	for _, tx := range f.host.Pending() {
		id, _ := f.bodies.identify(tx.Raw)
		pending[id] = true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, q := range f.waiting.queues {
		q.txs = slices.DeleteFunc(q.txs, func(t forwarded) bool {
			lapsed := t.since.Before(listed) && !pending[t.id]
			if lapsed {
				f.bodies.place(t.id, 0)
				f.waiting.noteSpared(name, len(t.raw))
			}
			return lapsed
		})
		if len(q.txs) == 0 {
			delete(f.waiting.queues, name)
		}
	}
}
