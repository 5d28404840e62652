package rpcserver

import (
	"context"
	"crypto/tls"

	"tidewater.example/ferry/internal/network/identity"
)

type barKey struct{}

// WithBar returns a context in which Serve ends the handshake of each caller for whose key bar fails.
func WithBar(ctx context.Context, bar func(caller identity.PublicKey) error) context.Context {
	return context.WithValue(ctx, barKey{}, bar)
}

func applyBar(ctx context.Context, config *tls.Config) {
	if bar, ok := ctx.Value(barKey{}).(func(identity.PublicKey) error); ok {
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if caller, shown := identity.PeerKey(&state); shown {
				return bar(caller)
			}
			return nil
		}
	}
}
