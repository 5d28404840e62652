package gateway

import (
	"context"
	"net/http"
	"time"

	"tidewater.example/ferry/internal/gateway/content"
)

// A wire is a request's end of its connection.
type wire struct {
	*http.ResponseController
	connection string
}

type wireKey struct{}

// withWire lets a handler call wireOf, and set the gate for its messages.
func withWire(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own := wire{http.NewResponseController(w), r.RemoteAddr}
		next.ServeHTTP(w, r.WithContext(context.WithValue(content.WithGate(r.Context()), wireKey{}, own)))
	})
}

func wireOf(ctx context.Context) wire { return ctx.Value(wireKey{}).(wire) }

// interrupt fails a Receive in progress, which the end of a context does not.
func interrupt(ctx context.Context) { _ = wireOf(ctx).SetReadDeadline(time.Unix(1, 0)) }
