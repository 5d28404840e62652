package documents

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
)

const (
	// tidyEvery is how soon a store that was put back has its erasures done again.
	tidyEvery = time.Minute
	// recheckEvery is how often the whole log is gone through, for what no gateway has seen being written.
	recheckEvery = 24 * time.Hour
	wipesAtOnce  = 8
	// sampledErasures are looked at each tidyEvery.
	sampledErasures = 64

	// bookmarksFolder has a folder that names the last entry of the log to be carried out. Its object has the name of
	// the gateway that wrote it. A backup that is copied over the store adds its own bookmark, and the lowest counts.
	bookmarksFolder = "~erasures/through/"
	// owedFolder has SERVICE/ID/ for each entry before that which the store would not destroy.
	owedFolder = "~erasures/owed/"
	// placeholder is the one object of such a folder.
	placeholder = "since"
)

// eraseForEver carries out the log as it grows.
func (k *Keeper) eraseForEver(ctx context.Context) {
	for {
		pause := tidyEvery
		if _, err := k.carryOutErasures(ctx); err != nil && ctx.Err() == nil {
			k.Logger.Error("cannot erase documents", "error", err)
			pause = lastRetry
		}
		select {
		case <-k.erasures:
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

func bookmarkOf(e *ferryv1.Erasure) string {
	return fmt.Sprintf("%s%020d.%s.%s/", bookmarksFolder, e.GetNumber(), e.GetService(), e.GetId())
}

func nameIn(e *ferryv1.Erasure) copyName {
	id, _ := document.ParseID(e.Id)
	return copyName{e.Service, id}
}

// progress is what a gateway remembers of the bookmarks. Only eraseForEver uses it.
type progress struct {
	// through is the gateway's own, and highest has the highest that it has seen of each writer's.
	through uint64
	highest map[string]uint64
	// stuck has those that the store would not destroy.
	stuck []string
}

func numberOf(bookmark string) (number uint64) {
	_, _ = fmt.Sscanf(path.Base(bookmark), "%d.", &number) // Without a number, none is done.
	return number
}

// bookmarks returns the store's, lowest first. No gateway's goes back, so one that has is a backup's. That may have
// been copied while erasures went on, and then has documents from before its bookmark too.
func (k *Keeper) bookmarks(ctx context.Context) (bookmarks []string, err error) {
	var objects []blob.Object
	for tries := 0; len(objects) == 0 && tries < 3; tries++ { // A listing may miss one that is being moved.
		if objects, err = k.shelf.list(ctx, bookmarksFolder); err != nil {
			return nil, err
		}
	}
	p, wentBack := &k.progress, len(objects) == 0 && k.progress.through > 0
	seen := map[string]uint64{}
	for _, object := range objects {
		bookmark, writer := path.Dir(object.Name)+"/", path.Base(object.Name)
		if slices.Contains(p.stuck, bookmark) {
			continue
		}
		highest, known := p.highest[writer]
		wentBack = wentBack || numberOf(bookmark) < p.through && (!known || numberOf(bookmark) <= highest)
		bookmarks, seen[writer] = append(bookmarks, bookmark), max(seen[writer], highest, numberOf(bookmark))
	}
	if maps.Copy(p.highest, seen); wentBack {
		wake.Raise(k.putBack)
	}
	slices.Sort(bookmarks)
	return slices.Compact(bookmarks), nil
}

// carryOutErasures goes on from the store's own bookmark. So a store that has gone back does them again, and so does
// one whose ledger has gone back and now has another log. It returns where it began.
func (k *Keeper) carryOutErasures(ctx context.Context) (from uint64, _ error) {
	bookmarks, err := k.bookmarks(ctx)
	if err != nil {
		return 0, err
	}
	var last *ferryv1.Erasure
	if len(bookmarks) > 0 {
		from = numberOf(bookmarks[0])
	}
	if from > 0 {
		log, err := k.read(ctx, &ledgerv1.DocumentsRequest{ErasuresFrom: from})
		if err != nil {
			return 0, err
		} else if len(log.Erasures) > 0 && bookmarkOf(log.Erasures[0]) == bookmarks[0] {
			last = log.Erasures[0]
		}
	}
	from = last.GetNumber()
	for claimed := new(search); ; {
		log, err := k.read(ctx, &ledgerv1.DocumentsRequest{ErasuresFrom: last.GetNumber() + 1})
		if err != nil {
			return 0, err
		}
		if seen, err := k.store.look(ctx, false); seen == nil && log.LastErasure == 0 {
			return 0, err // A bookmark would mark a place that may not be the store.
		}
		k.health.behind.Store(log.LastErasure - min(log.LastErasure, last.GetNumber()))
		if err := k.wipeAll(ctx, log.Erasures, claimed); err != nil {
			return 0, err
		} else if len(log.Erasures) > 0 {
			last = log.Erasures[len(log.Erasures)-1]
		}
		if err := k.moveBookmark(ctx, bookmarks, bookmarkOf(last)); err != nil {
			return 0, err
		}
		if bookmarks = []string{bookmarkOf(last)}; last.GetNumber() >= log.LastErasure {
			k.health.behind.Store(0)
			return from, nil
		}
	}
}

// moveBookmark goes on past one that is held, as a hold on a whole bucket leaves.
func (k *Keeper) moveBookmark(ctx context.Context, from []string, to string) error {
	if !slices.Contains(from, to) {
		if err := k.shelf.put(ctx, to+k.name, nil); err != nil {
			return err
		}
		k.progress.highest[k.name] = max(k.progress.highest[k.name], numberOf(to))
	}
	k.progress.through = numberOf(to)
	k.progress.stuck = slices.DeleteFunc(slices.Concat(k.progress.stuck, from), func(bookmark string) bool {
		return bookmark == to || k.shelf.destroy(ctx, bookmark) == nil
	})
	return nil
}

func (n copyName) owed() string { return owedFolder + n.folderName() }

// wipeOrOwe fails only if the store neither destroys a document nor takes a note of that.
func (k *Keeper) wipeOrOwe(ctx context.Context, name copyName, claimed *search) (unwiped, _ error) {
	if unwiped = k.shelf.wipe(ctx, name, claimed); unwiped == nil {
		return nil, nil
	}
	if noted, _ := k.shelf.has(ctx, name.owed()+placeholder); !noted {
		if err := k.shelf.put(ctx, name.owed()+placeholder, nil); err != nil {
			return unwiped, unwiped
		}
	}
	wake.Raise(k.debts)
	return unwiped, nil
}

// wipeAll goes on past those that fail.
func (k *Keeper) wipeAll(ctx context.Context, erasures []*ferryv1.Erasure, claimed *search) error {
	var wiping errgroup.Group
	wiping.SetLimit(wipesAtOnce)
	for _, e := range erasures {
		wiping.Go(func() error {
			_, err := k.wipeOrOwe(ctx, nameIn(e), claimed)
			return err
		})
	}
	return wiping.Wait()
}

// payForEver tries again the erasures that are owed.
func (k *Keeper) payForEver(ctx context.Context) {
	for {
		if err := k.pay(ctx); err != nil && ctx.Err() == nil {
			k.Logger.Error("cannot carry out an erasure", "error", err)
		}
		select {
		case <-k.debts:
			wake.Sleep(ctx, time.Second)
		case <-time.After(tidyEvery):
		case <-ctx.Done():
			return
		}
	}
}

func (k *Keeper) pay(ctx context.Context) (first error) {
	notes, err := k.shelf.listAll(ctx, owedFolder)
	if err != nil {
		return err
	}
	left, claimed := uint64(0), new(search)
	for _, note := range notes {
		service, rest, _ := strings.Cut(strings.TrimPrefix(note.Name, owedFolder), "/")
		id, foreign := document.ParseID(path.Dir(rest))
		if foreign != nil {
			continue
		}
		name := copyName{service, id}
		if err := k.shelf.wipe(ctx, name, claimed); err != nil {
			left++
			first = cmp.Or(first, fmt.Errorf("document %s of %s: %w", id, service, err))
		} else {
			first = cmp.Or(first, k.shelf.destroy(ctx, name.owed()))
		}
	}
	k.health.owed.Store(left)
	return first
}

// recheckForEver goes through the whole log, apart from the erasures that are due, so that it holds up none. A store
// that is being put back is gone through often at first, since its copying may last.
func (k *Keeper) recheckForEver(ctx context.Context) {
	pauses := wake.Backoff{First: recheckEvery, Most: recheckEvery}
	for {
		claimed := new(search)
		for from := uint64(1); ; {
			log, err := k.read(ctx, &ledgerv1.DocumentsRequest{ErasuresFrom: from})
			if err == nil {
				err = k.wipeAll(ctx, log.Erasures, claimed)
			}
			if err == nil && len(log.Erasures) == 0 || ctx.Err() != nil {
				break
			} else if err == nil {
				from += uint64(len(log.Erasures))
				continue
			}
			k.Logger.Warn("cannot check that erased documents are gone", "error", err)
			wake.Sleep(ctx, tidyEvery)
		}
		select {
		case <-k.putBack:
			pauses = wake.Backoff{First: tidyEvery, Most: recheckEvery}
		case <-time.After(pauses.Next()):
		case <-ctx.Done():
			return
		}
	}
}

// sampleForEver notices a backup that has brought no bookmark, as one of release 0.7.0 does not.
func (k *Keeper) sampleForEver(ctx context.Context) {
	for wake.Sleep(ctx, tidyEvery) {
		k.sample(ctx)
	}
}

// sample looks for the heads of a run of erased documents. If it fails, so do the other requests to the store, which
// report that.
func (k *Keeper) sample(ctx context.Context) {
	log, err := k.read(ctx, new(ledgerv1.DocumentsRequest))
	if err != nil || log.LastErasure == 0 {
		return
	}
	from := 1 + rand.Uint64N(log.LastErasure-min(log.LastErasure, sampledErasures)+1)
	log, _ = k.read(ctx, &ledgerv1.DocumentsRequest{ErasuresFrom: from})
	for _, e := range log.GetErasures()[:min(len(log.GetErasures()), sampledErasures)] {
		name := nameIn(e)
		if back, err := k.shelf.has(ctx, name.folderName()+headName); err != nil {
			return
		} else if !back {
			continue
		}
		erased, _ := k.shelf.has(ctx, name.tombstone())
		if owed, err := k.shelf.has(ctx, name.owed()+placeholder); erased && !owed && err == nil {
			wake.Raise(k.putBack)
			return
		}
	}
}
