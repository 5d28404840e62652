package client

import (
	"context"
	"slices"

	"tidewater.example/ferry/internal/transport/wake"
)

// A free hand goes to the job that came first, of those whose pair has none. The gateway goes by the same rule to tell
// which calls to time (W5). A void job keeps its hand until Vote returns: only then can its reservations be given back,
// and the pair's next Vote would count on them (W3).

func (w *work) hands() int { return max(w.Concurrency, 1) }

// begin starts each job in its turn, until ctx ends.
func (w *work) begin(ctx context.Context, box *ballotBox) {
	for ctx.Err() == nil {
		if j := w.nextJob(); j != nil {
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
func (w *work) nextJob() *job {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.inHand) == w.hands() {
		return nil
	}
	at := slices.IndexFunc(w.waiting, func(j *job) bool { return w.inHand[j.pair] == nil || j.ctx.Err() != nil })
	if at < 0 {
		return nil
	}
	j := w.waiting[at]
	if w.waiting = slices.Delete(w.waiting, at, at+1); w.inHand[j.pair] == nil {
		w.inHand[j.pair] = j
	}
	return j
}

// letGo frees the job's hand, if it has one.
func (w *work) letGo(j *job) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inHand[j.pair] == j {
		delete(w.inHand, j.pair)
		wake.Raise(w.turn)
	}
}
