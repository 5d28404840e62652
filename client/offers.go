package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// usualRun is the most offers that Vote gets at a time if the worker has no MaxRun.
const usualRun = 64

// A job is a run, from its arrival until its votes are on their way. The gateway has put the runs in order.
type job struct {
	*ferryv1.Run
	pair        pairName
	first, last uint64
	came        time.Time
	// inVote is set while Vote has the run.
	inVote *stopwatch
	// number is its place among all the runs that have come.
	number uint64
	// ctx ends when the run is void or has its votes, and voted says which.
	ctx   context.Context
	end   context.CancelFunc
	voted bool
	// overtaken says that the first call was decided without this job's vote, and begun that Vote has had the run.
	overtaken, begun bool
	// outlived says that its stream has ended while it was in hand.
	outlived bool
	// inVain says that Vote answered the run once it was void.
	inVain bool
}

// catchesUpFirst reports whether the next stream waits for Commit. Other copies would otherwise give up pairs that this
// one cannot serve yet. But a run of several calls may hold Commit up for over the stall limit, and only a stream shows
// the ledger that this copy is at work. Once that run is overtaken, another copy is likely to show as much.
func (w *work) catchesUpFirst() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for pair, j := range w.inHand {
		if j.first < j.last && w.MaxRun == 0 && w.decided[pair].index < j.first {
			return false
		}
	}
	return w.Shared
}

func (w *work) followOffers(ctx context.Context, a *attempt) error {
	unfinished := w.unfinished()
	if w.catchesUpFirst() {
		info, err := a.Info(ctx, &ferryv1.InfoRequest{})
		if err != nil {
			return err
		}
		// A gateway that states its rules gives a copy with no free hand no other's pair, and tells the ledger of it.
		if info.Rules == 0 || len(unfinished) < w.hands() {
			a.silence.Stop()
			w.awaitApplied(ctx, info.Height)
			a.silence.Reset(a.patience)
			unfinished = w.unfinished()
		}
	}
	req := &ferryv1.OffersRequest{
		Service: w.Service, MinHeight: w.lastSeen(), Shared: w.Shared, Unfinished: unfinished,
		Concurrency: uint32(w.hands()), MaxRun: uint32(w.MaxRun), InParts: true, AwaitsVoid: true, Replaces: w.round,
		Outlived: w.outlivedRuns(), Early: w.Early || !w.Shared, HeartbeatMs: uint32(w.heartbeat().Milliseconds()),
		ReadsAttachments: w.ReadsAttachments, LostGateway: w.lostGateway && w.Shared,
	}
	// No offer or vote outlives its stream. The next stream's runs give back what its votes reserved.
	group, ctx := errgroup.WithContext(ctx)
	box, busy := newBallotBox(a), wake.NewSignal()
	// Only a run shows that the gateway is ready for this stream's ballots.
	begin := sync.OnceFunc(func() {
		group.Go(func() error { w.begin(ctx, box, slices.Clone(req.Unfinished)...); return nil })
	})
	group.Go(func() error {
		return follow(ctx, a, req, service.Offers, func(res *ferryv1.OffersResponse) error {
			if jobs := w.accept(ctx, res); len(jobs) > 0 || res.Coming != nil {
				begin()
				a.Busy()
				wake.Raise(busy)
			}
			return nil
		})
	})
	group.Go(func() error { return box.send(ctx) })
	group.Go(func() error { w.giveSigns(ctx, a, busy); return nil })
	err := group.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, j := range w.inHand {
		w.outlive(j)
	}
	clear(w.jobs)
	clear(w.over)
	w.waiting, w.coming = nil, nil
	if a.heard {
		w.lostGateway = failureOf(err) == nil // A gateway that lives says why it ends a stream.
	}
	w.voidEarly()
	return err
}

// lastSeen is the last block of which any decision has arrived.
func (w *work) lastSeen() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.read.GetPosition() > 0 {
		return w.read.Height
	}
	return max(w.read.GetHeight(), 1) - 1
}

// accept makes jobs of runs.
func (w *work) accept(ctx context.Context, res *ferryv1.OffersResponse) (jobs []*job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if res.Coming != nil || len(res.Runs) > 0 {
		w.coming = res.Coming
	}
	clear(w.outlived) // The gateway has them.
	w.round = cmp.Or(res.Round, w.round)
	for _, run := range res.Runs {
		w.round, w.runs = run.Round, w.runs+1
		pair := nameOf(run.Pair)
		if run.Restart {
			delete(w.over, pair)
			for _, void := range w.jobs[pair] {
				void.end()
			}
		}
		if offers := run.Offers; len(offers) > 0 {
			j := &job{Run: run, pair: pair, first: offers[0].Index, last: offers[len(offers)-1].Index, came: time.Now()}
			j.number = w.runs
			j.ctx, j.end = context.WithCancel(ctx)
			jobs, w.jobs[pair] = append(jobs, j), append(w.jobs[pair], j)
		} else if run.Restart {
			w.voidPair(pair, run.Height)
		}
		w.dropOvertaken(pair)
		if run.Height > w.offeredAt {
			// Later runs are read at this height or above, so they cannot trail these decisions.
			w.offeredAt = run.Height
			maps.DeleteFunc(w.decided, func(_ pairName, d decision) bool { return d.height <= run.Height })
		}
	}
	w.waiting = append(w.waiting, jobs...)
	wake.Raise(w.turn)
	return jobs
}

// dropOvertaken ends the jobs of a round in which a call was decided before it had this worker's vote. That round is
// over (W2, W3), and the gateway will offer the rest again.
func (w *work) dropOvertaken(pair pairName) {
	for _, j := range w.jobs[pair] {
		if !j.voted && j.first <= w.decided[pair].index {
			w.over[pair], j.overtaken = j.Round, true
		}
		if round, over := w.over[pair]; over && (j.Round^round)&^txn.EarlyMark == 0 {
			j.end()
			wake.Raise(w.turn)
		}
	}
}

