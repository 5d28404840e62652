package failover

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/transport/rpc"
)

// pingAfter is short because an app has few connections, and a paused gateway holds up its streams.
const pingAfter = 2 * time.Second

// Link is the API of one gateway, and the connection under it.
type Link struct {
	ferryv1connect.GatewayServiceClient
	Conn
	Documents ferryv1connect.DocumentServiceClient
	// Fronted says that the other end has proved no gateway's key, and so may be a proxy that answers for itself.
	Fronted bool
}

// Conn is the part of an rpc.Client that a Set needs.
type Conn interface {
	Heard() time.Time
	Break()
	Close()
}

// Credentials say how an app and its gateways know each other.
type Credentials struct {
	// Token, if set, gives each request's, as CleanToken returns it.
	Token func(context.Context) (string, error)
	// Certificate, if set, gives each connection's.
	Certificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)
	// Authorities, if set, vouch for the gateways that have no key.
	Authorities *x509.CertPool
}

// ErrLargeToken is for one that a gateway would answer by closing the connection.
var ErrLargeToken = errors.New("the token is too large")

// CleanToken returns a token as it can be sent.
func CleanToken(token string) (string, error) {
	token = strings.TrimSpace(token)
	if token == "" || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", errors.New("the token is empty, or is not one word of ASCII")
	} else if len(token) > rpc.MaxTokenBytes {
		return "", fmt.Errorf("%w: its size is %d bytes, and a gateway takes %d; have its issuer leave out claims "+
			"such as groups, which give no rights here", ErrLargeToken, len(token), rpc.MaxTokenBytes)
	}
	return token, nil
}

// Dial returns a link with the gateway's key pinned and the token attached. It connects when first used.
func Dial(address string, key ed25519.PublicKey, token string) (Link, error) {
	token, err := CleanToken(token)
	if err != nil {
		return Link{}, err
	}
	return Credentials{Token: func(context.Context) (string, error) { return token, nil }}.Dial(address, key)
}

// Dial returns a link, which connects when first used.
func (c Credentials) Dial(address string, key ed25519.PublicKey) (Link, error) {
	config := rpc.ClientConfig{
		Address: address, Ping: pingAfter, Certificate: c.Certificate,
		ByAuthority: key == nil && c.Authorities != nil, Authorities: c.Authorities,
	}
	if len(key) != ed25519.PublicKeySize && !config.ByAuthority {
		return Link{}, fmt.Errorf("the key of gateway %s has %d bytes, not %d", address, len(key),
			ed25519.PublicKeySize)
	}
	copy(config.Server[:], key)
	if c.Token != nil {
		config.Interceptors = []connect.ClientInterceptor{c.authorize}
	}
	conn, err := rpc.NewClient(config)
	if err != nil {
		return Link{}, fmt.Errorf("gateway %s: %w", address, err)
	}
	return Link{
		GatewayServiceClient: ferryv1connect.NewGatewayServiceClient(conn.Client), Conn: conn,
		Documents: ferryv1connect.NewDocumentServiceClient(conn.Client), Fronted: config.ByAuthority,
	}, nil
}

func (c Credentials) authorize(next connect.ClientFunc) connect.ClientFunc {
	return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
		token, err := c.Token(ctx)
		if err != nil {
			return nil, err
		}
		info, _ := connect.CallInfoForClientContext(ctx)
		info.RequestHeader().Set("Authorization", "Bearer "+token)
		return next(ctx, spec)
	}
}
