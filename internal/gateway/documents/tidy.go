package documents

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// tidyEvery is also how soon a store that was restored from a backup has its erasures done again.
	tidyEvery, sweepEvery = time.Minute, 10 * time.Minute
	// looseFor is how long a document may lie in the store with no call.
	looseFor = 24 * time.Hour
	// recheckEvery is how soon erasures are done again if a backup was copied over the store, and left its bookmark.
	recheckEvery = 24 * time.Hour

	erasuresDone = "~erasures/done"
)

// tidyForEver erases what is due.
func (k *Keeper) tidyForEver(ctx context.Context) {
	var sweptAt time.Time
	for {
		err := errors.Join(k.expire(ctx), k.carryOutErasures(ctx))
		if time.Since(sweptAt) >= sweepEvery {
			sweptAt = time.Now()
			err = errors.Join(err, k.sweep(ctx, sweptAt))
		}
		pause := tidyEvery
		for _, keepMs := range k.gateway.Registry().KeepDocumentsMs {
			pause = min(pause, max(time.Duration(keepMs)*time.Millisecond/10, time.Second))
		}
		if err != nil && ctx.Err() == nil {
			k.Logger.Error("cannot erase or sweep documents", "error", err)
			pause = lastRetry
		}
		select {
		case <-k.chores:
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// expire asks the ledger, whose own clock decides, to erase what is past its service's period.
func (k *Keeper) expire(ctx context.Context) error {
	if len(k.gateway.Registry().KeepDocumentsMs) == 0 {
		return nil
	}
	res, failure := k.gateway.Read(ctx, &ledgerv1.DocumentsRequest{ExpiredByUnixMs: time.Now().UnixMilli()})
	for _, service := range res.GetExpired() {
		// Its erasures wake this loop again, for any that are left.
		if failure := k.own(ctx, service, txn.Expire, 0, nil).Failure; failure != nil {
			return failed(failure)
		}
	}
	return failed(failure)
}

func bookmarkOf(e *ferryv1.Erasure) string { return fmt.Sprintf("%d %s %s", e.Number, e.Service, e.Id) }

// carryOutErasures goes on from the store's own bookmark. So a store that has gone back does them again, and so does
// one whose ledger has gone back and now has another log.
func (k *Keeper) carryOutErasures(ctx context.Context) error {
	bookmark, err := k.shelf.get(ctx, erasuresDone, make([]byte, 256))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var done uint64
	_, _ = fmt.Sscan(string(bookmark), &done) // Without one, none is done.
	for {
		log, failure := k.gateway.Read(ctx, &ledgerv1.DocumentsRequest{ErasuresFrom: max(done, 1)})
		if failure != nil {
			return failed(failure)
		}
		due := log.Erasures
		if done > 0 && (len(due) == 0 || bookmarkOf(due[0]) != string(bookmark)) {
			done = 0
			continue
		} else if done > 0 {
			due = due[1:]
		}
		if k.owed.Set(float64(log.LastErasure - done)); len(due) == 0 {
			return nil
		}
		// One that fails must not keep the others' bytes.
		var errs []error
		for _, e := range due {
			id, _ := document.ParseID(e.Id)
			errs = append(errs, k.shelf.wipe(ctx, copyName{e.Service, id}))
		}
		if err := errors.Join(errs...); err != nil {
			return err
		}
		done, bookmark = due[len(due)-1].Number, []byte(bookmarkOf(due[len(due)-1]))
		if err := k.shelf.put(ctx, erasuresDone, bookmark); err != nil {
			return err
		}
	}
}

// recheckForEver goes through the whole log, apart from the erasures that are due, so that it holds up none.
func (k *Keeper) recheckForEver(ctx context.Context) {
	for from, pause := uint64(1), time.Duration(0); wake.Sleep(ctx, pause); {
		var err error
		switch from, err = k.recheck(ctx, from); {
		case err != nil && ctx.Err() == nil:
			k.Logger.Warn("cannot check that erased documents are gone", "error", err)
			pause = tidyEvery
		case from == 0:
			from, pause = 1, recheckEvery
		default:
			pause = 0
		}
	}
}

// recheck wipes what the store has of one page of the log. It returns where to go on, or zero at the end.
func (k *Keeper) recheck(ctx context.Context, from uint64) (next uint64, _ error) {
	log, failure := k.gateway.Read(ctx, &ledgerv1.DocumentsRequest{ErasuresFrom: from})
	if failure != nil {
		return from, failed(failure)
	}
	for _, e := range log.Erasures {
		id, _ := document.ParseID(e.Id)
		name := copyName{e.Service, id}
		left, err := k.Store.List(ctx, name.folderName())
		if err == nil && len(left) > 0 {
			err = k.shelf.wipe(ctx, name)
		}
		if err != nil {
			return e.Number, err
		}
		next = e.Number + 1
	}
	return next, nil
}

// sweep looks at the folders that no call is known to have had. So its cost does not follow what the store keeps.
func (k *Keeper) sweep(ctx context.Context, now time.Time) error {
	marks, err := k.Store.List(ctx, looseFolder)
	if err != nil {
		return err
	}
	folders := map[string][]blob.Object{}
	for _, mark := range marks {
		folders[path.Dir(mark.Name)] = append(folders[path.Dir(mark.Name)], mark)
	}
	for name, marks := range folders {
		service, folder, _ := strings.Cut(strings.TrimPrefix(name, looseFolder), "/")
		if _, foreign := document.ParseID(folder); foreign == nil && ctx.Err() == nil {
			if failure := k.sweepFolder(ctx, service, folder, marks, now); err == nil {
				err = failure
			}
		}
	}
	return err
}

func idsIn(marks []blob.Object) (ids []document.ID) {
	for _, mark := range marks {
		if id, err := document.ParseID(path.Base(mark.Name)); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func (k *Keeper) sweepFolder(ctx context.Context, service, folder string, marks []blob.Object, now time.Time) error {
	age := looseFor
	for _, mark := range marks {
		if path.Base(mark.Name) != sweptMark {
			age = min(age, now.Sub(mark.Written))
		}
	}
	if age < sweepEvery {
		return nil // Its writer may be at work.
	}
	// The marks of a document that is kept are gone, and an upload that is repeated may have left only its first.
	ids, err := k.shelf.claims(ctx, service, folder)
	if err != nil {
		return err
	}
	ids = append(ids, slices.DeleteFunc(idsIn(marks), func(id document.ID) bool { return slices.Contains(ids, id) })...)
	kept := false
	for _, id := range ids {
		held, undecided, err := k.sweepDocument(ctx, copyName{service, id}, age >= looseFor)
		if err != nil || undecided {
			return err
		}
		kept = kept || held
	}
	if len(ids) == 0 && age < looseFor {
		return nil
	}
	if !kept {
		// An upload that finishes now sees this mark, or else has written its own by the time of the listing.
		if err := k.shelf.mark(ctx, service, folder, sweptMark); err != nil {
			return err
		}
		later, err := k.Store.List(ctx, marksOf(service, folder))
		if err != nil || len(idsIn(later)) != len(idsIn(marks)) {
			return err
		}
		if err := k.Store.Destroy(ctx, partsOf(service, folder)); err != nil {
			return err
		}
	}
	return k.Store.Destroy(ctx, marksOf(service, folder))
}

// sweepDocument has the ledger erase a document that is overdue, which it does only if no call has had it.
func (k *Keeper) sweepDocument(ctx context.Context, name copyName, overdue bool) (held, undecided bool, _ error) {
	record, err := k.record(ctx, name)
	switch {
	case err != nil || record.Held:
		return true, false, err
	case record.Erasure != nil:
	case !overdue:
		return false, true, nil
	default:
		reply := k.own(ctx, name.service, txn.Sweep, 0, name.id[:])
		if reply.Code == event.TooLate || reply.Code == event.InUse {
			return false, true, nil
		} else if reply.Failure != nil {
			return false, true, failed(reply.Failure)
		}
	}
	return false, false, k.shelf.wipe(ctx, name)
}
