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
				return w.commit(&ferryv1.VerdictsResponse{Decisions: []*ferryv1.Decision{{Index: 1}}})
			},
			"Vote": func() error {
				_, err := w.vote(&ferryv1.Run{Offers: []*ferryv1.Offer{{Index: 2}}})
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
