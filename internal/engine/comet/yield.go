package comet

import (
	"time"

	"tidewater.example/ferry/internal/host/mempool"
)

// A standby relay takes its own node's lag for a slow owner, and brings that node the same backlog. The two nodes would
// then send every segment twice. So the one with the higher key leaves the route to the other, for as long as that
// gets it into blocks. See journal/pulling-links.md.
const (
	yieldFor = 2 * time.Second
	// Blocks must have taken sparedBytes of a queue for it to yield again, so no faulty node holds it up by its word.
	sparedBytes = 512 << 10
)

// A yield is the time for which a queue takes no turn.
type yield struct {
	until time.Time
	// spared counts what has left the queue since the last one began, without a turn.
	spared int
}

// isForgotten spaces the yields that spare nothing, which thus cost a faulty node's victim a fifth of the time.
func (y yield) isForgotten(now time.Time) bool { return now.Sub(y.until) > 4*yieldFor }

func (w *turns) noteSpared(queue string, bytes int) {
	if y, yielded := w.yields[queue]; yielded {
		w.yields[queue] = yield{y.until, y.spared + bytes}
	}
}

// yieldTo follows a large transaction from a senior peer.
func (f *forwarder) yieldTo(raw []byte, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.waiting.queues) == 0 {
		return
	}
	name := mempool.QueueOf(raw)
	if last := f.waiting.yields[name]; f.waiting.queues[name] == nil ||
		last.spared < sparedBytes && !last.isForgotten(now) {
		return
	}
	if f.waiting.yields == nil {
		f.waiting.yields = map[string]yield{}
	}
	until := now.Add(yieldFor)
	f.waiting.yields[name] = yield{until: until}
	// By then the links may be idle, and the ledger too.
	time.AfterFunc(time.Until(until), func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.giveTurns()
	})
}
