package history

import (
	"log/slog"
	"sync"
	"time"
)

// troublePause spaces Pebble's attempts. It is well under retryAfter, so trouble that lasts is seen without a gap.
const troublePause = retryAfter / 10

// trouble is a table's latest failure in the background. Pebble tells nobody who waits for a flush, and tries again
// at once and for ever.
type trouble struct {
	logger *slog.Logger

	mu           sync.Mutex
	last         error
	at, warnedAt time.Time
}

// note is called by Pebble, and holds up its next attempt.
func (t *trouble) note(err error) {
	defer time.Sleep(troublePause)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last, t.at = err, time.Now()
	if time.Since(t.warnedAt) > warnEvery {
		t.warnedAt = t.at
		t.logger.Error("a table of the history is failing: if its disk is sound and has room, restart the node, "+
			"which makes a damaged one again", "error", err)
	}
}

func (t *trouble) clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = nil
}

// err returns nil unless Pebble has just failed.
func (t *trouble) err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.at) > retryAfter {
		return nil
	}
	return t.last
}
