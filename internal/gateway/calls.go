package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/rpc"
	"tidewater.example/ferry/internal/txn"
)

// addressOf splits `ledger/service`. The operation's own validation refuses bad names.
func addressOf(name string) contract.Address {
	ledger, service, _ := strings.Cut(name, "/")
	return contract.Address{Ledger: ledger, Service: service}
}

// check refuses an operation that would spoil its whole batch.
func (e *entry) check(lane uint32) {
	e.op.Lane = uint8(lane)
	if e.failure != nil {
		return
	}
	if lane > math.MaxUint8 {
		e.failure = invalid("lane %d is not between 0 and 255", lane)
	} else if err := e.op.Validate(); err != nil {
		e.failure = invalid("%v", err)
	}
}

// appendSends makes the entries for calls.
func appendSends(entries []entry, t *grant, calls ...*ferryv1.Call) []entry {
	entries = slices.Grow(entries, len(calls))
	for _, call := range calls {
		entries = append(entries, entry{op: txn.Op{
			Kind: txn.Send, Key: call.Key, After: call.After, Peer: addressOf(call.To),
			Timeout: time.Duration(call.TimeoutMs) * time.Millisecond,
		}})
		e := &entries[len(entries)-1]
		if e.op.Service, e.failure = t.service(call.From); e.failure == nil {
			e.op.Body, e.failure = bodyOf(call.Payload, call.Text, call.Json)
		}
		e.check(call.Lane)
	}
	return entries
}

func (g *gateway) enqueue(box *mailbox, first uint64, entries []entry) {
	if refused := g.queue.add(box, first, entries); refused > 0 {
		g.metrics.refusedByGateway.Add(float64(refused))
	}
}

// submit returns a reply for each entry, in order.
func (g *gateway) submit(ctx context.Context, entries ...entry) []reply {
	box, count := newMailbox(), len(entries)
	// The request may have been long in arriving.
	if grantOf(ctx).ended() != nil {
		for i := range entries {
			entries[i].failure = unavailable("the token has changed; send the request again")
		}
	}
	g.enqueue(box, 0, entries)
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	return box.collect(ctx, count)
}

func answersOf(replies []reply) []*ferryv1.Answer {
	slab, answers := make([]ferryv1.Answer, len(replies)), make([]*ferryv1.Answer, len(replies))
	for i := range replies {
		r, a := &replies[i], &slab[i]
		a.Position, a.Fate, a.Index, a.Height, a.Duplicate, a.Failure = r.position, r.fate(), r.index, r.height, r.code == event.Known, r.failure
		answers[i] = a
	}
	return answers
}

// Call implements the API.
func (g *gateway) Call(ctx context.Context, req *ferryv1.CallRequest) (*ferryv1.CallResponse, error) {
	call := req.Call
	if call == nil {
		return nil, fail(invalid("the request has no call"))
	}
	entries := appendSends(nil, grantOf(ctx), call)
	service, encoding := entries[0].op.Service, encodingOf(call.Text, call.Json)
	call.Payload, call.Text, call.Json = nil, "", nil // As in CallBatch, and this wait may take days.
	var outcome <-chan settled
	if req.Wait {
		var stop func()
		outcome, stop = g.waiters.watch(service, call.Key)
		defer stop()
	}
	r := g.submit(ctx, entries...)[0]
	if r.failure != nil {
		return nil, failKey(r.failure, call.Key)
	}
	res := &ferryv1.CallResponse{
		Pair:  &ferryv1.Pair{From: g.name + "/" + service, To: call.To, Lane: call.Lane},
		Index: r.index, Height: r.height, Duplicate: r.code == event.Known,
	}
	if !req.Wait {
		return res, nil
	}

	res.Outcome = &ferryv1.Outcome{Pair: res.Pair}
	unseen := func() error {
		return failKey(retryable(ferryv1.Cause_CAUSE_UNANSWERED, 0, fmt.Sprintf(
			"the call is saved as index %d, but the wait for its outcome was cut short; send it again unchanged", r.index)), call.Key)
	}
	if res.Duplicate {
		status, _, failure := g.lookup(ctx, &ledgerv1.CallRef{Service: service, Key: call.Key}, r.height)
		if failure != nil {
			return nil, unseen()
		}
		if status.Stage == ferryv1.Stage_STAGE_SETTLED {
			o := res.Outcome
			o.Index, o.Key, o.SavedHeight, o.Verdict, o.Reason, o.Waived = status.Index, status.Key, status.SavedHeight, status.Verdict, status.Reason, status.Waived
			o.Result, o.Text, o.Json = render(status.Result, encoding)
			return res, nil
		}
	}
	select {
	case o := <-outcome:
		fillOutcome(res.Outcome, &o.Outcome, encoding)
		return res, nil
	case <-g.feed.whenLost():
	case <-ctx.Done():
	}
	return nil, unseen()
}

