package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Worker serves the calls to a service whose contract is "worker". Vote, Commit and the votes' Release
// functions never run at the same time. An error from Vote or Commit stops the worker and decides nothing.
//
// State that is shared between callers stays right if Vote only reserves, Release gives back, and Commit
// alone makes lasting changes. Reservations need not survive a crash: no vote of an earlier life, or of
// another copy of the worker, can take effect beside this one's unless Commit had seen it first.
type Worker struct {
	// Service may be empty if the token has only one.
	Service string
	// Cursor is the one that Commit last stored, or nil for a worker that has never run.
	Cursor *ferryv1.Cursor
	// Vote returns one vote for each offer of the run, in order. It must do nothing irreversible: a call
	// may yet be rolled back, or be offered again. A vote may count on what Commit has seen, and on the
	// earlier votes of its own pair. It must hold whether or not other pairs' undecided calls run.
	// Pairs take turns, and a run is short unless Vote has shown a cost for each run, such as a round trip.
	Vote func(ctx context.Context, run *ferryv1.Run) ([]Vote, error)
	// Commit applies finalized decisions, which come in index order for each pair. It must store the
	// cursor in the same transaction as their effects; then none is lost or repeated in a crash. If two
	// copies could ever share the store, it applies only what Unapplied returns for the stored cursor.
	Commit func(ctx context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error
}

// Vote is a worker's answer to one offer.
type Vote struct {
	// Refuse rolls the call back.
	Refuse bool
	// Result goes to the caller: the result, or the reason for refusing. A result that is over the terms
	// with the caller's ledger rolls its call back as failed, and such a reason is cut short.
	Result []byte
	// Release, if set, gives back what the vote reserved. It runs exactly once: just before Commit sees the
	// call's decision, before the call is offered again, or when Work returns.
	Release func()
}

// Unapplied takes the arguments of a Commit, and returns what is left of them for a store that has
// reached the stored cursor.
func Unapplied(decisions []*ferryv1.Decision, next, stored *ferryv1.Cursor) ([]*ferryv1.Decision, *ferryv1.Cursor) {
	passed := func(height uint64, position uint32) bool {
		return height < stored.GetHeight() || height == stored.GetHeight() && position < stored.GetPosition()
	}
	if passed(next.GetHeight(), next.GetPosition()) {
		return nil, stored
	}
	for len(decisions) > 0 && passed(decisions[0].Height, decisions[0].Position) {
		decisions = decisions[1:]
	}
	return decisions, next
}

// maxIdleBlocks is how far the stored cursor may fall behind while no call is decided. It bounds
// what a restart reads again, without a commit for every empty block.
const maxIdleBlocks = 256

// Work runs the worker until ctx ends, a handler fails or the gateway refuses for good. Of several
// copies, the votes of one count at a time. The others commit every decision too, and stand by.
func (c *Client) Work(ctx context.Context, worker Worker) error {
	if worker.Vote == nil || worker.Commit == nil {
		return errors.New("client: a worker needs both Vote and Commit")
	}
	w := c.newWork(ctx, worker)
	w.group.Go(func() error { return c.retry(w.ctx, w.followVerdicts) })
	w.group.Go(func() error { return c.retry(w.ctx, w.followOffers) })
	w.group.Go(w.sendVotes)
	defer w.reserved.releaseAll()
	return w.group.Wait()
}

func (c *Client) newWork(ctx context.Context, worker Worker) *work {
	group, ctx := errgroup.WithContext(ctx)
	return &work{
		Worker: worker, client: c, ctx: ctx, group: group, ballots: make(chan *ferryv1.Ballot, maxUnsentBallots),
		cursor: worker.Cursor, moved: make(chan struct{}), decided: map[pairName]decision{}, reserved: reservations{},
	}
}

// work is a running worker.
type work struct {
	Worker
	client *Client
	// ctx outlives each stream, so that a failover interrupts neither a handler nor a vote.
	ctx     context.Context
	group   *errgroup.Group
	ballots chan *ferryv1.Ballot
	// offering is the attempt that has the stream of offers, if there is one.
	offering atomic.Pointer[attempt]

	// mu is held while a handler runs.
	mu     sync.Mutex
	cursor *ferryv1.Cursor
	// moved is closed and replaced when the cursor moves.
	moved chan struct{}
	// decided holds the latest committed decision of each pair that an offer might still trail.
	decided  map[pairName]decision
	reserved reservations
	// failure is the first error of a handler, after which neither runs. The decisions of a failed Commit are
	// neither reserved nor applied, so a later vote would promise their stock again.
	failure error
}

type decision struct{ index, height uint64 }

func nameOf(pair *ferryv1.Pair) pairName {
	return pairName{pair.GetFrom(), pair.GetTo(), pair.GetLane()}
}

func (w *work) followVerdicts(ctx context.Context, a *attempt) error {
	return follow(ctx, a, &ferryv1.VerdictsRequest{Service: w.Service, Cursor: w.cursor}, service.Verdicts, w.commit)
}

func (w *work) commit(res *ferryv1.VerdictsResponse) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failure != nil {
		return w.failure
	}
	for _, d := range res.Decisions {
		pair := nameOf(d.Pair)
		w.decided[pair] = decision{d.Index, res.Height}
		w.reserved.releaseThrough(pair, d.Index)
	}
	if len(res.Decisions) > 0 {
		w.client.hear(res.Height)
	}
	if len(res.Decisions) > 0 || res.Cursor.GetHeight() >= w.Cursor.GetHeight()+maxIdleBlocks {
		if err := w.Commit(w.ctx, res.Decisions, res.Cursor); err != nil {
			w.failure = fmt.Errorf("committing block %d: %w", res.Height, err)
			return w.failure
		}
		w.Cursor = res.Cursor
	}
	w.cursor = res.Cursor
	close(w.moved)
	w.moved = make(chan struct{})
	return nil
}

