package documents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/spare"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// A want is one gateway's. The others leave it to that one for so long, and a little longer if it is large.
	standby, longestStandby, standbyRate = time.Second, 3 * time.Second, 100 << 20
	// The ledger is told of a trouble that has lasted so long, and then of another no more often than troubleEvery.
	troubleAfter, troubleEvery = 3 * time.Second, time.Minute
	// freshFor is how long a want that has been read is taken to stand.
	freshFor = 50 * time.Millisecond
)

// fetch is the work on one want.
type fetch struct {
	*Keeper
	*lender
	// want is as it was at readAt.
	want   *ledgerv1.Transfer
	readAt time.Time
	secret document.Secret
	// head has no manifest until the peer has shown that it has one.
	head head
	// helping says that the want is another gateway's, which begins at the first part. This one begins at the last.
	helping bool
	// sealed says that the folder is the document's already, and whole that the store has it all.
	sealed, whole bool
	// checked says that the parts which the store had before have been read. spoilt are those to fetch again.
	checked bool
	spoilt  []int
}

// meet has a want worked on until the ledger no longer has it.
func (k *Keeper) meet(ctx context.Context, tasks *sync.WaitGroup, want *ledgerv1.Transfer) {
	k.wanted.Inc()
	now := time.Now()
	t := &task{number: want.Number, due: now, movedAt: now}
	own, gateways := registry.Key(identity.Public(k.Key)), k.gateway.Registry().Gateways
	if t.helping = len(gateways) > 0 && gateways[want.Number%uint64(len(gateways))].Key != own; t.helping {
		t.due = now.Add(min(standby+time.Duration(want.Size)*time.Second/standbyRate, longestStandby))
	} else {
		t.fetch = &fetch{want: want, readAt: now}
	}
	k.lender(want.Peer).wants.add(ctx, tasks, t)
}

// try takes one step of a want.
func (k *Keeper) try(ctx context.Context, l *lender, t *task) (over, moved bool) {
	f := cmp.Or(t.fetch, new(fetch))
	f.Keeper, f.lender, f.helping = k, l, t.helping
	over, err := f.advance(ctx, t.number)
	if f.readAt, t.fetch, t.due = (time.Time{}), f, time.Now(); over {
		k.wanted.Dec()
		return true, true
	} else if err == nil {
		t.failures, t.movedAt = 0, t.due
		return false, true
	}
	lasting := time.Since(t.movedAt) > troubleAfter && time.Since(t.toldAt) > troubleEvery
	if lasting && f.want != nil && ctx.Err() == nil {
		t.toldAt = time.Now()
		f.tell(ctx, err)
	}
	if f.head.Manifest == nil {
		t.fetch = nil
	}
	// Each of the ledger's nodes gets a try before the pause grows.
	t.due = time.Now().Add(min(firstRetry<<min(t.failures/len(k.Nodes.Get()), 10), lastRetry))
	t.failures++
	return false, false
}

func troubleOf(text string) []byte {
	return []byte(strings.ToValidUTF8(text[:min(len(text), txn.TroubleBytes)], ""))
}

// tell has `ferry trace` and `ferry doctor` show why the document does not come.
func (f *fetch) tell(ctx context.Context, err error) {
	if now := time.Now().Unix(); f.loggedAt.Swap(now) != now {
		f.Logger.Warn("a document does not arrive", "service", f.want.Service, "id", f.head.id, "peer", f.want.Peer,
			"error", err)
	}
	if trouble := troubleOf(strings.ReplaceAll(err.Error(), "unavailable: ", "")); string(trouble) != f.want.Trouble {
		f.own(ctx, f.want.Service, txn.Troubled, f.want.Number, trouble) // If that is lost, the next is not.
	}
}

// report says how the want has ended.
func (f *fetch) report(ctx context.Context, action txn.Action, body []byte) (over bool, err error) {
	reply := f.own(ctx, f.want.Service, action, f.want.Number, body)
	if reply.Code == event.TooLate {
		f.leave(ctx)
	}
	return reply.Failure == nil || reply.Code == event.TooLate, failed(reply.Failure)
}

var errOverQuota = errors.New("its sender's quota is used up: raise that, or erase some of its documents")

var errUnwanted = errors.New("the document is no longer wanted")

// refresh reads the want again, unless it has only just been read.
func (f *fetch) refresh(ctx context.Context, number uint64) error {
	if time.Since(f.readAt) > freshFor {
		res, err := f.read(ctx, &ledgerv1.DocumentsRequest{Want: number})
		if err != nil {
			return err
		} else if len(res.Wants) == 0 {
			return errUnwanted
		}
		f.want, f.readAt = res.Wants[0], time.Now()
	}
	f.head.copyName, f.secret = namesOf(f.want)
	return nil
}

func (f *fetch) advance(ctx context.Context, number uint64) (over bool, err error) {
	if err = f.refresh(ctx, number); err == nil && f.store == nil {
		return f.report(ctx, txn.Unwanted, troubleOf(f.noStore()))
	} else if err == nil && !f.whole {
		err = f.bring(ctx)
	}
	switch {
	case errors.Is(err, errUnwanted):
		f.leave(ctx)
		return true, nil
	case errors.Is(err, errErased):
		return f.report(ctx, txn.Tombstoned, nil)
	case errors.Is(err, errAbandoned):
		f.head.Manifest, f.checked, f.spoilt = nil, false, nil
	case err == nil && f.whole:
		return f.report(ctx, txn.Arrived, f.want.Id)
	}
	return false, err
}

