package worker

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/internal/transport/wake"
)

const completeEvery, completionsAtOnce = 250 * time.Millisecond, 512

type callName struct {
	tag   app.Tag
	index uint32
}

// A job is a pending call that the store has.
type job struct {
	Entry
	due time.Time
}

// track follows a committed entry, and gives a second verdict what only the first had. It needs the lock.
func (s *server) track(entry *Entry) {
	name := callName{entry.Tag, entry.Index}
	if entry.Reason == contract.Pending {
		s.jobs[name] = job{*entry, time.Now().Add(entry.ID.Deferral())}
	} else if entry.WasPending {
		entry.ID, entry.PayloadSum = s.jobs[name].ID, s.jobs[name].PayloadSum
		delete(s.jobs, name)
	}
}

// completeJobs goes by the ledger's list, so a call that is missing from that expires. Every copy completes every job.
func (s *server) completeJobs(ctx context.Context, ferry *client.Client) {
	var completing errgroup.Group
	completing.SetLimit(completionsAtOnce)
	for wake.Sleep(ctx, completeEvery) {
		if !s.hasJobs() {
			continue
		}
		for call, err := range ferry.ListPending(ctx, s.Service) {
			if err != nil {
				break
			}
			if req := s.completionOf(call); req != nil {
				completing.Go(func() error {
					_, err := ferry.Complete(ctx, req)
					return err
				})
			}
		}
		_ = completing.Wait() // The next round tries again.
	}
}

func (s *server) hasJobs() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.jobs) > 0
}

// completionOf returns nil for a call that is not due. A job draws no ticket.
func (s *server) completionOf(call *ferryv1.PendingCall) *ferryv1.CompleteRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	j, known := s.jobs[callName{tagOf(call.Pair), uint32(call.Index)}]
	if !known || time.Now().Before(j.due) {
		return nil
	}
	req := &ferryv1.CompleteRequest{Pair: call.Pair, Index: call.Index, Refuse: j.Refuse}
	if !j.Refuse {
		req.Result = AppendTicket(app.AppendResult(nil, j.ID, j.PayloadSum, j.ResultBytes), 0)
	}
	return req
}
