package documents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	carriagev1 "tidewater.example/ferry/api/ferry/carriage/v1"
	"tidewater.example/ferry/internal/transport/carriage"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/document"
)

const (
	// maxFetches bounds those in progress, and peerFetches those from one peer. Each brings rangeParts at most, and
	// then waits behind the others, so a large document holds up no small one for long.
	maxFetches, peerFetches, rangeParts = 48, 6, 32
	// A range has as many parts as come and are stored in rangeTime, and is cut after longestRange. So a path that
	// trickles keeps a document no longer than that, and a slow store keeps no path.
	rangeTime, longestRange = 4 * time.Second, 6 * time.Second
	// A path has between these bounds to bring a piece.
	leastPatience, mostPatience = time.Second, time.Minute
)

// lender is what the gateway has learnt of the way to one peer's documents.
type lender struct {
	// While pieces come late, a fetch also needs alone. So a narrow path is not shared until none of its fetches brings
	// a piece in time.
	turns, alone *semaphore.Weighted
	// choice picks a node here, a relay, and a node and a gateway there. It stays until that path fails or is slow.
	choice atomic.Uint32
	// failing says that the last fetch failed. The next must then follow a probe, so a peer that hangs holds no place
	// that others share, here or on the way.
	failing atomic.Bool
	// A manifest that comes quickly says nothing of how long a part takes.
	probes, parts patience
	// span is how many parts to ask for.
	span atomic.Int64
	// loggedAt keeps the log to a line a second, in Unix time.
	loggedAt atomic.Int64
	wants    wants
}

func (k *Keeper) lender(peer string) *lender {
	l := k.lenders[peer]
	if l == nil {
		l = &lender{turns: semaphore.NewWeighted(peerFetches), alone: semaphore.NewWeighted(1)}
		l.choice.Store(rand.Uint32())
		l.span.Store(rangeParts)
		l.wants.changed = wake.NewSignal()
		l.wants.try = func(ctx context.Context, t *task) (over, moved bool) { return k.try(ctx, l, t) }
		k.lenders[peer] = l
	}
	return l
}

// patience doubles when a piece does not come in time, and falls again with quick ones.
type patience struct {
	learnt atomic.Int64
	late   atomic.Bool
}

func (p *patience) now() time.Duration { return max(time.Duration(p.learnt.Load()), leastPatience) }

func (p *patience) ranOut(given time.Duration) {
	p.learnt.Store(int64(min(2*given, mostPatience)))
	p.late.Store(given > leastPatience) // One path that is dead says nothing of the peer.
}

func (p *patience) sufficed(given, slowest time.Duration) {
	if slowest < given/8 {
		p.learnt.Store(int64(max(8*slowest, given/4)))
		p.late.Store(false)
	}
}

// bringPieces stores those that it gets, and counts them.
func (f *fetch) bringPieces(ctx context.Context, first, count int) (got int, _ error) {
	if err := f.turns.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer f.turns.Release(1)
	ticket := f.secret.Ticket(f.head.id)
	request := func(first, count uint32) *carriagev1.FetchRequest {
		return &carriagev1.FetchRequest{Lender: f.want.Peer, Ticket: ticket[:], First: first, Count: count}
	}
	asked := request(uint32(first), uint32(count))
	if f.failing.Load() && !carriage.IsProbe(asked) {
		if _, err := f.askInTurn(ctx, request(document.ManifestPiece, 1)); err != nil {
			return 0, err
		}
	}
	return f.askInTurn(ctx, asked)
}

func (f *fetch) askInTurn(ctx context.Context, request *carriagev1.FetchRequest) (got int, _ error) {
	isProbe, patience := carriage.IsProbe(request), &f.parts
	if isProbe {
		patience = &f.probes
	}
	if patience.late.Load() {
		if err := f.alone.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer f.alone.Release(1)
	}
	if !isProbe {
		if err := f.fetches.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer f.fetches.Release(1)
	}
	return f.ask(ctx, request, patience)
}

var errCrawling = errors.New("the path is slow")

func (f *fetch) ask(ctx context.Context, request *carriagev1.FetchRequest, patience *patience) (got int, _ error) {
	storing, going := errgroup.WithContext(ctx)
	storing.SetLimit(partsAtOnce)
	coming, stop := context.WithCancelCause(going)
	defer stop(nil)
	request.Choice = f.choice.Load()
	given, nodes, cipher := patience.now(), f.Nodes.Get(), f.secret.Cipher(f.head.id)
	errLate := fmt.Errorf("no piece has come from %s in %v", f.want.Peer, given)
	late, since := time.AfterFunc(given, func() { stop(errLate) }), time.Now()
	defer late.Stop()
	var slowest, waited time.Duration
	began := since
	err := f.links.Fetch(coming, nodes[request.Choice%uint32(len(nodes))], request, func(sealed []byte) error {
		late.Stop()
		took := time.Since(since)
		if err := f.take(ctx, storing, cipher, int(request.First)+got, sealed); err != nil {
			return err
		}
		got, slowest, waited = got+1, max(slowest, took), waited+took
		if time.Since(began) > longestRange && got < int(request.Count) {
			return errCrawling
		}
		since = time.Now()
		late.Reset(given)
		return nil
	})
	switch {
	case err == nil || errors.Is(err, errCrawling):
		err = nil
		patience.sufficed(given, slowest)
	case errors.Is(context.Cause(coming), errLate):
		err = errLate
		patience.ranOut(given)
	}
	f.failing.Store(err != nil)
	unstored := storing.Wait()
	if err != nil || unstored != nil || carriage.IsSlow(got, waited) {
		f.choice.CompareAndSwap(request.Choice, request.Choice+1)
	}
	if hasParts := got > 1 || got == 1 && request.First != document.ManifestPiece; !hasParts || unstored != nil {
		return got, cmp.Or(unstored, err)
	}
	// A range that broke off has still got further. So few parts as are stored at once keep no path waiting.
	fitting := func(took time.Duration) int64 { return int64(got) * int64(rangeTime) / max(int64(took), 1) }
	f.span.Store(min(max(fitting(waited), 1), max(fitting(time.Since(began)), partsAtOnce), rangeParts))
	return got, nil
}
