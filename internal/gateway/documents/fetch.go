package documents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/spare"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// maxFetches bounds those in progress, and peerFetches those from one peer. Each brings rangeParts at most, and
	// then waits behind the others, so a large document holds up no small one for long.
	maxFetches, peerFetches, rangeParts = 48, 6, 32
	// A path has between these bounds to bring a piece. See lender.
	leastPatience, mostPatience = time.Second, time.Minute
	// A want is one gateway's. The others leave it to that one for so long, and a little longer if it is large.
	standby, longestStandby, standbyRate = time.Second, 3 * time.Second, 100 << 20
	// The ledger is told of a trouble that has lasted so long, and then of another no more often than troubleEvery.
	troubleAfter, troubleEvery = 3 * time.Second, time.Minute
)

// lender is what the gateway has learnt of the way to one peer's documents.
type lender struct {
	turns *semaphore.Weighted
	// choice picks a node here, a relay, and a node and a gateway there. It stays until that path fails or crawls.
	choice atomic.Uint32
	// patience doubles when a piece does not come in time, and falls again with quick ones.
	patience atomic.Int64
}

func (k *Keeper) lender(peer string) *lender {
	fresh := &lender{turns: semaphore.NewWeighted(peerFetches)}
	fresh.choice.Store(rand.Uint32())
	fresh.patience.Store(int64(leastPatience))
	known, _ := k.lenders.LoadOrStore(peer, fresh)
	return known.(*lender)
}

// fetch is the work on one want.
type fetch struct {
	*Keeper
	*lender
	want   *ledgerv1.Transfer
	secret document.Secret
	// head has no manifest until the peer has shown that it has one.
	head head
	// helping says that the want is another gateway's, which begins at the first part. This one begins at the last.
	helping bool
	// whole says that the store has it all.
	whole bool
}

// meet works on a want until the ledger no longer has it.
func (k *Keeper) meet(ctx context.Context, want *ledgerv1.Transfer) {
	k.wanted.Inc()
	defer k.wanted.Dec()
	f := &fetch{Keeper: k, lender: k.lender(want.Peer), want: want}
	f.head.copyName, f.secret = namesOf(want)
	own, gateways := registry.Key(identity.Public(k.Key)), k.gateway.Registry().Gateways
	if f.helping = len(gateways) > 0 && gateways[want.Number%uint64(len(gateways))].Key != own; f.helping {
		wake.Sleep(ctx, min(standby+time.Duration(want.Size)*time.Second/standbyRate, longestStandby))
	}
	failures, movedAt, toldAt := 0, time.Now(), time.Time{}
	for fresh := !f.helping; ctx.Err() == nil; fresh = false {
		over, err := f.advance(ctx, fresh)
		if over {
			return
		} else if err == nil {
			failures, movedAt = 0, time.Now()
			continue
		}
		if time.Since(movedAt) > troubleAfter && time.Since(toldAt) > troubleEvery && ctx.Err() == nil {
			toldAt = time.Now()
			f.tell(ctx, err)
		}
		// Each of the ledger's nodes gets a try before the pause grows.
		wake.Sleep(ctx, min(firstRetry<<min(failures/len(k.Nodes.Get()), 10), lastRetry))
		failures++
	}
}

func troubleOf(text string) []byte {
	return []byte(strings.ToValidUTF8(text[:min(len(text), txn.TroubleBytes)], ""))
}

// tell has `ferry trace` and `ferry doctor` show why the document does not come.
func (f *fetch) tell(ctx context.Context, err error) {
	f.Logger.Warn("a document does not arrive", "service", f.want.Service, "id", f.head.id, "peer", f.want.Peer,
		"error", err)
	if trouble := troubleOf(strings.ReplaceAll(err.Error(), "unavailable: ", "")); string(trouble) != f.want.Trouble {
		f.own(ctx, f.want.Service, txn.Troubled, f.want.Number, trouble) // If that is lost, the next is not.
	}
}

// report says how the want has ended.
func (f *fetch) report(ctx context.Context, action txn.Action, body []byte) (over bool, err error) {
	reply := f.own(ctx, f.want.Service, action, f.want.Number, body)
	return reply.Failure == nil || reply.Code == event.TooLate, failed(reply.Failure)
}

var errOverQuota = errors.New("its sender's quota is used up: raise that, or erase some of its documents")

