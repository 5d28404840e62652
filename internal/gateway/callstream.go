package gateway

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/await"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/documents"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

// callStream is one app's stream of calls.
type callStream struct {
	*gateway
	stream ferryv1connect.GatewayServiceCallStreamServerStream
	box    *submit.Mailbox
	waits  *await.Stream
	// drained is signalled when answers have been sent.
	drained chan struct{}
	// total is the number of calls once the app has sent its last, and -1 until then.
	total    atomic.Int64
	wantPlan atomic.Bool
	opened   time.Time
}

// CallStream implements the API.
func (g *gateway) CallStream(ctx context.Context, stream ferryv1connect.GatewayServiceCallStreamServerStream) error {
	if err := stream.Send(&ferryv1.CallStreamResponse{}); err != nil {
		return err
	}
	s := &callStream{gateway: g, stream: stream, box: submit.NewMailbox(&grantOf(ctx).held), drained: wake.NewSignal()}
	s.box.CutAt = g.cutAt(grantOf(ctx))
	s.opened = time.Now()
	s.total.Store(-1)
	s.waits = g.waiters.Stream(g.name, &g.awaited, grantOf(ctx).waitsFor(onStreams), s.box.Signal)
	defer s.waits.Close()
	defer cutIfHeldBack(ctx)()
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
		if err := s.beginWaits(t, position, req); err != nil {
			return err
		}
		for calls := range slices.Chunk(req.Calls, submit.MaxBatchOps) {
			s.submit(ctx, position, calls)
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

// spareEntries are shared, so that a stream which was busy once keeps none.
var spareEntries = sync.Pool{New: func() any { return new([]submit.Entry) }}

func (s *callStream) submit(ctx context.Context, position uint64, calls []*ferryv1.Call) {
	entries := spareEntries.Get().(*[]submit.Entry)
	defer spareEntries.Put(entries)
	*entries = appendSends((*entries)[:0], grantOf(ctx), calls...)
	s.vet(ctx, *entries, documents.OfStream(s.opened))
	s.submitter.Add(s.box, position, *entries)
	clear(*entries)
}

// beginWaits takes a request whose first call has the given position.
func (s *callStream) beginWaits(t *grant, position uint64, req *ferryv1.CallStreamRequest) error {
	for i, place := range req.WaitFor {
		if int(place) >= len(req.Calls) || i > 0 && place <= req.WaitFor[i-1] {
			return cause.InvalidError("wait_for must have rising places among the request's %d calls", len(req.Calls))
		}
		call := req.Calls[place]
		// Any other call is about to be refused.
		if service, _ := t.service(call.From); route.ValidName(service) && len(call.Key) <= limit.KeyBytes {
			s.waits.Begin(position+uint64(place), service, call.Key)
		}
	}
	return nil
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
	stint := s.stint.Load()
	for answered := int64(0); answered != s.total.Load() || s.waits.Any(); {
		var lost <-chan struct{}
		if s.waits.Any() {
			lost = s.feed.WhileReached().Done()
		}
		select {
		case <-s.box.Wake:
		case <-lost:
			s.waits.GiveUp()
		case <-stint.Done():
			return cause.Error(cause.Unanswered(context.Cause(stint).Error()))
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.wantPlan.Swap(false) {
			if err := s.stream.Send(&ferryv1.CallStreamResponse{Plan: s.submitter.Plan()}); err != nil {
				return err
			}
		}
		ended, replies := s.waits.TakeEnded(), s.box.Take()
		if err := s.sendAnswers(replies); err != nil {
			return err
		}
		if err := s.sendSettled(ctx, ended); err != nil {
			return err
		}
		answered += int64(len(replies))
		wake.Raise(s.drained)
	}
	return nil
}

func (s *callStream) sendAnswers(replies []submit.Reply) error {
	for part := range inResponses(replies, func(r submit.Reply) int { return len(r.Failure.GetMessage()) }) {
		answers := answersOf(part)
		s.waits.Promise(answers)
		if err := s.stream.Send(&ferryv1.CallStreamResponse{Answers: answers}); err != nil {
			return err
		}
	}
	return nil
}

func (s *callStream) sendSettled(ctx context.Context, ended []*ferryv1.Settled) error {
	size := func(e *ferryv1.Settled) int { return await.WaitBytes + len(e.Call.GetResult()) }
	for part := range inResponses(ended, size) {
		// A token sees nothing of the block that revokes it.
		err := grantOf(ctx).ended()
		if promised := s.waits.Finish(part); err == nil && len(promised) > 0 {
			err = s.stream.Send(&ferryv1.CallStreamResponse{Settled: promised})
		}
		if clear(part); err != nil {
			return err
		}
	}
	return nil
}

// inResponses cuts items, whose content has the given size, into parts that each fill a response.
func inResponses[Item any](items []Item, bytes func(Item) int) iter.Seq[[]Item] {
	return func(yield func([]Item) bool) {
		for rest := items; len(rest) > 0; {
			count := 0
			for size := 0; count < len(rest) && size < content.ResponseBytes; count++ {
				size += content.ItemBytes + bytes(rest[count])
			}
			if !yield(rest[:count]) {
				return
			}
			rest = rest[count:]
		}
	}
}
