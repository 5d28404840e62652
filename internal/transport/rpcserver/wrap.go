package rpcserver

import (
	"context"

	"connectrpc.com/connect/v2"
)

type wrapKey struct{}

// WithWrap returns a context in which Serve serves what wrap makes of its services. It is for tests that need a
// real node to misbehave.
func WithWrap(ctx context.Context, wrap func(*connect.Server) *connect.Server) context.Context {
	return context.WithValue(ctx, wrapKey{}, wrap)
}

func wrapped(ctx context.Context, services *connect.Server) *connect.Server {
	if wrap, ok := ctx.Value(wrapKey{}).(func(*connect.Server) *connect.Server); ok {
		return wrap(services)
	}
	return services
}