// leave follows a want's end. Parts that this gateway wrote may have landed after an erasure, or be all that came, or
// have made the document whole too late. If it fails, the folder's mark has the sweep do it.
func (f *fetch) leave(ctx context.Context) {
	switch {
	case f.head.Manifest == nil || f.shelf.checkNotErased(ctx, f.head.copyName) != nil:
	case f.whole:
		if record, err := f.record(ctx, f.head.copyName); err == nil && f.mayStray(record) {
			_ = f.reportStray(ctx, f.head.copyName, f.head.Size, f.want.Peer)
		}
	case !f.sealed:
		_, _ = f.dropTransfer(ctx, f.head.copyName, f.head.folder)
	}
}

// bring fetches the next range of parts that the store lacks, and writes the head once it lacks none.
func (f *fetch) bring(ctx context.Context) error {
	if err := f.shelf.checkNotErased(ctx, f.head.copyName); err != nil {
		return err
	} else if f.want.OverQuota {
		return errOverQuota
	}
	first, count := 0, 1
	if f.head.Manifest == nil {
		if err := f.chooseFolder(ctx); err != nil {
			return err
		} else if !f.sealed && f.want.Size <= uint64(f.span.Load())*document.PartBytes {
			count += int((f.want.Size + document.PartBytes - 1) / document.PartBytes) // That saves a round trip.
		}
	} else {
		missing, err := f.missing(ctx)
		if err != nil {
			return err
		} else if len(missing) == 0 {
			return f.finish(ctx)
		}
		first, count = f.nextRange(missing)
	}
	got, err := f.bringPieces(ctx, first, count)
	if err != nil {
		return err
	} else if got == len(f.head.Parts)+1 {
		return f.finish(ctx)
	}
	end := first + got
	f.spoilt = slices.DeleteFunc(f.spoilt, func(position int) bool { return first <= position+1 && position+1 < end })
	return nil
}

func (f *fetch) chooseFolder(ctx context.Context) error {
	h, err := f.shelf.readHead(ctx, f.head.copyName)
	if f.head.folder, f.sealed = h.folder, err == nil; !isLost(err) {
		return err
	}
	home := f.head.id.String()
	begun, err := f.shelf.parts(ctx, f.head.service, home)
	if f.head.folder = home; err == nil && len(begun) == 0 {
		f.head.folder, _, err = f.shelf.present(ctx, f.head.service, nextFolder(home))
	}
	if err == nil && f.head.folder != home {
		err = f.shelf.index(ctx, f.head.copyName, f.head.folder)
	}
	return f.untaken(err)
}

// untaken explains a failure to write, if there is one.
func (f *fetch) untaken(err error) error {
	if err != nil {
		return fmt.Errorf("the store of %s does not take it: %w", f.Ledger, err)
	}
	return nil
}

// missing returns the positions of the parts that the store lacks, or had before and has wrong (A3).
func (f *fetch) missing(ctx context.Context) ([]int, error) {
	stored, err := f.shelf.parts(ctx, f.head.service, f.head.folder)
	missing, present := f.head.survey(stored, time.Time{})
	if err == nil && !f.checked {
		f.spoilt, err = f.shelf.damaged(ctx, &f.head, present)
		f.checked = err == nil
	}
	return slices.Compact(slices.Sorted(slices.Values(append(missing, f.spoilt...)))), err
}

func (f *fetch) finish(ctx context.Context) error {
	if err := f.enrol(ctx, f.want.Service); err != nil {
		return err
	}
	if !f.sealed {
		// Only an erasure can destroy a sealed folder, so a document that has come too late gets none.
		if err := f.refresh(ctx, f.want.Number); err != nil {
			return err
		} else if err := f.shelf.seal(ctx, &f.head); err != nil {
			return err
		}
		f.sealed = true
	}
	err := f.shelf.writeHead(ctx, &f.head)
	f.whole = err == nil
	return err
}

// nextRange returns the pieces of a run of missing parts, from one end or the other.
func (f *fetch) nextRange(missing []int) (first, count int) {
	step := 1
	if f.helping {
		slices.Reverse(missing)
		step = -1
	}
	for count < min(len(missing), int(f.span.Load())) && missing[count] == missing[0]+step*count {
		count++
	}
	return min(missing[0], missing[count-1]) + 1, count
}

// take checks a piece against the ID before any of it is stored.
func (f *fetch) take(
	ctx context.Context, storing *errgroup.Group, cipher document.Cipher, number int, sealed []byte,
) error {
	errFalse := fmt.Errorf("%s, or whoever carries for it, sends bytes that are not the document's", f.want.Peer)
	if number == document.ManifestPiece {
		encoded, errOpen := cipher.Open(document.ManifestPiece, sealed)
		manifest, err := document.DecodeManifest(encoded, f.head.id)
		if errOpen != nil || err != nil || manifest.Size != f.want.Size {
			return errFalse
		}
		if f.head.Manifest == nil && !f.sealed {
			err = f.shelf.markTransfer(ctx, f.head.copyName, f.head.folder, manifest.Size, f.want.Peer)
		}
		if err == nil {
			f.head.Manifest = manifest
		}
		return f.untaken(err)
	}
	kept := append(spare.Get(len(sealed))[:0], sealed...)
	storing.Go(func() error {
		part, err := cipher.Open(uint32(number), kept)
		if err != nil || !f.head.Has(number-1, part) {
			return errFalse
		}
		if err := f.shelf.putPart(ctx, f.head.partName(number-1), part); err != nil {
			return f.untaken(err) // The store's client may still be reading the buffer.
		}
		f.moved.WithLabelValues("fetched").Add(float64(len(part)))
		spare.Put(kept)
		return nil
	})
	return nil
}
