package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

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
	s := &callStream{gateway: g, stream: stream, box: newMailbox(&grantOf(ctx).held), drained: make(chan struct{}, 1)}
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
		rpcserver.Doze(ctx, doze.received(time.Now(), req.WantPlan))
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

// plan is empty while there is a backlog. A call that its app held would then find its block taken.
func (s *callStream) plan() *ferryv1.Plan {
	if s.submitter.backlogSince.Load() != nil {
		return &ferryv1.Plan{}
	}
	return s.queue.tell()
}

func (s *callStream) answer(ctx context.Context) error {
	for answered := int64(0); answered != s.total.Load(); {
		select {
		case <-s.box.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.wantPlan.Swap(false) {
			if err := s.stream.Send(&ferryv1.CallStreamResponse{Plan: s.plan()}); err != nil {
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
