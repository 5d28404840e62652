package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/rpc"
)

// pingAfter is short because a client has few connections, and a paused gateway holds up its streams.
const pingAfter = 2 * time.Second

// Link is the bare API of one gateway, with its key pinned and the token attached. It neither resends
// nor fails over: most programs want a Client.
type Link struct {
	ferryv1connect.GatewayServiceClient
	conn *rpc.Client
}

// Dial returns a link, which connects when first used.
func Dial(gateway Gateway, token string) (*Link, error) {
	if len(gateway.Key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("client: the key of gateway %s has %d bytes, not %d", gateway.Address, len(gateway.Key),
			ed25519.PublicKeySize)
	}
	token = strings.TrimSpace(token)
	if token == "" || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errors.New("client: the token is empty, or is not one word of ASCII")
	}
	header := "Bearer " + token
	authorize := func(next connect.ClientFunc) connect.ClientFunc {
		return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
			info, _ := connect.CallInfoForClientContext(ctx)
			info.RequestHeader().Set("Authorization", header)
			return next(ctx, spec)
		}
	}
	conn, err := rpc.NewClient(rpc.ClientConfig{
		Address: gateway.Address, Server: identity.PublicKey(gateway.Key), Ping: pingAfter,
		Interceptors: []connect.ClientInterceptor{authorize},
	})
	if err != nil {
		return nil, fmt.Errorf("client: gateway %s: %w", gateway.Address, err)
	}
	return &Link{GatewayServiceClient: ferryv1connect.NewGatewayServiceClient(conn.Client), conn: conn}, nil
}

// Close breaks the link's connection, and with it every request in progress.
func (l *Link) Close() { l.conn.Close() }