// advance takes one step. fresh says that the want has only just been read.
func (f *fetch) advance(ctx context.Context, fresh bool) (over bool, err error) {
	if !fresh {
		res, failure := f.gateway.Read(ctx, &ledgerv1.DocumentsRequest{Want: f.want.Number})
		if failure != nil {
			return false, failed(failure)
		} else if len(res.Wants) == 0 {
			f.leave(ctx)
			return true, nil
		}
		f.want = res.Wants[0]
	}
	if f.Store == nil {
		return f.report(ctx, txn.Unwanted, troubleOf(f.noStore()))
	}
	if !f.whole {
		err = f.bring(ctx)
	}
	switch {
	case errors.Is(err, errErased):
		return f.report(ctx, txn.Tombstoned, nil)
	case f.whole:
		return f.report(ctx, txn.Arrived, f.want.Id)
	}
	return false, err
}

// leave follows a want's end. Parts that this gateway wrote may have landed after an erasure.
func (f *fetch) leave(ctx context.Context) {
	if f.head.Manifest != nil {
		_ = f.shelf.checkNotErased(ctx, f.head.copyName) // If this fails, the folder's mark has the sweep do it.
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
		h, err := f.shelf.readHead(ctx, f.head.copyName)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
			h.folder = cmp.Or(h.folder, f.head.id.String())
			err = f.shelf.mark(ctx, f.want.Service, h.folder, f.head.id.String())
			if f.want.Size <= rangeParts*document.PartBytes {
				count += int((f.want.Size + document.PartBytes - 1) / document.PartBytes) // That saves a round trip.
			}
		}
		if f.head.folder = h.folder; err != nil {
			return err
		}
	} else {
		missing, err := f.shelf.missing(ctx, &f.head)
		if err != nil {
			return err
		} else if len(missing) == 0 {
			return f.finish(ctx)
		}
		first, count = f.nextRange(missing)
	}
	got, err := f.bringPieces(ctx, first, count)
	if err == nil && got == len(f.head.Parts)+1 {
		return f.finish(ctx)
	}
	return err
}

func (f *fetch) finish(ctx context.Context) error {
	if err := f.enrol(ctx, f.want.Service); err != nil {
		return err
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
	for count < min(len(missing), rangeParts) && missing[count] == missing[0]+step*count {
		count++
	}
	return min(missing[0], missing[count-1]) + 1, count
}

var errCrawling = errors.New("the path is slow")

// bringPieces stores those that it gets, and counts them.
func (f *fetch) bringPieces(ctx context.Context, first, count int) (got int, _ error) {
	for _, turns := range []*semaphore.Weighted{f.turns, f.fetches} {
		if err := turns.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer turns.Release(1)
	}
	storing, going := errgroup.WithContext(ctx)
	storing.SetLimit(partsAtOnce)
	coming, stop := context.WithCancelCause(going)
	defer stop(nil)
	choice, patience, nodes := f.choice.Load(), time.Duration(f.patience.Load()), f.Nodes.Get()
	errLate := fmt.Errorf("no piece has come from %s in %v", f.want.Peer, patience)
	late, since := time.AfterFunc(patience, func() { stop(errLate) }), time.Now()
	defer late.Stop()
	ticket, cipher := f.secret.Ticket(f.head.id), f.secret.Cipher(f.head.id)
	var slowest time.Duration
	err := f.links.Fetch(coming, nodes[choice%uint32(len(nodes))], &carriagev1.FetchRequest{
		Lender: f.want.Peer, Ticket: ticket[:], First: uint32(first), Count: uint32(count), Choice: choice,
	}, func(sealed []byte) error {
		late.Stop()
		took, number := time.Since(since), first+got
		if err := f.take(going, storing, cipher, number, sealed); err != nil {
			return err
		}
		// A relay that only trickles must not keep the document until its deadline.
		if got, slowest = got+1, max(slowest, took); took > 2*leastPatience && got < count {
			return errCrawling
		}
		since = time.Now()
		late.Reset(patience)
		return nil
	})
	if errors.Is(context.Cause(coming), errLate) && err != nil {
		err = errLate
		f.patience.Store(int64(min(2*patience, mostPatience)))
	} else if err == nil && slowest < patience/8 {
		f.patience.Store(int64(max(8*slowest, patience/4, leastPatience)))
	}
	if err = cmp.Or(storing.Wait(), err); err != nil {
		f.choice.CompareAndSwap(choice, choice+1)
	}
	if errors.Is(err, errCrawling) {
		return got, nil
	}
	return got, err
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
		f.head.Manifest = manifest
		return nil
	}
	kept := append(spare.Get(len(sealed))[:0], sealed...)
	storing.Go(func() error {
		part, err := cipher.Open(uint32(number), kept)
		if err != nil || !f.head.Has(number-1, part) {
			return errFalse
		}
		if err := f.shelf.put(ctx, f.head.partName(number-1), part); err != nil {
			// The store's client may still be reading the buffer.
			return fmt.Errorf("the store of %s does not take it: %w", f.Ledger, err)
		}
		f.moved.WithLabelValues("fetched").Add(float64(len(part)))
		spare.Put(kept)
		return nil
	})
	return nil
}
