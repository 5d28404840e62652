package postgres

import (
	"context"
	"sync"
	"time"

	"tidewater.example/ferry/internal/connect"
)

// The client keeps a row through an outage, and then sends it. So a chain that is stuck with a row which has since been
// cancelled begins again. That costs the pair several round trips, and a chain that moves is therefore left alone: its
// row has left, and the cancel follows it.

const (
	// A row is stuck after so long while the ledger is out of reach, and after reportAfter in any case.
	awayAfter = 2 * time.Second
	// probeEvery spaces the outbox's questions to the ledger, and a line's looks at its cancelled rows.
	probeEvery = 250 * time.Millisecond
)

// probe keeps the time of the ledger's last answer.
func (o *outbox) probe(ctx context.Context) {
	for ok := true; ok; ok = connect.Sleep(ctx, probeEvery) {
		if _, err := o.ledger.Info(ctx); err == nil {
			o.reachedAt.Store(new(time.Now()))
		}
		if o.dozing.Load() { // It has no row to cancel.
			rest(ctx, o.roused, nil)
		}
	}
}

// recalls follows the cancels of the rows that one chain has read as calls.
type recalls struct {
	mu sync.Mutex
	// readAt has those rows until they are answered, and cancelled those of them that have been cancelled.
	readAt, cancelled map[string]time.Time
	// early has the other cancels since the last read began, whose rows that read may yet bring.
	early map[string]bool
	came  chan struct{}
}

func newRecalls() *recalls {
	return &recalls{
		readAt: map[string]time.Time{}, cancelled: map[string]time.Time{}, early: map[string]bool{},
		came: make(chan struct{}, 1),
	}
}

func (r *recalls) beginRead() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.early)
}

func (r *recalls) read(key string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.readAt[key] = time.Now(); r.early[key] {
		r.cancelled[key] = r.readAt[key]
		raise(r.came)
	}
}

func (r *recalls) cancel(keys []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, key := range keys {
		if at, isRead := r.readAt[key]; isRead {
			r.cancelled[key] = at
			raise(r.came)
		} else {
			r.early[key] = true
		}
	}
}

func (r *recalls) answered(key string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.readAt, key)
	delete(r.cancelled, key)
}

// longestWait is that of a cancelled row for its answer, or 0 if there is none.
func (r *recalls) longestWait() (longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for _, at := range r.cancelled {
		longest = max(longest, now.Sub(at), 1)
	}
	return longest
}

// awaitStuckRecall returns errOutdated once a cancelled row is stuck, unless ctx ends first.
func (o *outbox) awaitStuckRecall(ctx context.Context, r *recalls) error {
	for {
		var again <-chan time.Time
		switch waited := r.longestWait(); {
		case waited > reportAfter, waited > awayAfter && time.Since(*o.reachedAt.Load()) > awayAfter:
			return errOutdated
		case waited > 0:
			again = time.After(probeEvery)
		}
		select {
		case <-r.came:
		case <-again:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
