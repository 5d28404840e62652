package client

import (
	"context"
	"maps"
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// A free hand goes to the job that came first, of those whose pair has none. The gateway goes by the same rule to tell
// which calls to time (W5). A void job keeps its hand until Vote returns: only then can its reservations be given back,
// and the pair's next Vote would count on them (W3).

func (w *work) hands() int { return max(w.Concurrency, 1) }

// begin starts each job in its turn, until ctx ends. It drops each unfinished run of earlier streams as that returns.
func (w *work) begin(ctx context.Context, box *ballotBox, unfinished ...*ferryv1.UnfinishedRun) {
	for ctx.Err() == nil {
		j := w.nextJob()
		unfinished = slices.DeleteFunc(unfinished, func(run *ferryv1.UnfinishedRun) bool {
			holder := w.holder(nameOf(run.Pair))
			if holder != nil && holder != j {
				return false
			}
			box.put(ctx, &ferryv1.Ballot{Pair: run.Pair, Round: run.Round, Dropped: true}, callOverheadBytes)
			return true
		})
		if j != nil {
			w.group.Go(func() error { return w.answer(ctx, j, box) })
			continue
		}
		select {
		case <-w.turn:
		case <-ctx.Done():
		}
	}
}

// nextJob returns the job whose turn it is, or nil. One that is void is only dropped, so it need not wait for its pair.
// If all are void it needs no hand either: the worker could give no sign of life until the pair's next run came.
func (w *work) nextJob() *job {
	w.mu.Lock()
	defer w.mu.Unlock()
	free := len(w.inHand) < w.hands()
	if !free && w.hasLiveJob() {
		return nil
	}
	at := slices.IndexFunc(w.waiting, func(j *job) bool { return w.inHand[j.pair] == nil || j.ctx.Err() != nil })
	if at < 0 {
		return nil
	}
	j := w.waiting[at]
	if w.waiting = slices.Delete(w.waiting, at, at+1); free && w.inHand[j.pair] == nil {
		w.inHand[j.pair] = j
	}
	return j
}

func (w *work) hasLiveJob() bool {
	for _, j := range w.inHand {
		if j.ctx.Err() == nil {
			return true
		}
	}
	return slices.ContainsFunc(w.waiting, func(j *job) bool { return j.ctx.Err() == nil })
}

// letGo frees the job's hand, if it has one.
func (w *work) letGo(stream context.Context, j *job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inHand[j.pair] == j {
		if stream.Err() != nil {
			w.outlive(j)
		}
		delete(w.inHand, j.pair)
		wake.Raise(w.turn)
	}
}

// outlive notes, once, a job that was in hand when its stream ended. It needs the lock.
func (w *work) outlive(j *job) {
	if !j.outlived && len(w.outlived) < w.hands() {
		j.outlived, w.outlived[j.pair] = true, &ferryv1.UnfinishedRun{Pair: j.Pair, Round: j.Round, Index: j.first}
	}
}

func (w *work) outlivedRuns() []*ferryv1.UnfinishedRun {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Values(w.outlived))
}

func (w *work) holder(pair pairName) *job {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.inHand[pair]
}

// unfinished returns the runs that still have a hand, once their streams have ended.
func (w *work) unfinished() (runs []*ferryv1.UnfinishedRun) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, j := range w.inHand {
		run := &ferryv1.UnfinishedRun{Pair: j.Pair, Round: j.Round}
		if j.first == j.last || w.MaxRun > 0 {
			run.Index = j.first
		}
		runs = append(runs, run)
	}
	return runs
}

func (w *work) setInVote(j *job, clock *stopwatch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	j.inVote = clock
}

// listHands returns the runs that Vote has. A job that has a hand may still be waiting for Commit.
func (w *work) listHands() *ferryv1.Hands {
	w.mu.Lock()
	defer w.mu.Unlock()
	hands := new(ferryv1.Hands)
	for _, j := range w.inHand {
		if j.inVote != nil {
			heldMs := uint64(j.inVote.held().Milliseconds())
			hands.Runs = append(hands.Runs, &ferryv1.RunInHand{Pair: j.Pair, Index: j.first, HeldMs: heldMs})
		}
	}
	return hands
}
