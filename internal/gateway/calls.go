package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/await"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Call implements the API.
func (g *gateway) Call(ctx context.Context, req *ferryv1.CallRequest) (*ferryv1.CallResponse, error) {
	call := req.Call
	if call == nil {
		return nil, cause.InvalidError("the request has no call")
	} else if req.EarlyVerdict && !req.Wait {
		return nil, cause.InvalidError("early_verdict needs wait")
	}
	entries := appendSends(nil, grantOf(ctx), call)
	service, encoding := entries[0].Op.Service, content.EncodingOf(call.Text, call.Json)
	peer := awaitedFrom(call.To, call.Legs, (*ferryv1.Leg).GetTo)
	if len(call.Legs) > 0 {
		first := call.Legs[0]
		call.To, call.Lane, encoding = first.To, first.Lane, content.EncodingOf(first.Text, first.Json)
	}
	call.Payload, call.Text, call.Json, call.Legs = nil, "", nil, nil // As in CallBatch, and this wait may take days.
	var outcome <-chan *await.Settled
	if req.Wait {
		var stop func()
		outcome, stop = g.waiters.Await(service, call.Key)
		defer stop()
	}
	verdict, stop := g.watchVerdict(req.EarlyVerdict, service, call.Key)
	defer stop()
	r := g.awaitCalls(ctx, entries)[0]
	if r.Failure != nil {
		return nil, cause.ErrorForKey(r.Failure, call.Key)
	}
	res := &ferryv1.CallResponse{
		Pair:  &ferryv1.Pair{From: g.name + "/" + service, To: call.To, Lane: call.Lane},
		Index: r.Index, Height: r.Height, Duplicate: r.Code == event.Known,
	}
	if !req.Wait {
		return res, nil
	}

	res.Outcome = &ferryv1.Outcome{Pair: res.Pair}
	unseen := func(retry time.Duration) error {
		return cause.ErrorForKey(cause.Retryable(ferryv1.Cause_CAUSE_UNANSWERED, retry, fmt.Sprintf(
			"the call is saved as index %d, but the wait for its outcome was cut short; send it again unchanged",
			r.Index)), call.Key)
	}
	if res.Duplicate {
		status, _, failure := g.lookup(ctx, &ledgerv1.CallRef{Service: service, Key: call.Key}, r.Height)
		if historyLost(failure) {
			return nil, cause.ErrorForKey(failure, call.Key)
		} else if failure != nil {
			return nil, unseen(0)
		}
		if status.Stage == ferryv1.Stage_STAGE_SETTLED {
			o := res.Outcome
			o.Index, o.Key, o.SavedHeight, o.Verdict, o.Reason, o.Waived = status.Index, status.Key, status.SavedHeight,
				status.Verdict, status.Reason, status.Waived
			o.Deal, o.Agreed, o.ResultAttachments = status.Deal, status.Agreed, status.ResultAttachments
			o.Result, o.Text, o.Json = content.Render(status.Result, encoding)
			return res, nil
		}
	}
	end, ok := g.beginWait(ctx, peer)
	if !ok {
		return nil, unseen(waitsRetry)
	}
	defer end()
	select {
	case o := <-outcome:
		fillOutcome(res.Outcome, &o.Outcome, encoding)
		return res, nil
	case early := <-verdict:
		res.Outcome, res.EarlyVerdict = nil, earlyVerdictOf(early[0], encoding)
		return res, nil
	case <-g.feed.WhileReached().Done():
	case <-ctx.Done():
	}
	return nil, unseen(0)
}

// historyLost reports that a call has settled in a block which is gone, so that asking again cannot help.
func historyLost(failure *ferryv1.Failure) bool {
	return failure.GetCause() == ferryv1.Cause_CAUSE_HISTORY_LOST
}

// CallBatch implements the API.
func (g *gateway) CallBatch(ctx context.Context, req *ferryv1.CallBatchRequest) (*ferryv1.CallBatchResponse, error) {
	if len(req.Calls) > maxBatchCalls {
		return nil, cause.InvalidError("%d calls is over the limit of %d for one batch, and none was submitted; "+
			"send several batches, or use CallStream", len(req.Calls), maxBatchCalls)
	}
	entries := appendSends(nil, grantOf(ctx), req.Calls...)
	req.Calls = nil // Payloads count against the limits only as batches, so the wait must not keep them.
	if slices.ContainsFunc(entries, func(e submit.Entry) bool { return e.Op.Peer != entries[0].Op.Peer }) {
		for i := range entries {
			entries[i].Tied = true
		}
	}
	return batchResponse(g.awaitCalls(ctx, entries)), nil
}

// change submits a Withdraw or Cancel, and returns the call's record as of its block.
func (g *gateway) change(ctx context.Context, service string, op txn.Op) (*ferryv1.CallStatus, uint64, error) {
	e, key := submit.Entry{Op: op}, op.Key
	e.Op.Service, e.Failure = grantOf(ctx).service(service)
	e.Check(0)
	// The call may be saved just behind its cancel, in the same block.
	held := g.submitter.Holds(e.Op.Service, key)
	r := g.await(ctx, e)[0]
	if failure := failureOfChange(r, held || g.submitter.Holds(e.Op.Service, key)); failure != nil {
		return nil, 0, cause.ErrorForKey(failure, key)
	}
	status, height, failure := g.lookup(ctx, &ledgerv1.CallRef{Service: e.Op.Service, Key: key}, r.Height)
	if historyLost(failure) {
		return nil, 0, cause.ErrorForKey(failure, key)
	} else if failure != nil {
		return nil, 0, cause.ErrorForKey(cause.Unanswered(failure.Message), key)
	}
	if status.Stage == ferryv1.Stage_STAGE_FORGOTTEN {
		return nil, 0, cause.ErrorForKey(cause.Forgotten(), key)
	}
	return status, height, nil
}

// failureOfChange returns nil if the call's record is the answer. held says that this gateway had it meanwhile.
func failureOfChange(r submit.Reply, held bool) *ferryv1.Failure {
	switch {
	// A repeated or late cancel is no error: the record tells how the call stands.
	// Nor is a forgotten key, if the history has its call.
	case r.Code == event.TooLate, r.Code == event.Forgotten:
		return nil
	case r.Code == event.NotFound && held:
		return cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, waitsRetry,
			"the call was still waiting unsaved at this gateway; cancel it again, or withdraw its key")
	default:
		return r.Failure
	}
}

// Withdraw implements the API.
func (g *gateway) Withdraw(ctx context.Context, req *ferryv1.WithdrawRequest) (*ferryv1.WithdrawResponse, error) {
	op := txn.Op{Kind: txn.Withdraw, Key: req.Key}
	if g.access.Load().rules >= registry.GuardedRules {
		op.Mean(req.To)
	}
	status, height, err := g.change(ctx, req.Service, op)
	return &ferryv1.WithdrawResponse{Height: height, Call: status}, err
}

// Cancel implements the API.
func (g *gateway) Cancel(ctx context.Context, req *ferryv1.CancelRequest) (*ferryv1.CancelResponse, error) {
	status, height, err := g.change(ctx, req.Service, txn.Op{Kind: txn.Cancel, Key: req.Key})
	return &ferryv1.CancelResponse{Height: height, Call: status}, err
}
