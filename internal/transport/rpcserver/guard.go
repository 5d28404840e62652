package rpcserver

import (
	"context"

	"connectrpc.com/connect/v2"
)

// Guard adds the methods of handlers to a server, each behind guard, which runs one by calling serve. That comes
// before the request is decoded, so a stranger's bytes cost nothing.
func Guard(server, handlers *connect.Server, guard func(ctx context.Context, method string, serve func() error) error) {
	guarded := func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		info, _ := connect.CallInfoForServerContext(ctx)
		return guard(ctx, spec.Procedure, func() error { return handlers.Call(ctx, spec.Procedure, info, stream) })
	}
	for spec := range handlers.Specs() {
		server.Register(connect.Method{Spec: spec, Handler: guarded})
	}
}
