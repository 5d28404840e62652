package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// The streams end a moment after a handler fails, and either may have a response in hand.
func TestNoHandlerRunsAfterOneHasFailedW2(t *testing.T) {
	errLocked := errors.New("the database is locked")
	for _, failing := range []string{"Commit", "Vote"} {
		var ran []string
		w := new(Client).newWork(t.Context(), Worker{
			Vote: func(context.Context, *ferryv1.Run) ([]Vote, error) {
				ran = append(ran, "Vote")
				return nil, errLocked
			},
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error {
				ran = append(ran, "Commit")
				return errLocked
			},
		})
		steps := map[string]func() error{
			"Commit": func() error {
				return w.commit([]*ferryv1.Decision{{Index: 1}}, nil)
			},
			"Vote": func() error {
				_, err := w.vote(&job{Run: &ferryv1.Run{Offers: []*ferryv1.Offer{{Index: 2}}}, ctx: t.Context()})
				return err
			},
		}
		for _, step := range []string{failing, "Vote", "Commit"} {
			if err := steps[step](); !errors.Is(err, errLocked) {
				t.Errorf("after %s failed, %s gave %v", failing, step, err)
			}
		}
		if len(ran) != 1 {
			t.Errorf("%s failed, and the handlers that ran are %v", failing, ran)
		}
	}
}

func TestACopyGivesSignsWhileALargeResponseIsOnItsWayW5(t *testing.T) {
	w, coming := new(Client).newWork(t.Context(), Worker{}), &ferryv1.Ballot{Round: 7}
	w.accept(t.Context(), &ferryv1.OffersResponse{Coming: coming})
	w.accept(t.Context(), &ferryv1.OffersResponse{})
	during, _ := w.busyWith()
	w.forget(w.accept(t.Context(), &ferryv1.OffersResponse{Runs: []*ferryv1.Run{{Offers: []*ferryv1.Offer{{}}}}})[0])
	if after, _ := w.busyWith(); during != coming || after != nil {
		t.Errorf("the sign is %v, and once the run is answered %v", during, after)
	}
}

func TestAPairWaitsUntilItsVoidVoteIsReleasedW3(t *testing.T) {
	for _, newStream := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			events, slow := make(chan string, 10), make(chan struct{})
			w := new(Client).newWork(ctx, Worker{
				Concurrency: 2,
				Vote: func(_ context.Context, run *ferryv1.Run) ([]Vote, error) {
					if events <- fmt.Sprint("vote ", run.Round); run.Round == 1 {
						<-slow
					}
					return []Vote{{Release: func() { events <- fmt.Sprint("release ", run.Round) }}}, nil
				},
			})
			w.applied = &ferryv1.Cursor{Height: 1}
			go w.begin(ctx, &ballotBox{ballots: make(chan sizedBallot, 10)})
			for i, lane := range []uint32{0, 0, 1} {
				stream, end := context.WithCancel(ctx)
				defer end()
				w.accept(stream, &ferryv1.OffersResponse{Runs: []*ferryv1.Run{{
					Pair: &ferryv1.Pair{Lane: lane}, Round: uint64(i + 1), Restart: true,
					Offers: []*ferryv1.Offer{{Index: 1}},
				}}})
				if synctest.Wait(); i == 0 && newStream {
					end()
					clear(w.jobs)
				}
			}
			close(slow)
			synctest.Wait()
			var got []string
			for len(events) > 0 {
				got = append(got, <-events)
			}
			if want := []string{"vote 1", "vote 3", "release 1", "vote 2"}; !slices.Equal(got, want) {
				t.Errorf("with a new stream: %t, the order is %q, want %q", newStream, got, want)
			}
		})
	}
}

func TestOnlyASharedCopyGivesSignsForAVoidRunW2(t *testing.T) {
	for _, shared := range []bool{false, true} {
		w := new(Client).newWork(t.Context(), Worker{Shared: shared})
		w.accept(t.Context(), &ferryv1.OffersResponse{Runs: []*ferryv1.Run{{Offers: []*ferryv1.Offer{{Index: 1}}}}})
		w.noteVerdicts(&ferryv1.VerdictsResponse{Decisions: []*ferryv1.Decision{{Index: 1}}})
		if sign, _ := w.busyWith(); (sign != nil) != shared {
			t.Errorf("if it is shared: %t, the sign is %v", shared, sign)
		}
	}
}

func TestAWorkerReportsPassingABlockThatItHadAppliedInPart(t *testing.T) {
	w := new(Client).newWork(t.Context(), Worker{Cursor: &ferryv1.Cursor{Height: 7, Position: 1}})
	for i, want := range []int{1, 0} {
		next := &ferryv1.Cursor{Height: uint64(8 + i)}
		if err := w.commit(nil, next); err != nil || len(w.unreported) != want {
			t.Errorf("at %v, %d reports are due: %v", next, len(w.unreported), err)
		}
		unsignal(w.unreported)
	}
}

func TestAVoteKeepsItsResultIfTheBufferIsReused(t *testing.T) {
	w, buffer := new(Client).newWork(t.Context(), Worker{}), []byte("mine")
	cast := w.reserve(new(job), []*ferryv1.Offer{{Index: 1}}, []Vote{{Result: buffer}})
	if copy(buffer, "next"); string(cast[0].Result) != "mine" {
		t.Errorf("the caller would get %q", cast[0].Result)
	}
}

func TestASharedCopyInALongRunOpensItsNextStreamAtOnceW6(t *testing.T) {
	w := new(Client).newWork(t.Context(), Worker{Shared: true})
	for last, want := range map[uint64]bool{1: true, 2: false} {
		if w.inHand[pairName{}] = (&job{Run: &ferryv1.Run{}, first: 1, last: last}); w.catchesUpFirst() != want {
			t.Errorf("with a run of %d calls in hand, it waits for Commit: %t", last, !want)
		}
	}
	w.inHand[pairName{}].last, w.decided[pairName{}] = 2, decision{index: 1}
	if !w.catchesUpFirst() {
		t.Error("it does not wait for Commit, though another copy has decided the call")
	}
}