// answer votes on a job whose turn has come, or drops it.
func (w *work) answer(ctx context.Context, j *job, box *ballotBox) error {
	defer w.forget(j)
	votes, err := w.vote(j)
	for ; len(votes) > 0 && votes[len(votes)-1].Index < j.last; votes, err = w.vote(j) {
		box.cast(ctx, j.Pair, j.Round, votes)
	}
	j.end()
	if len(votes) == 0 && err == nil {
		// The gateway should learn which hand is free before it gets the next run's votes.
		for _, ballot := range w.dropped(j) {
			box.put(ctx, ballot, callOverheadBytes)
		}
	}
	w.letGo(ctx, j)
	box.cast(ctx, j.Pair, j.Round, votes)
	return err
}

func (w *work) forget(j *job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.jobs[j.pair] = slices.DeleteFunc(w.jobs[j.pair], func(other *job) bool { return other == j })
	if len(w.jobs[j.pair]) == 0 {
		delete(w.jobs, j.pair)
	}
}

// dropped is the answer to a run that is void. A vote on a call that is decided cannot count, and shows the ledger that
// this worker's votes come late (W4). In a ballot of its own, it also shows the gateway that Vote does not hang.
func (w *work) dropped(j *job) []*ferryv1.Ballot {
	w.mu.Lock()
	defer w.mu.Unlock()
	ballot := &ferryv1.Ballot{Pair: j.Pair, Round: j.Round, Dropped: true}
	if j.overtaken && j.begun {
		ballot.Votes = []*ferryv1.Vote{{Index: j.first, Refuse: true}}
	}
	if !j.inVain || ballot.Votes == nil {
		return []*ferryv1.Ballot{ballot}
	}
	ballot.Dropped = false
	return []*ferryv1.Ballot{{Pair: j.Pair, Round: j.Round, Dropped: true}, ballot}
}

// vote runs the handler on the next part of a run. It returns no votes if the run is void.
func (w *work) vote(j *job) (_ []*ferryv1.Vote, err error) {
	if j.Restart {
		w.awaitApplied(j.ctx, j.Height-min(j.Height, j.SpareBlocks))
	}
	if j.ctx.Err() != nil {
		return nil, nil // A void Vote may hold the lock.
	}
	w.handling.Lock()
	defer w.handling.Unlock()
	if w.failure != nil || j.ctx.Err() != nil {
		return nil, w.failure
	}
	if j.Restart {
		w.reserved.release(j.pair)
	}
	ctx := w.ctx
	if w.Concurrency > 0 {
		ctx = j.ctx
	}
	var votes []Vote
	j.begun = true
	part := &ferryv1.Run{
		Pair: j.Pair, Round: j.Round, Restart: j.Restart, Height: j.Height, SpareBlocks: j.SpareBlocks, Early: j.Early,
		Offers: slices.Clip(j.Offers[:min(len(j.Offers), cmp.Or(w.MaxRun, usualRun))]),
	}
	if j.Early {
		part.Round ^= txn.EarlyMark // Only the ballot needs that, and a handler may compare rounds.
	}
	ctx, clock := startStopwatch(ctx)
	w.setInVote(j, clock)
	w.handle(func() { votes, err = w.Vote(ctx, part) })
	w.setInVote(j, nil)
	if err == nil && (len(votes) == 0 || len(votes) > len(part.Offers)) {
		err = fmt.Errorf("got %d votes for %d offers", len(votes), len(part.Offers))
	}
	if interrupted := w.Concurrency > 0 && ctx.Err() != nil; err != nil && !interrupted && w.failure == nil {
		w.failure = fmt.Errorf("voting on calls from %s: %w", j.pair.from, err)
	}
	if offers := j.Offers; w.failure == nil && w.settle(j, len(votes)) {
		return w.reserve(j, offers, votes), nil
	}
	j.inVain = err == nil
	for _, v := range slices.Backward(votes) {
		if v.Release != nil {
			v.Release()
		}
	}
	return nil, w.failure
}

// settle reports whether votes on so many of the job's offers may still count. If so, the job keeps only the rest.
func (w *work) settle(j *job, count int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if j.ctx.Err() != nil {
		return false
	}
	if j.voted = count == len(j.Offers); !j.voted {
		j.Run = &ferryv1.Run{Pair: j.Pair, Round: j.Round, Height: j.Height, Early: j.Early, Offers: j.Offers[count:]}
		j.first = j.Offers[0].Index
	}
	return true
}

// reserve keeps the votes' Release functions, and returns the votes as they are sent.
func (w *work) reserve(j *job, offers []*ferryv1.Offer, votes []Vote) []*ferryv1.Vote {
	cast := make([]*ferryv1.Vote, len(votes))
	for i, v := range votes {
		if v.Release != nil {
			w.reserved[j.pair] = append(w.reserved[j.pair], reservation{offers[i].Index, j.number, j.Early, v.Release})
		}
		// One byte over the limit says as much as the whole, and fits a request. The next Vote may reuse the memory.
		result := slices.Clone(v.Result[:min(len(v.Result), limit.PayloadBytes+1)])
		cast[i] = &ferryv1.Vote{
			Index: offers[i].Index, Refuse: v.Refuse, Defer: v.Defer, Prepare: v.Prepare, Result: result,
			ReadsTerms: w.ReadsTerms && offers[i].Deal != nil,
		}
		attachTo(cast[i], v.Attachments)
	}
	return cast
}
