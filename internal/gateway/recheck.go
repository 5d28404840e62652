package gateway

import (
	"context"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
)

// unaryReads answer from the ledger's newest block, which may be long after the one that their token was checked at.
var unaryReads = map[string]bool{
	ferryv1connect.GatewayServiceLookupProcedure:          true,
	ferryv1connect.GatewayServicePairsProcedure:           true,
	ferryv1connect.GatewayServiceQueryProcedure:           true,
	ferryv1connect.GatewayServiceProveProcedure:           true,
	ferryv1connect.GatewayServiceListCallsProcedure:       true,
	ferryv1connect.GatewayServiceListPendingProcedure:     true,
	ferryv1connect.GatewayServiceListOpenPairsProcedure:   true,
	ferryv1connect.GatewayServiceListWithdrawalsProcedure: true,
}

// unaryStream refuses a request whose token has ended by the time that all of it has come.
type unaryStream struct {
	connect.ServerStream
	token *grant
}

func (s unaryStream) Receive(message any) error {
	if err := s.ServerStream.Receive(message); err != nil {
		return err
	}
	return s.token.ended()
}

// readStream checks the token again before it sends an answer.
type readStream struct {
	connect.ServerStream
	check func() error
}

func (g *gateway) recheckedStream(ctx context.Context, stream connect.ServerStream) readStream {
	return readStream{stream, func() error { return goodAfter(ctx, g.catchUp) }}
}

func (s readStream) Send(message any) error {
	if err := s.check(); err != nil {
		return err
	}
	return s.ServerStream.Send(message)
}

// goodAfter returns an error unless the gateway follows its ledger in that way, and the token is then unchanged.
func goodAfter(ctx context.Context, follow func(context.Context) *ferryv1.Failure) error {
	failure := follow(ctx)
	if err := grantOf(ctx).ended(); err != nil || failure == nil {
		return err
	}
	return cause.Error(failure)
}

// recheck returns what to say in place of a refusal that a later registry might not give, or nil.
func (g *gateway) recheck(ctx context.Context, spec connect.Spec, refusal error) error {
	switch code := connect.CodeOf(refusal); {
	case code == connect.CodePermissionDenied:
		// The token may have been given the service in a block that the gateway has yet to see.
		return goodAfter(ctx, g.levelNow)
	case code == connect.CodeInvalidArgument && spec.Procedure == ferryv1connect.GatewayServiceQueryProcedure:
		// A handler's refusal tells of the state too, and names no block.
		return goodAfter(ctx, g.level)
	}
	return nil
}
