package postgres

import (
	"context"
	"errors"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

type completer func(context.Context, *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error)

// complete passes on the app's end of a deferred call. The app cannot complete it again, so a result that is too large,
// or names a document that the service lacks, ends it as such a vote would.
// No other refusal changes what the app said.
func complete(ctx context.Context, ledger completer, pair *ferryv1.Pair, r row, fence string) error {
	request := &ferryv1.CompleteRequest{Pair: pair, Index: r.Index, Refuse: r.Verb == "refuse", Result: r.Body}
	request.Attachments, request.Unless = r.attachments(0), fence
	_, err := ledger(ctx, request)
	switch refusal, is := errors.AsType[*client.Refusal](err); {
	case is && refusal.TooLarge:
		request.Result = []byte("result_too_large")
	case is && request.Attachments != nil && refusal.Cause == ferryv1.Cause_CAUSE_ERASED:
		request.Result = []byte("document_erased")
	case is && request.Attachments != nil && refusal.Cause == ferryv1.Cause_CAUSE_NOT_FOUND:
		request.Result = []byte("no_document")
	default:
		return err
	}
	request.Refuse, request.Attachments = true, nil
	_, err = ledger(ctx, request)
	return err
}