func (w *work) followOffers(ctx context.Context, a *attempt) error {
	w.mu.Lock()
	// A cursor inside a block has seen some of that block's decisions.
	seen := max(w.cursor.GetHeight(), 1) - 1
	if w.cursor.GetPosition() > 0 {
		seen++
	}
	w.mu.Unlock()
	// No offer outlives its stream. The next stream's runs give back what its votes reserved.
	offers := newWaiting()
	w.offering.Store(a)
	defer w.offering.Store(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		req := &ferryv1.OffersRequest{Service: w.Service, MinHeight: seen}
		return follow(ctx, a, req, service.Offers, func(res *ferryv1.OffersResponse) error {
			offers.add(ctx, res.Runs)
			return nil
		})
	})
	group.Go(func() error { giveSigns(ctx, a, offers); return nil })
	var failure error
	group.Go(func() error {
		failure = w.answer(ctx, offers)
		return failure
	})
	if err := group.Wait(); failure == nil {
		return err
	}
	return halt{failure}
}

// answer votes on a stream's offers until ctx ends or a handler fails.
func (w *work) answer(ctx context.Context, offers *waiting) error {
	for ctx.Err() == nil {
		run, height := offers.next(time.Now())
		if run != nil {
			votes, spent, err := w.vote(run)
			if err != nil {
				return err
			}
			offers.took(run, spent)
			w.cast(run, votes)
			continue
		}
		w.hand(nil)
		// Later runs are read at this height or above, so they cannot trail these decisions.
		w.mu.Lock()
		maps.DeleteFunc(w.decided, func(_ pairName, d decision) bool { return d.height <= height })
		w.mu.Unlock()
		select {
		case <-offers.filled:
		case <-ctx.Done():
		}
	}
	return nil
}

// vote runs the handler on the offers that Commit has not seen decided, and leaves only those in run.
func (w *work) vote(run *ferryv1.Run) (_ []Vote, spent time.Duration, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for run.Restart && w.cursor.GetHeight() <= run.Height {
		moved := w.moved
		w.mu.Unlock()
		select {
		case <-moved:
		case <-w.ctx.Done():
		}
		w.mu.Lock()
		if err := w.ctx.Err(); err != nil {
			return nil, 0, err
		}
	}
	if w.failure != nil {
		return nil, 0, w.failure
	}
	pair := nameOf(run.Pair)
	if run.Restart {
		w.reserved.release(pair)
	}
	decided := w.decided[pair].index
	for len(run.Offers) > 0 && run.Offers[0].Index <= decided {
		run.Offers = run.Offers[1:]
	}
	if len(run.Offers) == 0 && !run.Restart {
		return nil, 0, nil
	}
	began := time.Now()
	votes, err := w.Vote(w.ctx, run)
	if err == nil && len(votes) != len(run.Offers) {
		err = fmt.Errorf("got %d votes for %d offers", len(votes), len(run.Offers))
	}
	if err != nil {
		err = fmt.Errorf("voting on calls from %s: %w", run.Pair.GetFrom(), err)
		w.failure = err
	}
	for i, v := range votes {
		if v.Release != nil && err != nil {
			v.Release()
		} else if v.Release != nil {
			w.reserved[pair] = append(w.reserved[pair], reservation{run.Offers[i].Index, v.Release})
		}
	}
	return votes, time.Since(began), err
}
