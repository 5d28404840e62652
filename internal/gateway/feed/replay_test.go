package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// oldLedger gives a block every 10 ms, up to one that it refuses or never gives.
type oldLedger struct {
	events      []byte
	lost, hangs uint64
	given       atomic.Int64
	// asked counts the blocks that the requests named.
	requests, asked atomic.Uint64
}

func (l *oldLedger) follow(
	ctx context.Context, req *ledgerv1.FollowRequest, handle func(*ledgerv1.FollowResponse) error,
) (err error) {
	l.requests.Add(1)
	l.asked.Add(req.To + 1 - req.From)
	for height := req.From; height <= req.To && err == nil; height++ {
		if height == l.hangs {
			<-ctx.Done()
		}
		if !wake.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		} else if height == l.lost {
			return connect.NewError(connect.CodeDataLoss, "lost")
		}
		l.given.Add(1)
		block := &ledgerv1.Block{Height: height, Outcomes: l.events}
		if req.Sections[0] == ledgerv1.Section_SECTION_VERDICTS {
			block.Outcomes, block.Verdicts = nil, l.events
		}
		err = handle(&ledgerv1.FollowResponse{Block: block})
	}
	return err
}

// replayed reads outcomes at a pace, checks them, and returns the last height that it got.
func replayed(ctx context.Context, t *testing.T, r *Replay, from, to uint64, pace time.Duration) (uint64, error) {
	last := from - 1
	req := &ledgerv1.FollowRequest{From: from, To: to, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_OUTCOMES}}
	err := r.NewReader(holdAny).Follow(ctx, req, func(res *ledgerv1.FollowResponse) error {
		if last++; res.Block.Height != last || len(res.Block.Outcomes) == 0 {
			t.Errorf("got %d bytes of block %d, want block %d", len(res.Block.Outcomes), res.Block.Height, last)
		}
		time.Sleep(pace)
		return nil
	})
	return last, err
}

func TestReadersShareOneCopyAndWaitForNoOtherApp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &oldLedger{events: make([]byte, 1<<20)}
		r, began := NewReplay(l.follow, replayBytes), time.Now()
		var readers sync.WaitGroup
		// The first to fetch leaves before it has a block.
		leaving, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		readers.Go(func() { _, _ = replayed(leaving, t, r, 1, 100, 0) })
		synctest.Wait()
		readers.Go(func() { _, _ = replayed(t.Context(), t, r, 1, 10, 5*time.Second) })
		for i := range uint64(20) {
			readers.Go(func() {
				last, err := replayed(t.Context(), t, r, 1+i%3, 100-i, 0)
				if took := time.Since(began); err != nil || last != 100-i || took > 2*time.Second {
					t.Errorf("a reader up to block %d got to %d in %v: %v", 100-i, last, took, err)
				}
			})
		}
		readers.Wait()
		if given := l.given.Load(); given > 150 {
			t.Errorf("the ledger gave %d blocks for 100", given)
		}
	})
}

func TestABlockThatCannotBeReplayedHoldsUpNoOther(t *testing.T) {
	for _, l := range []*oldLedger{{lost: 5}, {hangs: 5}} {
		synctest.Test(t, func(t *testing.T) {
			l.events = []byte{1}
			r := NewReplay(l.follow, replayBytes)
			ctx, cancel := context.WithTimeout(t.Context(), 2*stretchTime)
			defer cancel()
			var readers sync.WaitGroup
			for _, from := range []uint64{1, 1, 3, 5, 5} {
				readers.Go(func() {
					last, err := replayed(ctx, t, r, from, 10, 0)
					if last != 4 || err == nil || (connect.CodeOf(err) == connect.CodeDataLoss) != (l.lost > 0) {
						t.Errorf("a reader from block %d got to %d: %v", from, last, err)
					}
				})
			}
			synctest.Wait()
			if last, err := replayed(ctx, t, r, 6, 10, 0); last != 10 || err != nil {
				t.Errorf("a reader of later blocks got to %d: %v", last, err)
			}
			readers.Wait()
			l.lost, l.hangs = 0, 0
			if last, err := replayed(t.Context(), t, r, 1, 10, 0); last != 10 || err != nil {
				t.Errorf("with the block back, a reader got to %d: %v", last, err)
			}
		})
	}
}

func TestAReplayKeepsSectionsApartWithinItsBoundAndNotForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewReplay((&oldLedger{events: make([]byte, 1<<20)}).follow, replayBytes)
		kept := func() int {
			r.mu.Lock()
			defer r.mu.Unlock()
			return len(r.at)
		}
		verdicts := []ledgerv1.Section{ledgerv1.Section_SECTION_VERDICTS}
		err := r.NewReader(holdAny).Follow(t.Context(), &ledgerv1.FollowRequest{From: 1, To: 500, Sections: verdicts},
			func(*ledgerv1.FollowResponse) error { return nil })
		if err != nil || kept() > replayBytes>>20 {
			t.Errorf("%d blocks of 1 MiB are kept: %v", kept(), err)
		}
		if last, err := replayed(t.Context(), t, r, 490, 500, 0); last != 500 || err != nil {
			t.Errorf("a reader of outcomes got to block %d: %v", last, err)
		}
		if time.Sleep(returnWait + time.Second); kept() > 0 {
			t.Errorf("%d blocks are still kept", kept())
		}
	})
}

func TestASparseReaderDoesNotShortenAnothersStretches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &oldLedger{events: []byte{1}}
		requests := func(r *Replay, from, to uint64) uint64 {
			if last, err := replayed(t.Context(), t, r, from, to, 0); last != to || err != nil {
				t.Fatalf("a reader up to block %d got to %d: %v", to, last, err)
			}
			return l.requests.Swap(0)
		}
		alone, shared := requests(NewReplay(l.follow, replayBytes), 1, 300), NewReplay(l.follow, replayBytes)
		for height := uint64(1); height <= 300; height += 3 {
			requests(shared, height, height)
		}
		if after := requests(shared, 1, 300); after > alone {
			t.Errorf("a reader made %d requests alone, and %d after a sparse one", alone, after)
		}
	})
}

func TestAReaderAsksForTooManyBlocksOnlyAtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &oldLedger{events: make([]byte, 1<<20)}
		reader := NewReplay(l.follow, replayBytes).NewReader(holdAny)
		outcomes := []ledgerv1.Section{ledgerv1.Section_SECTION_OUTCOMES}
		for from := uint64(1); from <= 300; from += 100 {
			err := reader.Follow(t.Context(), &ledgerv1.FollowRequest{From: from, To: from + 99, Sections: outcomes},
				func(*ledgerv1.FollowResponse) error { return nil })
			if asked := l.asked.Swap(0); err != nil || from > 1 && asked != 100 {
				t.Errorf("a read of 100 blocks from %d asked for %d: %v", from, asked, err)
			}
		}
	})
}

const replayBytes = 128 << 20

func holdAny(context.Context, any, int) (func(), error) { return func() {}, nil }
