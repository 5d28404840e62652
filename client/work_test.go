package client

import (
	"context"
	"errors"
	"testing"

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
