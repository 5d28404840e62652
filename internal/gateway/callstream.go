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
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
)

// callStream is one app's stream of calls.
type callStream struct {
	*gateway
	stream ferryv1connect.GatewayServiceCallStreamServerStream
	box    *submit.Mailbox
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
	s := &callStream{gateway: g, stream: stream, box: submit.NewMailbox(&grantOf(ctx).held), drained: wake.NewSignal()}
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
		return cause.Error(cause.Unanswered("the gateway is stopping"))
	}
	return err
}

func (s *callStream) receive(ctx context.Context) error {
	t := grantOf(ctx)
	var entries []submit.Entry
	var app habit
	for position := uint64(0); ; {
		req, err := s.stream.Receive()
		if errors.Is(err, io.EOF) {
			s.total.Store(int64(position))
			s.box.Signal()
			return nil
		}
		err = errors.Join(t.ended(), err)
		if err != nil {
			return err
		}
		rpcserver.Doze(ctx, app.doze(time.Now(), req.WantPlan, s.submitter.AppHold))
		if req.WantPlan {
			s.wantPlan.Store(true)
			s.box.Signal()
		}
		for calls := range slices.Chunk(req.Calls, submit.MaxBatchOps) {
			entries = appendSends(entries[:0], t, calls...)
			s.vet(ctx, entries)
			s.submitter.Add(s.box, position, entries)
			clear(entries)
			position += uint64(len(calls))
		}
		for s.box.Size() > maxUnsentAnswers {
			select {
			case <-s.drained:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// eagerGap is the time between a stream's messages below which a doze gathers several.
const eagerGap = rpcserver.LongestDoze / 2

// habit is how a stream's app sends. If it sends each call at once, its connection dozes: it is left unread for as
// long as the app could have held the calls. Waking for a message costs more than all else that is done for it.
type habit struct {
	last time.Time
	// holds says that the app has asked for the plan, and so holds its calls itself.
	holds bool
}

// doze notes a message, and returns how long the next ones can wait.
func (h *habit) doze(now time.Time, wantPlan bool, hold func(time.Time) time.Duration) time.Duration {
	eager := now.Sub(h.last) < eagerGap
	h.last, h.holds = now, h.holds || wantPlan
	if h.holds || !eager {
		return 0
	}
	return hold(now)
}

func (s *callStream) answer(ctx context.Context) error {
	for answered := int64(0); answered != s.total.Load(); {
		select {
		case <-s.box.Wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.wantPlan.Swap(false) {
			if err := s.stream.Send(&ferryv1.CallStreamResponse{Plan: s.submitter.Plan()}); err != nil {
				return err
			}
		}
		for replies := s.box.Take(); len(replies) > 0; {
			count := 0
			for size := 0; count < len(replies) && size < responseBytes; count++ {
				size += eventOverheadBytes + len(replies[count].Failure.GetMessage())
			}
			if err := s.stream.Send(&ferryv1.CallStreamResponse{Answers: answersOf(replies[:count])}); err != nil {
				return err
			}
			replies, answered = replies[count:], answered+int64(count)
		}
		wake.Raise(s.drained)
	}
	return nil
}
