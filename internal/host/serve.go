package host

import (
	"context"
	"crypto/ed25519"
	"net"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// drainWait outlasts the time after which a Query is left behind, unless it waits for a slow state.
	drainWait = 2 * time.Second
	// lingerFor lets the last answers leave, and the queries that are on their way be turned back.
	lingerFor = 250 * time.Millisecond
)

// Serve answers requests for services until ctx ends. A client takes a query whose connection is lost for one that may
// have ended the node, and keeps it from the others. So each is answered or turned away before the connections close.
func (h *Host) Serve(
	ctx context.Context, listener net.Listener, services *connect.Server, key ed25519.PrivateKey,
) error {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		defer time.AfterFunc(drainWait, stop).Stop()
		if h.SetServing(false); h.queries.Drain() {
			wake.Sleep(serving, lingerFor)
		}
		stop()
	})()
	return rpcserver.Serve(serving, listener, services,
		rpcserver.ServerConfig{Key: key, Claim: h.Claim, Logger: h.config.Logger})
}
