package postgres

import (
	"context"
	"errors"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

type completer func(context.Context, *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error)

// complete passes on the app's end of a deferred call. The app cannot complete it again, so a result that is too large
// ends it as such a vote would. No other refusal changes what the app said.
func complete(ctx context.Context, ledger completer, pair *ferryv1.Pair, r row) error {
	request := &ferryv1.CompleteRequest{Pair: pair, Index: r.Index, Refuse: r.Verb == "refuse", Result: r.Body}
	_, err := ledger(ctx, request)
	if refusal, is := errors.AsType[*client.Refusal](err); is && refusal.TooLarge {
		request.Refuse, request.Result = true, []byte("result_too_large")
		_, err = ledger(ctx, request)
	}
	return err
}