// CallBatch implements the API.
func (g *gateway) CallBatch(ctx context.Context, req *ferryv1.CallBatchRequest) (*ferryv1.CallBatchResponse, error) {
	entries := appendSends(nil, grantOf(ctx), req.Calls...)
	req.Calls = nil // Payloads count against the limits only as batches, so the wait must not keep them.
	return &ferryv1.CallBatchResponse{Answers: answersOf(g.submit(ctx, entries...))}, nil
}

// callStream is one app's stream of calls.
type callStream struct {
	*gateway
	stream ferryv1connect.GatewayServiceCallStreamServerStream
	box    *mailbox
	// drained is signalled when answers have been sent.
	drained chan struct{}
	// total is the number of calls once the app has sent its last, and -1 until then.
	total    atomic.Int64
	wantPlan atomic.Bool
}

// CallStream implements the API.
func (g *gateway) CallStream(ctx context.Context, stream ferryv1connect.GatewayServiceCallStreamServerStream) error {
	if err := stream.Send(&ferryv1.CallStreamResponse{}); err != nil {
		return err
	}
	s := &callStream{gateway: g, stream: stream, box: newMailbox(), drained: make(chan struct{}, 1)}
	s.total.Store(-1)
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return s.receive(running) })
	group.Go(func() error {
		err := s.answer(running)
		if err != nil {
			interrupt(ctx)
		}
		return err
	})
	err := group.Wait()
	if err != nil && ctx.Err() != nil && grantOf(ctx).ended() == nil {
		return fail(unanswered("the gateway is stopping"))
	}
	return err
}

func (s *callStream) receive(ctx context.Context) error {
	t := grantOf(ctx)
	var entries []entry
	doze := dozer{queue: s.queue}
	for position := uint64(0); ; {
		req, err := s.stream.Receive()
		if errors.Is(err, io.EOF) {
			s.total.Store(int64(position))
			s.box.signal()
			return nil
		}
		if err = errors.Join(t.ended(), err); err != nil {
			return err
		}
		rpc.Doze(ctx, doze.received(time.Now(), req.WantPlan))
		if req.WantPlan {
			s.wantPlan.Store(true)
			s.box.signal()
		}
		for calls := range slices.Chunk(req.Calls, maxBatchOps) {
			entries = appendSends(entries[:0], t, calls...)
			s.enqueue(s.box, position, entries)
			clear(entries)
			position += uint64(len(calls))
		}
		for s.box.size() > maxUnsentAnswers {
			select {
			case <-s.drained:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func (s *callStream) answer(ctx context.Context) error {
	for answered := int64(0); answered != s.total.Load(); {
		select {
		case <-s.box.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.wantPlan.Swap(false) {
			if err := s.stream.Send(&ferryv1.CallStreamResponse{Plan: s.queue.tell()}); err != nil {
				return err
			}
		}
		for replies := s.box.take(); len(replies) > 0; {
			count := 0
			for size := 0; count < len(replies) && size < responseBytes; count++ {
				size += eventOverheadBytes + len(replies[count].failure.GetMessage())
			}
			if err := s.stream.Send(&ferryv1.CallStreamResponse{Answers: answersOf(replies[:count])}); err != nil {
				return err
			}
			replies, answered = replies[count:], answered+int64(count)
		}
		select {
		case s.drained <- struct{}{}:
		default:
		}
	}
	return nil
}

// change submits a Withdraw or Cancel, and returns the call's record as of its block.
func (g *gateway) change(ctx context.Context, kind txn.Kind, service, key string) (*ferryv1.CallStatus, uint64, error) {
	e := entry{op: txn.Op{Kind: kind, Key: key}}
	e.op.Service, e.failure = grantOf(ctx).service(service)
	e.check(0)
	r := g.submit(ctx, e)[0]
	// A repeated or late cancel is no error: the record tells how the call stands.
	if r.failure != nil && r.code != event.TooLate {
		return nil, 0, failKey(r.failure, key)
	}
	status, height, failure := g.lookup(ctx, &ledgerv1.CallRef{Service: e.op.Service, Key: key}, r.height)
	if failure != nil {
		return nil, 0, failKey(unanswered(failure.Message), key)
	}
	return status, height, nil
}

// Withdraw implements the API.
func (g *gateway) Withdraw(ctx context.Context, req *ferryv1.WithdrawRequest) (*ferryv1.WithdrawResponse, error) {
	status, height, err := g.change(ctx, txn.Withdraw, req.Service, req.Key)
	return &ferryv1.WithdrawResponse{Height: height, Call: status}, err
}

// Cancel implements the API.
func (g *gateway) Cancel(ctx context.Context, req *ferryv1.CancelRequest) (*ferryv1.CancelResponse, error) {
	status, height, err := g.change(ctx, txn.Cancel, req.Service, req.Key)
	return &ferryv1.CancelResponse{Height: height, Call: status}, err
}
