package documents

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// A call waits for callWait at most for the store, since others may be behind it on its stream. Its look-up goes
	// on, so that the next attempt finds the answer. A vote or a completion holds up nothing else.
	callWait, resultWait = 250 * time.Millisecond, 5 * time.Second
	maxLookups           = 256
)

// lookups are the reads of heads that are in progress for operations.
type lookups struct {
	mu   sync.Mutex
	open map[copyName]*lookup
}

type lookup struct {
	began time.Time
	done  chan struct{}
	// size is zero if the store lacks the document.
	size uint64
	err  error
}

var errSlowStore = errors.New("it is slow to answer")

func (k *Keeper) lookUp(name copyName) *lookup {
	all := &k.lookups
	all.mu.Lock()
	defer all.mu.Unlock()
	if l := all.open[name]; l != nil {
		return l
	}
	l := &lookup{began: time.Now(), done: make(chan struct{})}
	if size, known := k.sizes.Get(name); known || len(all.open) == maxLookups {
		if l.size = size; !known {
			l.err = errSlowStore
		}
		close(l.done)
		return l
	}
	if all.open == nil {
		all.open = map[copyName]*lookup{}
	}
	all.open[name] = l
	go func() {
		switch h, err := k.shelf.readHead(context.Background(), name); {
		case err == nil:
			l.size = h.Size
			k.sizes.Add(name, h.Size)
		case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged):
			l.err = err
		}
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.open, name)
		close(l.done)
	}()
	return l
}

func (l *lookup) await(ctx context.Context, wait time.Duration) (uint64, error) {
	select {
	case <-l.done:
	case <-ctx.Done():
	case <-time.After(time.Until(l.began.Add(wait))):
	}
	select {
	case <-l.done:
		return l.size, l.err
	default:
		return 0, errSlowStore
	}
}

// Vouch gives each attachment of the entries its size, which tells the ledger that the document is durable (A2). One
// that the store lacks keeps a size of zero, and the ledger refuses its call unless that is saved already.
func (k *Keeper) Vouch(ctx context.Context, entries []submit.Entry) {
	type claim struct {
		entry *submit.Entry
		ref   *document.Ref
		*lookup
	}
	var claims []claim
	for i := range entries {
		e := &entries[i]
		for _, refs := range e.Op.Attached() {
			for at := range refs {
				if e.Failure == nil && k.Store != nil {
					claims = append(claims, claim{e, &refs[at], k.lookUp(copyName{e.Op.Service, refs[at].ID})})
				}
			}
		}
	}
	for _, c := range claims {
		wait := resultWait
		if c.entry.Op.Kind == txn.Send {
			wait = callWait
		}
		var err error
		if c.ref.Size, err = c.await(ctx, wait); err != nil {
			c.entry.Failure = cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, callWait,
				cause.Invalid("the store of documents cannot tell whether it has %s: %.200v", c.ref.ID, err).Message)
		}
	}
}
