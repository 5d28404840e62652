package documents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	sweepEvery = 10 * time.Minute
	// sweepsAtOnce lets a sweep keep up with some hundred documents a second in a bucket.
	sweepsAtOnce = 32
	// looseFor is how long a document may lie in the store with no call.
	looseFor = 24 * time.Hour

	// A loose folder's marks are the ID of its document, and these.
	looseFolder = "~loose/"
	// openMark is an upload's, whose ID is not known yet.
	openMark = "open"
	// sweptMark says that such an upload is being destroyed. A gateway of release 0.7.0 heeds nothing else.
	sweptMark = "swept"
	// sinceMark comes before the ledger's time in milliseconds, if the store has dated the others too early.
	sinceMark = "since."
)

func marksOf(service, folder string) string { return looseFolder + partsOf(service, folder) }

func (s shelf) mark(ctx context.Context, service, folder, mark string) error {
	return s.put(ctx, marksOf(service, folder)+mark, nil)
}

// marks are those of one folder.
type marks struct {
	ids         []document.ID
	open, swept bool
	// written is by the store's clock, and since by the ledger's.
	written, since time.Time
}

func (m *marks) add(object blob.Object) {
	mark := path.Base(object.Name)
	if mark == sweptMark {
		m.swept = true
		return
	}
	m.open, m.written = m.open || mark == openMark, later(m.written, object.Written)
	if id, err := document.ParseID(mark); err == nil {
		m.ids = append(m.ids, id)
	} else if ms, err := strconv.ParseInt(strings.TrimPrefix(mark, sinceMark), 10, 64); err == nil {
		m.since = later(m.since, time.UnixMilli(ms))
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (s shelf) marks(ctx context.Context, service, folder string) (m marks, _ error) {
	objects, err := s.list(ctx, marksOf(service, folder))
	for _, object := range objects {
		m.add(object)
	}
	return m, err
}

// date returns a folder's marks, which were just written, once a store's clock that is behind cannot age them.
func (k *Keeper) date(ctx context.Context, service, folder string) (marks, error) {
	m, err := k.shelf.marks(ctx, service, folder)
	if now := k.gateway.LedgerTime(); err == nil && now.Sub(later(m.written, m.since)) > sweepEvery {
		err = k.shelf.mark(ctx, service, folder, fmt.Sprint(sinceMark, now.UnixMilli()))
	}
	return m, err
}

func (k *Keeper) sweepForEver(ctx context.Context) {
	// steadyAt is when a day will have passed since the gateway's clock last leapt, by the clock that never does.
	var steadyAt time.Time
	for last, pause := time.Now(), time.Duration(0); wake.Sleep(ctx, pause); pause = sweepEvery {
		now := time.Now()
		if now.Round(0).Sub(last.Round(0))-now.Sub(last) > sweepEvery {
			steadyAt = now.Add(looseFor)
		}
		last = now
		if err := k.sweep(ctx, now, now.After(steadyAt)); err != nil && ctx.Err() == nil {
			k.Logger.Error("cannot sweep documents", "error", err)
		}
	}
}

// sweeper is one sweep.
type sweeper struct {
	*Keeper
	// now is by the gateway's clock, which counts only if it is steady.
	now       time.Time
	steady    bool
	storeTime func() (time.Time, error)
	claimed   search
}

// sweep looks at the folders that no call is known to have had. So its cost does not follow what the store keeps.
func (k *Keeper) sweep(ctx context.Context, now time.Time, steady bool) error {
	objects, err := k.shelf.listAll(ctx, looseFolder)
	if err != nil {
		return err
	}
	folders := map[string]*marks{}
	for _, object := range objects {
		name := strings.TrimPrefix(path.Dir(object.Name), looseFolder)
		folders[name] = cmp.Or(folders[name], new(marks))
		folders[name].add(object)
	}
	s := &sweeper{Keeper: k, now: now, steady: steady}
	s.storeTime = sync.OnceValues(func() (time.Time, error) { return k.store.try(ctx) })
	var sweeping errgroup.Group
	sweeping.SetLimit(sweepsAtOnce)
	for name, m := range folders {
		service, folder, _ := strings.Cut(name, "/")
		young := now.Sub(m.written) < sweepEvery // Its writer may be at work.
		if _, foreign := document.ParseID(folder); foreign == nil && !young && ctx.Err() == nil {
			sweeping.Go(func() error { return s.sweepFolder(ctx, service, folder, m) })
		}
	}
	return sweeping.Wait()
}

// isOverdue reports whether a day has passed by the gateway's clock, the ledger's and the store's alike. It lists the
// marks again, since their upload may have gone on.
func (s *sweeper) isOverdue(ctx context.Context, service, folder string, m *marks) (bool, error) {
	if !s.steady || s.now.Sub(m.written) < looseFor {
		return false, nil
	}
	stored, err := s.storeTime()
	if isFull(err) { // It cannot tell its time, and the sweep is how it gets room.
		stored = s.now
	} else if err != nil {
		return false, err
	}
	again, err := s.shelf.marks(ctx, service, folder)
	written := later(m.written, again.written)
	return err == nil && min(s.now.Sub(written), stored.Sub(written),
		s.gateway.LedgerTime().Sub(later(written, later(m.since, again.since)))) >= looseFor, err
}

func (s *sweeper) sweepFolder(ctx context.Context, service, folder string, m *marks) error {
	sealed, err := s.shelf.sealedFor(ctx, service, folder, m.ids)
	done := err == nil
	switch {
	case err != nil:
	case len(sealed) > 0:
		for _, id := range sealed {
			decided, failure := s.sweepDocument(ctx, copyName{service, id}, folder, m)
			done, err = done && decided, cmp.Or(err, failure)
		}
	case m.open || len(m.ids) == 0:
		done, err = s.sweepUpload(ctx, service, folder, m)
	default:
		name := copyName{service, m.ids[0]}
		if done, err = s.dropTransfer(ctx, name, folder); errors.Is(err, errShared) {
			done, err = s.sweepDocument(ctx, name, folder, m)
		}
	}
	if err != nil || !done {
		return err
	}
	return s.shelf.destroy(ctx, marksOf(service, folder))
}

// sealedFor returns the documents that have a folder, by its records or by the head of one of those that are named.
func (s shelf) sealedFor(ctx context.Context, service, folder string, named []document.ID) ([]document.ID, error) {
	r, err := s.records(ctx, service, folder)
	if err != nil || len(r.claims) > 0 {
		return r.claims, err
	}
	for _, id := range named {
		if h, err := s.readHead(ctx, copyName{service, id}); err == nil && h.folder == folder {
			return []document.ID{id}, nil
		} else if err != nil && !isLost(err) {
			return nil, err
		}
	}
	return nil, nil
}

// sweepDocument has the ledger erase a document that is overdue, which it does only if no call has had it.
func (s *sweeper) sweepDocument(ctx context.Context, name copyName, folder string, m *marks) (decided bool, _ error) {
	record, err := s.record(ctx, name)
	if err != nil || record.Held {
		return err == nil, err
	}
	if s.mayStray(record) && !record.Wanted {
		if isStray, err := s.sweepStray(ctx, name, folder); isStray || err != nil {
			return err == nil, err
		}
	}
	if record.Erasure == nil {
		if overdue, err := s.isOverdue(ctx, name.service, folder, m); !overdue {
			return false, err
		}
		reply := s.own(ctx, name.service, txn.Sweep, 0, name.id[:])
		if reply.Code == event.TooLate || reply.Code == event.InUse {
			return false, nil
		} else if reply.Failure != nil {
			return false, failed(reply.Failure)
		}
	}
	return true, s.shelf.wipe(ctx, name, &s.claimed)
}

// sweepUpload takes one that never ended.
func (s *sweeper) sweepUpload(ctx context.Context, service, folder string, m *marks) (bool, error) {
	if overdue, err := s.isOverdue(ctx, service, folder, m); !overdue {
		return false, err
	}
	return s.shelf.abandonUpload(ctx, service, folder)
}

var errShared = errors.New("only an erasure can destroy the folder")

// dropTransfer destroys what has come of a document that is no longer wanted, which no quota counts. That is no
// erasure, so a later call can bring the document.
func (k *Keeper) dropTransfer(ctx context.Context, name copyName, folder string) (done bool, _ error) {
	record, err := k.record(ctx, name)
	if err != nil || record.Wanted {
		return false, err
	}
	r, err := k.shelf.records(ctx, name.service, folder)
	if err != nil || record.Held && !r.abandoned {
		return err == nil, err
	}
	sealed, err := k.shelf.sealedFor(ctx, name.service, folder, []document.ID{name.id})
	if err != nil || sealed != nil {
		return false, err
	}
	if parts, err := k.shelf.parts(ctx, name.service, folder); err != nil || len(parts) == 0 {
		return err == nil, err
	} else if folder == name.id.String() {
		return false, errShared
	}
	return k.shelf.abandon(ctx, name.service, folder)
}
