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

// yieldTo follows a large transaction from a senior peer.
func (f *forwarder) yieldTo(raw []byte, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.waiting.queues) == 0 {
		return
	}
	q := f.waiting.queues[mempool.QueueOf(raw)]
	if q == nil {
		return
	}
	// After a yield that spared nothing it tries again only rarely, which costs a faulty node's victim a fifth.
	if q.yield.spared >= sparedBytes || now.Sub(q.yield.until) > 4*yieldFor {
		q.yield = yield{until: now.Add(yieldFor)}
	}
}
