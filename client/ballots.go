package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// maxVotingBytes bounds the requests that wait for finality, of which each counts for at least leastVoteBytes.
	// A busy worker sends a small one every voteLinger, and has room for 100 s of those.
	maxVotingBytes, leastVoteBytes = 64 << 20, 32 << 10
	// maxUnsentBallots is how far the handler may run ahead of those.
	maxUnsentBallots = 64
	// voteLinger is how long a vote waits for others to share its request, while the worker is busy.
	voteLinger = 50 * time.Millisecond
)

// cast hands the votes on a run to sendVotes, as ballots of bounded size.
func (w *work) cast(run *ferryv1.Run, votes []Vote) {
	ballot, size := &ferryv1.Ballot{Pair: run.Pair, Round: run.Round}, 0
	for i, v := range votes {
		// One byte over the limit says as much as the whole, and fits a request.
		result := v.Result[:min(len(v.Result), limit.PayloadBytes+1)]
		ballot.Votes = append(ballot.Votes, &ferryv1.Vote{Index: run.Offers[i].Index, Refuse: v.Refuse, Result: result})
		size += len(result) + callOverheadBytes
		if size >= maxRequestBytes || i == len(votes)-1 {
			w.hand(ballot)
			ballot, size = &ferryv1.Ballot{Pair: run.Pair, Round: run.Round}, 0
		}
	}
}

// hand passes a ballot to sendVotes, or nil to say that no more are about to come.
func (w *work) hand(ballot *ferryv1.Ballot) {
	select {
	case w.ballots <- ballot:
	case <-w.ctx.Done():
	}
}

// sendVotes submits each vote until a finalized block has it. Repeating one is harmless.
func (w *work) sendVotes() error {
	voting := semaphore.NewWeighted(maxVotingBytes)
	for req, size := w.gather(); req != nil; req, size = w.gather() {
		weight := int64(max(size, leastVoteBytes))
		if voting.Acquire(w.ctx, weight) != nil {
			return context.Cause(w.ctx)
		}
		w.group.Go(func() error {
			defer voting.Release(weight)
			return w.submit(req)
		})
	}
	return nil // Whatever ended the work says why.
}

// submit turns first to the gateway that makes the offers, which paces them by the votes that it sees. The client
// may have left that one only because its ledger is slow.
func (w *work) submit(req *ferryv1.VoteRequest) error {
	if a := w.offering.Load(); a != nil && a.GatewayServiceClient != w.client.linkAt(w.client.turn.Load()) {
		ctx, cancel := context.WithTimeout(w.ctx, w.client.patience)
		defer cancel()
		if _, err := a.Vote(ctx, req); err == nil {
			return nil
		}
	}
	_, err := ask(w.ctx, w.client, req, service.Vote)
	return err
}

// gather returns the next request and about its size, or nil once the work has ended.
func (w *work) gather() (req *ferryv1.VoteRequest, size int) {
	req = &ferryv1.VoteRequest{}
	var due <-chan time.Time
	for size < maxRequestBytes {
		select {
		case <-w.ctx.Done():
			return nil, 0
		case <-due:
			return req, size
		case ballot := <-w.ballots:
			if ballot != nil {
				req.Ballots = appendBallot(req.Ballots, ballot)
				size += proto.Size(ballot) + len(ballot.Votes)*callOverheadBytes
			} else if size > 0 && len(w.ballots) == 0 {
				return req, size
			}
			if due == nil && size > 0 {
				due = time.After(voteLinger)
			}
		}
	}
	return req, size
}

// appendBallot joins a ballot to the last one, if that is of the same pair and round.
func appendBallot(ballots []*ferryv1.Ballot, next *ferryv1.Ballot) []*ferryv1.Ballot {
	if len(ballots) > 0 {
		if last := ballots[len(ballots)-1]; last.Round == next.Round && nameOf(last.Pair) == nameOf(next.Pair) {
			last.Votes = append(last.Votes, next.Votes...)
			return ballots
		}
	}
	return append(ballots, next)
}

// giveSigns tells the gateway of a stream, until ctx ends, whenever the handler is busy with a slow run. Other copies
// then leave the baton where it is (W2).
func giveSigns(ctx context.Context, a *attempt, offers *waiting) {
	var sending sync.WaitGroup
	defer sending.Wait()
	ticker := time.NewTicker(txn.SignEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if sign := offers.busyWith(time.Now().Add(-voteLinger)); sign != nil {
			sending.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, defaultPatience)
				defer cancel()
				// One that fails is not worth repeating, since the next is due.
				_, _ = a.Vote(ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{sign}})
			})
		}
	}
}
