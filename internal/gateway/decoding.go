package gateway

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/transport/memlimit"
)

// Two bytes of a request can become a thousand. So a token's large messages wait for their turn as they came, where the
// bound on uploads covers them. What is left of one afterwards is charged to the gateway's memory.

const (
	// A message takes about decodedCopies times its size, and decodedItemBytes for each item, until it is submitted.
	decodedCopies, decodedItemBytes = 4, 512
	// A turn lasts for longestTurn after the decoding at most, since the request may be waiting for something else.
	longestTurn = time.Second
	// An item of a read's request stays as keptItemBytes, and a call as answerBytes until it is answered.
	keptItemBytes, answerBytes = 64, 256
)

var decodingBytes = int64(memlimit.Part(decodingParts, maxDecodingBytes))

// A receivingStream charges a request for the messages that it receives.
type receivingStream struct {
	connect.ServerStream
	ctx  context.Context
	spec connect.Spec
	// bytes, items and refusal are of the last message.
	bytes, items int
	refusal      error

	mu sync.Mutex
	// endTurn and release may be nil. unanswered counts the calls that release is for.
	endTurn, release func()
	unanswered       int
}

type receivingKey struct{}

func withReceiving(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		s := &receivingStream{ServerStream: stream, ctx: ctx, spec: spec}
		content.GateOf(ctx).Enter = s.awaitTurn
		defer s.replace(&s.release, nil)
		defer s.replace(&s.endTurn, nil)
		return next(context.WithValue(ctx, receivingKey{}, s), spec, s)
	}
}

// noteSubmitted ends a request's turn, since the submitter's bounds now cover its operations.
func noteSubmitted(ctx context.Context) {
	if s, charged := ctx.Value(receivingKey{}).(*receivingStream); charged {
		s.replace(&s.endTurn, nil)
	}
}

// replace calls the function that was there.
func (s *receivingStream) replace(end *func(), next func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if *end != nil {
		(*end)()
	}
	*end = next
}

// awaitTurn has a stream wait for as long as it takes, which holds its app back.
func (s *receivingStream) awaitTurn(bytes, items int) error {
	s.bytes, s.items = bytes, items
	weight := min(int64(decodedCopies*bytes+decodedItemBytes*items), decodingBytes)
	if weight <= decodedCopies*smallBytes {
		return nil
	}
	ctx := s.ctx
	if s.spec.StreamType&connect.StreamTypeClient == 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, readWait)
		defer cancel()
	}
	needsRoom := !isSmall(answerBytes*items) && (s.spec.Procedure == ferryv1connect.GatewayServiceCallBatchProcedure ||
		s.spec.Procedure == ferryv1connect.GatewayServiceCallStreamProcedure)
	turns := grantOf(ctx).decoding
	for turns.Acquire(ctx, weight) == nil {
		if !needsRoom || holderOf(ctx).HasRoom() {
			s.replace(&s.endTurn, sync.OnceFunc(func() { turns.Release(weight) }))
			return nil
		}
		turns.Release(weight)
		_ = awaitRoom(ctx) // If the time is up, so it is for the turn.
	}
	s.refusal = errNoTurn
	return s.refusal
}

func (s *receivingStream) Receive(message any) error {
	s.replace(&s.endTurn, nil)
	s.bytes, s.items = 0, 0
	if err := s.ServerStream.Receive(message); s.refusal != nil {
		return s.refusal
	} else if err != nil {
		return err
	}
	if onlyAsks(s.spec) {
		defer s.replace(&s.endTurn, nil)
		release, err := hold(holderOf(s.ctx), nil, messageCopies*s.bytes+keptItemBytes*s.items)
		if s.replace(&s.release, release); err != nil {
			return errNoTurn
		}
		return nil
	}
	if s.spec.Procedure == ferryv1connect.DocumentServiceUploadProcedure {
		s.replace(&s.endTurn, nil) // Transfers have their own bound, and wait for the store.
	}
	if calls, has := message.(interface{ GetCalls() []*ferryv1.Call }); has {
		s.count(len(calls.GetCalls()))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if end := s.endTurn; end != nil {
		timer := time.AfterFunc(longestTurn, end)
		s.endTurn = func() { timer.Stop(); end() }
	}
	return nil
}

func (s *receivingStream) Send(message any) error {
	if response, is := message.(*ferryv1.CallStreamResponse); is && len(response.Answers) > 0 {
		defer s.count(-len(response.Answers))
	}
	return s.ServerStream.Send(message)
}

// count charges for the calls that have no answer yet.
func (s *receivingStream) count(calls int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unanswered += calls; s.release != nil {
		defer s.release()
	}
	if s.release = nil; !isSmall(answerBytes * s.unanswered) {
		s.release = holderOf(s.ctx).Force(answerBytes * s.unanswered)
	}
}
