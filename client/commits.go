package client

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// maxIdleBlocks is how far the stored cursor may fall behind while no call is decided. It bounds
	// what a restart reads again, without a commit for every empty block. It is well within the blocks
	// that nodes keep, so a restart needs no archive.
	maxIdleBlocks = 32
	// maxUncommitted bounds the responses that wait for Commit. Each has about 128 KiB at most.
	maxUncommitted = 256
	// reportEvery spaces the reports of what has been applied.
	reportEvery = 5 * time.Second
)

type decision struct{ index, height uint64 }

func (w *work) followVerdicts(ctx context.Context, a *attempt) error {
	req := &ferryv1.VerdictsRequest{Service: w.Service, Cursor: w.read}
	return follow(ctx, a, req, service.Verdicts, func(res *ferryv1.VerdictsResponse) error {
		if w.noteVerdicts(res); len(res.Decisions) > 0 {
			a.Busy()
		}
		select {
		case w.verdicts <- res:
		case <-w.ctx.Done():
		}
		return nil
	})
}

func (w *work) noteVerdicts(res *ferryv1.VerdictsResponse) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range res.Decisions {
		if d.WasPending {
			continue
		}
		pair := nameOf(d.Pair)
		w.decided[pair] = decision{d.Index, res.Height}
		w.dropOvertaken(pair)
	}
	if w.read = res.Cursor; len(res.Decisions) > 0 {
		w.client.hear(res.Height)
	}
}

func (w *work) commitAll() error {
	for {
		select {
		case <-w.ctx.Done():
			return nil // Whatever ended the work says why.
		case res := <-w.verdicts:
			decisions, size := res.Decisions, 0
			for range len(w.verdicts) {
				if w.CommitBytes > 0 {
					if size += proto.Size(res); size >= w.CommitBytes {
						break
					}
				}
				res = <-w.verdicts
				decisions = append(decisions, res.Decisions...)
			}
			// Once the work has ended, a response may have been left out.
			if w.ctx.Err() != nil {
				continue
			}
			if err := w.commit(decisions, res.Cursor); err != nil {
				return err
			}
		}
	}
}

func (w *work) commit(decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
	if len(decisions) > 0 || next.GetHeight() >= w.Cursor.GetHeight()+maxIdleBlocks {
		if err := w.store(decisions, next); err != nil {
			return err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	// The ledger counts whole blocks, so a cursor inside one reports none of its decisions.
	if len(decisions) > 0 || w.applied.GetPosition() > 0 {
		wake.Raise(w.unreported)
	}
	close(w.moved)
	w.applied, w.moved = next, make(chan struct{})
	return nil
}

func (w *work) store(decisions []*ferryv1.Decision, next *ferryv1.Cursor) (err error) {
	w.handling.Lock()
	defer w.handling.Unlock()
	if w.failure != nil {
		return w.failure
	}
	release := func() {
		for _, d := range decisions {
			w.reserved.releaseThrough(nameOf(d.Pair), d.Index)
		}
	}
	if w.Concurrency <= 1 {
		release()
	}
	if w.handle(func() { err = w.Commit(w.ctx, decisions, next) }); err != nil {
		w.failure = fmt.Errorf("committing the verdicts before block %d: %w", next.GetHeight(), err)
		return w.failure
	}
	if w.Cursor = next; w.Concurrency > 1 {
		release()
	}
	return nil
}

// awaitApplied returns once Commit is done with a block, or ctx has ended.
func (w *work) awaitApplied(ctx context.Context, height uint64) {
	for ctx.Err() == nil {
		w.mu.Lock()
		next, moved := w.applied.GetHeight(), w.moved
		w.mu.Unlock()
		if next > height {
			return
		}
		select {
		case <-moved:
		case <-ctx.Done():
		}
	}
}

// reportApplied tells the ledger how far Commit has come. That is only for operators, so no failure stops the work.
func (w *work) reportApplied() error {
	wake.Raise(w.unreported)
	for pause := time.Duration(0); wake.Sleep(w.ctx, pause); pause = reportEvery {
		select {
		case <-w.unreported:
		case <-w.ctx.Done():
			return nil
		}
		w.mu.Lock()
		req := &ferryv1.AppliedRequest{Service: w.Service, Cursor: w.applied}
		w.mu.Unlock()
		ctx, visit := w.client.gateways.Visit(w.ctx)
		_, err := visit.Applied(ctx, req)
		visit.End(nil)
		if err != nil && transient(err, failureOf(err)) {
			wake.Raise(w.unreported)
		}
	}
	return nil
}
