package documents

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/registry"
)

const (
	// An operation waits for sharedWait at most for the store if others may be behind it. Its look-up goes on, so that
	// the next attempt finds the answer.
	sharedWait, loneWait = 250 * time.Millisecond, 5 * time.Second
	// maxLookups bounds those that are open, and lookupsAtOnce those that are asking the store.
	maxLookups, lookupsAtOnce = 1 << 14, 128
	// lateAnswerLasts is how long an answer or a failure that a call could not wait for is kept for the next attempt.
	lateAnswerLasts = 5 * time.Second
	// soundFor is how long a part is taken not to decay after it was written, or read for a look-up.
	soundFor = 10 * time.Minute
)

// lookups are the checks of documents that are in progress for operations.
type lookups struct {
	turns *semaphore.Weighted
	mu    sync.Mutex
	open  map[copyName]*lookup
}

type lookup struct {
	began time.Time
	done  chan struct{}
	// reading says that the store has answered, and that parts are being read.
	reading atomic.Bool
	// size is zero if the store lacks the document.
	size uint64
	err  error
}

var (
	errSlowStore = errors.New("it is slow to answer")
	errReading   = errors.New("its parts are being checked")
	errOnItsWay  = errors.New("the document is on its way")
)

func (k *Keeper) lookUp(name copyName) *lookup {
	all := &k.lookups
	all.mu.Lock()
	defer all.mu.Unlock()
	if l := all.open[name]; l != nil {
		return l
	}
	l := &lookup{began: time.Now(), done: make(chan struct{})}
	if len(all.open) == maxLookups {
		l.err = errSlowStore
		close(l.done)
		return l
	}
	if all.open == nil {
		all.open = map[copyName]*lookup{}
	}
	all.open[name] = l
	forget := func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.open, name)
	}
	go func() {
		defer close(l.done)
		ctx := context.Background()
		_ = all.turns.Acquire(ctx, 1) // That context never ends.
		yield := sync.OnceFunc(func() { all.turns.Release(1) })
		l.size, l.err = k.sizeToVouch(ctx, name, func() {
			l.reading.Store(true)
			yield()
		})
		if yield(); time.Since(l.began) > sharedWait {
			time.AfterFunc(lateAnswerLasts, forget)
		} else {
			forget()
		}
	}()
	return l
}

// sizeToVouch is zero for a document that the store lacks or has damaged.
func (k *Keeper) sizeToVouch(ctx context.Context, name copyName, reading func()) (uint64, error) {
	size, err := k.shelf.soundSize(ctx, name, reading)
	if size > 0 || err != nil || k.gateway.Registry().InForce().Rules >= registry.GuardedRules {
		return size, err
	}
	// Under rules 7 the ledger would refuse for good a document that has yet to come, or has only just come.
	record, err := k.record(ctx, name)
	if err != nil || record.Erasure != nil || !record.Wanted && !record.Held {
		return 0, err
	} else if record.Wanted {
		return 0, errOnItsWay
	}
	return k.shelf.soundSize(ctx, name, reading)
}

// soundSize is zero unless the store has every part now. Each was checked before the head was written, so only those
// that have been written or doubted since are read, and those that may have decayed. It calls reading before that.
func (s shelf) soundSize(ctx context.Context, name copyName, reading func()) (uint64, error) {
	var objects []blob.Object
	var listing errgroup.Group
	listing.Go(func() (err error) {
		objects, err = s.list(ctx, name.folderName())
		return err
	})
	h, err := s.readHead(ctx, name)
	if err = cmp.Or(listing.Wait(), err); isLost(err) {
		return 0, nil
	}
	var checked time.Time
	var doubted []int
	for _, object := range objects {
		position, foreign := strconv.Atoi(strings.TrimPrefix(object.Name, name.folderName()+doubtPrefix))
		if err == nil && foreign == nil && position >= 0 && position < len(h.Parts) {
			doubted = append(doubted, position)
		}
		if object.Name == name.folderName()+headName {
			checked = object.Written
		}
	}
	if err == nil && (h.folder != name.id.String() || checked.IsZero()) {
		objects, err = s.list(ctx, partsOf(name.service, h.folder))
	}
	if err != nil {
		return 0, err
	}
	stored := partsIn(objects)
	missing, written := h.survey(stored, checked)
	aged := s.aged(&h, stored)
	if unsure := slices.Concat(written, doubted, aged); len(missing) == 0 && len(unsure) > 0 {
		reading()
		missing, err = s.damaged(ctx, &h, slices.Compact(slices.Sorted(slices.Values(unsure))))
	}
	if err != nil || len(missing) > 0 {
		return 0, err
	}
	if len(aged) > 0 {
		s.reread.Store(name, true)
		time.AfterFunc(soundFor, func() { s.reread.Delete(name) })
	}
	return h.Size, nil
}

// aged returns the positions of the parts that may have decayed unseen.
func (s shelf) aged(h *head, stored map[storedPart]blob.Object) (positions []int) {
	if _, lately := s.reread.Load(h.copyName); lately {
		return nil
	}
	for position, hash := range h.Parts {
		if time.Since(stored[storedPart{position, hash}].Written) > soundFor {
			positions = append(positions, position)
		}
	}
	return positions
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
	}
	if l.reading.Load() {
		return 0, errReading
	}
	return 0, errSlowStore
}

// Company says what comes to a gateway with some operations, and would suffer with them.
type Company int

const (
	// Alone is for a request that has one operation.
	Alone Company = iota
	// Shared is for any other.
	Shared
	// Newcomer is for a stream that has only just been opened. It is not sent on to the next gateway, whose store may
	// be failing too, before its other calls have had some time.
	Newcomer
)

// OfStream returns the company of the calls on a stream.
func OfStream(opened time.Time) Company {
	if time.Since(opened) < loneWait {
		return Newcomer
	}
	return Shared
}

// Vouch gives each attachment of the entries its size, which tells the ledger that the document is durable (A2). One
// that the store lacks keeps a size of zero, and the ledger refuses its call unless that is saved already.
func (k *Keeper) Vouch(ctx context.Context, entries []submit.Entry, company Company) {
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
				if e.Failure == nil && k.store != nil {
					claims = append(claims, claim{e, &refs[at], k.lookUp(copyName{e.Op.Service, refs[at].ID})})
				}
			}
		}
	}
	wait := sharedWait
	if company == Alone {
		wait = loneWait
	}
	for _, c := range claims {
		var err error
		if c.ref.Size, err = c.await(ctx, wait); err == nil {
			continue
		}
		// A failure may be this gateway's alone, and clients turn to another only from one that is unavailable.
		why := ferryv1.Cause_CAUSE_UNAVAILABLE
		if company == Newcomer || errors.Is(err, errOnItsWay) || errors.Is(err, errReading) ||
			errors.Is(err, errSlowStore) && time.Since(c.began) < loneWait {
			why = ferryv1.Cause_CAUSE_BACKPRESSURE
		}
		c.entry.Failure = cause.Retryable(why, sharedWait,
			cause.Invalid("the store of documents cannot tell whether it has %s: %.200v", c.ref.ID, err).Message)
	}
}
