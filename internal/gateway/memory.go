package gateway

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/quota"
	"tidewater.example/ferry/internal/transport/memlimit"
	"tidewater.example/ferry/internal/transport/wake"
)

// Whatever is large, and stays while a request waits, is charged to the gateway's memory. A request that finds no room
// lets go of all that it has. It then waits and begins again if it can, and else is refused.

const (
	// smallBytes are covered by the request's own place.
	smallBytes = 8 << 10
	// A message is in memory as it is built and as it is encoded, and a block in its pieces and whole.
	messageCopies, blockCopies = 2, 2
	// A proof also makes a copy of each outcome, and hashes that.
	proofCopies = 4
)

var (
	errNoRoom = errors.New("the token's other requests have its share of the gateway's memory, in blocks that they " +
		"read and in answers that are not read yet")
	// errNoTurn is for a message of which nothing has been submitted.
	errNoTurn = errors.New("the token's other requests have its share of the gateway's memory, so this was not read")
)

type holderKey struct{}

func holderOf(ctx context.Context) *quota.Holder { return ctx.Value(holderKey{}).(*quota.Holder) }

// memoryFor keeps a token's readers of blocks apart from its calls and its workers, which have deadlines.
func (s *shares) memoryFor(procedure string) *quota.Holdings {
	switch procedure {
	case ferryv1connect.GatewayServiceOutcomesProcedure, ferryv1connect.GatewayServiceLogsProcedure,
		ferryv1connect.GatewayServiceListCallsProcedure, ferryv1connect.GatewayServiceProveProcedure:
		return &s.blockMemory
	}
	return &s.memory
}

// withMemory gives a request its holder, and charges it for its answers.
func (g *gateway) withMemory(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		wire := wireOf(ctx)
		s := &chargedStream{ServerStream: stream, gate: content.GateOf(ctx), holder: &quota.Holder{
			Memory: &g.memory, Token: grantOf(ctx).memoryFor(spec.Procedure), Connection: wire.connection,
			Streaming: spec.StreamType&connect.StreamTypeServer != 0,
			Cut:       func() { _ = wire.SetWriteDeadline(time.Unix(1, 0)) },
		}}
		switch err := next(context.WithValue(ctx, holderKey{}, s.holder), spec, s); {
		case errors.Is(err, errNoTurn) && spec.StreamType&connect.StreamTypeClient == 0:
			return cause.Error(cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, lastRetry, errNoTurn.Error()))
		case errors.Is(err, errNoRoom) && onlyAsks(spec):
			return cause.Error(cause.Retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, lastRetry, errNoRoom.Error()))
		case errors.Is(err, errNoRoom):
			return cause.Error(cause.Unanswered(errNoRoom.Error()))
		default:
			return err
		}
	}
}

func onlyAsks(spec connect.Spec) bool {
	return forReaders[spec.Procedure] && spec.StreamType&connect.StreamTypeClient == 0 ||
		spec.Procedure == ferryv1connect.GatewayServiceOffersProcedure
}

type chargedStream struct {
	connect.ServerStream
	gate   *content.Gate
	holder *quota.Holder
}

func (s *chargedStream) Send(message any) error {
	size, sent := s.gate.Size(message.(proto.Message))
	defer sent()
	if foundRoomBefore(message) && !isSmall(messageCopies*size) {
		defer s.holder.Force(messageCopies * size)()
	} else if release, err := hold(s.holder, nil, messageCopies*size); err == nil {
		defer release()
	} else {
		return err
	}
	defer s.holder.Sending(size)()
	return s.ServerStream.Send(message)
}

// foundRoomBefore is true of answers to calls, and of offers. To refuse those would leave work in doubt.
func foundRoomBefore(message any) bool {
	switch response := message.(type) {
	case *ferryv1.OffersResponse, *ferryv1.CallBatchResponse:
		return true
	case *ferryv1.CallStreamResponse:
		return len(response.Answers) > 0
	}
	return false
}

func isSmall(bytes int) bool { return bytes <= messageCopies*smallBytes }

// hold is the holder's Take, with no charge for what is small.
func hold(h *quota.Holder, thing any, bytes int) (release func(), _ error) {
	if isSmall(bytes) {
		return func() {}, nil
	}
	if release, ok := h.Take(thing, bytes); ok {
		return release, nil
	}
	return nil, errNoRoom
}

// awaitRoom lets a token's waiting requests on one by one, so that they do not all come for the same room.
func awaitRoom(ctx context.Context) error {
	line, retry := holderOf(ctx).Token.Line(), wake.Backoff{First: firstRetry, Most: lastRetry}
	for retry.Wait(ctx) && awaitTurn(ctx, line) {
		found := holderOf(ctx).HasRoom()
		wake.Sleep(ctx, time.Millisecond)
		if <-line; found {
			return nil
		}
	}
	return ctx.Err()
}

// inRoom does work again whenever it has found no room, until ctx ends.
func inRoom(ctx context.Context, work func() error) error {
	for {
		if err := work(); !errors.Is(err, errNoRoom) || awaitRoom(ctx) != nil {
			return err
		}
	}
}

// holdFor is a feed.HoldFunc.
func holdFor(ctx context.Context, thing any, bytes int) (release func(), _ error) {
	return hold(holderOf(ctx), thing, bytes)
}

// cutIfHeldBack resets a stream of calls, until stop, if it is held back while no memory is spare. No account knows
// what has arrived for it meanwhile. Its app sends the calls again.
func cutIfHeldBack(ctx context.Context) (stop func()) {
	body, holder := quota.UploadOf(ctx), holderOf(ctx)
	return memlimit.WhenShort(func() {
		if body.IsHeldBack() {
			holder.Cut()
		}
	})
}
