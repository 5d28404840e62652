package failover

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

// pingAfter is short because an app has few connections, and a paused gateway holds up its streams.
const pingAfter = 2 * time.Second

// Link is the API of one gateway, and the connection under it.
type Link struct {
	ferryv1connect.GatewayServiceClient
	Conn
	Documents ferryv1connect.DocumentServiceClient
}

// Conn is the part of an rpc.Client that a Set needs.
type Conn interface {
	Heard() time.Time
	Break()
	Close()
}

// Dial returns a link with the gateway's key pinned and the token attached. It connects when first used.
func Dial(address string, key ed25519.PublicKey, token string) (Link, error) {
	if len(key) != ed25519.PublicKeySize {
		return Link{}, fmt.Errorf("the key of gateway %s has %d bytes, not %d", address, len(key),
			ed25519.PublicKeySize)
	}
	token = strings.TrimSpace(token)
	if token == "" || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return Link{}, errors.New("the token is empty, or is not one word of ASCII")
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
		Address: address, Server: identity.PublicKey(key), Ping: pingAfter,
		Interceptors: []connect.ClientInterceptor{authorize},
	})
	if err != nil {
		return Link{}, fmt.Errorf("gateway %s: %w", address, err)
	}
	return Link{
		ferryv1connect.NewGatewayServiceClient(conn.Client), conn, ferryv1connect.NewDocumentServiceClient(conn.Client),
	}, nil
}
