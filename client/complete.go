package client

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Complete ends a call that a worker has deferred. Call it once Commit has seen the pending verdict. The call's
// second verdict then comes to Commit, and tells whether this, a cancel or the deadline came first.
//
// The answer is not void if an attempt that went unanswered did what was asked. After such an attempt, any error
// matches ErrUnknown.
func (c *Client) Complete(ctx context.Context, req *ferryv1.CompleteRequest) (*ferryv1.CompleteResponse, error) {
	if err := c.checkAttaching(ctx, req.Pair.GetTo(), req.Attachments); err != nil {
		return nil, err
	}
	if len(req.Attachments) > 1 {
		req = proto.CloneOf(req)
		req.Attachments = distinct(req.Attachments)
	}
	var before *ferryv1.InfoResponse
	var res *ferryv1.CompleteResponse
	var attempts doubt
	err := c.awaitBlock(ctx, func(ctx context.Context, a *attempt) (err error) {
		if !attempts.unanswered {
			if before, err = a.Info(ctx, &ferryv1.InfoRequest{}); err != nil {
				return err
			}
		}
		res, err = a.Complete(ctx, req)
		return attempts.note(err)
	})
	if c.hear(res.GetHeight()); err == nil && res.Void && attempts.unanswered {
		res, err = c.traceCompletion(ctx, req, before.Height, res)
	}
	return res, attempts.qualify(err)
}

// traceCompletion returns the answer of an attempt that took effect after a block, or void if none did.
func (c *Client) traceCompletion(
	ctx context.Context, req *ferryv1.CompleteRequest, after uint64, void *ferryv1.CompleteResponse,
) (*ferryv1.CompleteResponse, error) {
	// Most calls end with their completion, and the blocks since then are few beside a service's pending calls.
	end, err := c.endOf(ctx, req, after, void.Height)
	if err == nil && end == nil {
		var state ferryv1.LegState
		var pending bool
		switch state, pending, err = c.findPending(ctx, req, void.Height); {
		case err != nil:
		case !pending:
			end, err = c.endOf(ctx, req, void.Height, c.heard.Load())
		case state == ferryv1.LegState_LEG_STATE_UNSPECIFIED:
			err = errors.New("the call was deferred only after the last attempt")
		case state == ferryv1.LegState_LEG_STATE_ROLLED_BACK:
			err = errDealRolledBack
		case !req.Refuse:
			return &ferryv1.CompleteResponse{Height: void.Height}, nil
		}
	}
	switch {
	case err != nil:
		return nil, err
	case end != nil && fulfils(end, req):
		return &ferryv1.CompleteResponse{Height: end.Height}, nil
	case end.GetDealId() != "" && !req.Refuse:
		return nil, errDealRolledBack
	}
	return void, nil
}

var errDealRolledBack = errors.New("the deal is rolled back, and its verdict does not tell if the leg was prepared")

// names takes a call to the completion's own service.
func names(req *ferryv1.CompleteRequest, pair *ferryv1.Pair, index uint64) bool {
	return index == req.Index && pair.GetFrom() == req.Pair.GetFrom() && pair.GetLane() == req.Pair.GetLane()
}

// endOf returns the second verdict of a completion's call, or nil if it is not between two blocks.
func (c *Client) endOf(
	ctx context.Context, req *ferryv1.CompleteRequest, after, through uint64,
) (end *ferryv1.Decision, err error) {
	rest := &ferryv1.VerdictsRequest{Service: req.Pair.GetTo(), Cursor: &ferryv1.Cursor{Height: after + 1}}
	if after >= through {
		return nil, nil
	} else if req.Json != nil {
		rest.Encoding = ferryv1.Encoding_ENCODING_JSON
	}
	errDone := errors.New("done")
	err = c.retry(ctx, func(ctx context.Context, a *attempt) error {
		return follow(ctx, a, rest, service.Verdicts, func(res *ferryv1.VerdictsResponse) error {
			for _, d := range res.Decisions {
				if d.WasPending && names(req, d.Pair, d.Index) {
					end = d
				}
			}
			if rest.Cursor = res.Cursor; end != nil || res.Cursor.GetHeight() > through {
				return errDone
			}
			return nil
		})
	})
	if errors.Is(err, errDone) {
		return end, nil
	}
	return nil, err
}

// fulfils reports whether a call ended as a completion asked. A leg that commits has no result.
func fulfils(end *ferryv1.Decision, req *ferryv1.CompleteRequest) bool {
	sameResult := proto.Equal(end.ResultJson, req.Json) &&
		slices.Equal(end.Result, slices.Concat(req.Result, []byte(req.Text))) &&
		slices.EqualFunc(end.ResultAttachments, req.Attachments,
			func(a, b *Attachment) bool { return a.Id == b.GetId() })
	if req.Refuse {
		return end.Reason == ferryv1.Reason_REASON_REFUSED && sameResult
	}
	return end.Verdict == ferryv1.Verdict_VERDICT_EXECUTED && (sameResult || end.DealId != "")
}
