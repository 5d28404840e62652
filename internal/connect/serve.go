package connect

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// Hands is how many pairs a connector usually votes on at once.
	Hands = 256
	// mostHands is all that a gateway allows.
	mostHands = 4096
	// A vote counts as held up after so long, and the votes are counted as often.
	heldAfter = 500 * time.Millisecond
	// calmAfter is how long few votes must have been held up, before the connector gives back its further hands.
	calmAfter = 10 * time.Second
)

var errOtherHands = errors.New("the connector needs another number of hands")

// Server votes on the calls to a service, and stores their verdicts.
type Server struct {
	Service string
	Retries *Retries
	// Early, ReadsTerms, ReadsAttachments, Cursor, Commit, CommitBytes and MaxRun are as in client.Worker.
	Early            bool
	ReadsTerms       bool
	ReadsAttachments bool
	Cursor           *ferryv1.Cursor
	Commit           func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error
	CommitBytes      int
	MaxRun           int
	// Vote gets the pair's setback, which lasts from one run to the next.
	Vote func(context.Context, *ferryv1.Run, *Setback) ([]client.Vote, error)

	// voting has the time at which each *Setback's run began, and failed the *Setback of each pair whose last run did.
	voting, failed sync.Map
	// voted has a value once a run has begun, so that an idle server needs no timer.
	voted chan struct{}
}

// Run works until ctx ends, Commit fails or the gateway refuses for good. A pair that is held up keeps its hand until
// its call stalls. So when such pairs have half of the hands, the server joins again with all that it can have.
func (s *Server) Run(ctx context.Context, c *client.Client) error {
	s.voted = make(chan struct{}, 1)
	for hands := Hands; ; hands = Hands + mostHands - hands {
		working, stop := context.WithCancelCause(ctx)
		var watching sync.WaitGroup
		watching.Go(func() { s.awaitChange(working, hands); stop(errOtherHands) })
		var failure error
		err := c.Work(working, client.Worker{
			Service: s.Service, Cursor: s.Cursor, Vote: s.vote, MaxRun: s.MaxRun, Concurrency: hands, Shared: true,
			ReadsTerms: s.ReadsTerms, ReadsAttachments: s.ReadsAttachments, Early: s.Early, CommitBytes: s.CommitBytes,
			Commit: func(_ context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
				s.Cursor, failure = next, s.Commit(ctx, decisions, next)
				return failure
			},
		})
		stop(err)
		watching.Wait()
		if failure != nil || !errors.Is(context.Cause(working), errOtherHands) {
			return cmp.Or(failure, err)
		}
	}
}

func (s *Server) vote(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
	setback := &Setback{Pair: Incoming(run.Pair), Kind: "voting", Retries: s.Retries}
	if last, found := s.failed.LoadAndDelete(setback.Pair); found {
		setback = last.(*Setback)
	}
	s.voting.Store(setback, time.Now())
	select {
	case s.voted <- struct{}{}:
	default:
	}
	votes, err := s.Vote(ctx, run, setback)
	if s.voting.Delete(setback); setback.Last != "" || setback.hung {
		s.failed.Store(setback.Pair, setback)
	}
	return votes, err
}

// awaitChange returns when so many hands are too few or needless, or ctx ends.
func (s *Server) awaitChange(ctx context.Context, hands int) {
	for heldAt := time.Now(); wake.Sleep(ctx, heldAfter); {
		held, idle := 0, true
		for setback, began := range s.voting.Range {
			if idle = false; setback.(*Setback).Held.Load() && time.Since(began.(time.Time)) > heldAfter {
				held++
			}
		}
		if held > Hands/4 {
			heldAt = time.Now()
		}
		if hands == Hands && held > Hands/2 || hands == mostHands && time.Since(heldAt) > calmAfter {
			return
		}
		if idle && hands == Hands {
			select {
			case <-s.voted:
			case <-ctx.Done():
			}
		}
	}
}
