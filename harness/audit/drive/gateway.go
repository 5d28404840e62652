package drive

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/network"
)

const (
	// patience is how long a request waits before its caller tries elsewhere.
	patience = 4 * time.Second
	// shunning is how long a gateway that failed is passed over, if the ledger has another.
	shunning = 2 * time.Second
	// backoff separates tries that failed.
	backoff = 200 * time.Millisecond
)

type gateway struct {
	ferryv1connect.GatewayServiceClient
	network.Process
	transport *http.Transport
	failed    atomic.Pointer[time.Time]
}

func dial(process network.Process, token string) *gateway {
	g := &gateway{Process: process, transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: patience}).DialContext,
		TLSClientConfig:     pinned(process.Key),
		TLSHandshakeTimeout: patience,
		ForceAttemptHTTP2:   true,
		MaxConnsPerHost:     32,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: patience / 2, PingTimeout: patience},
	}}
	g.GatewayServiceClient = g.as(token)
	return g
}

// pinned accepts the one key that the network file names, in place of a chain of certificates.
func pinned(key string) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if got, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); hex.EncodeToString(got) != key {
			return fmt.Errorf("the server's key is %x, not %s", got, key)
		}
		return nil
	}}
}

// as returns a client of the gateway that shows another token.
func (g *gateway) as(token string) ferryv1connect.GatewayServiceClient {
	return ferryv1connect.NewGatewayServiceClient(connect.NewClient(connecthttp.NewTransport(
		bearer{g.transport, token}, "https://"+g.Address, connecthttp.WithReadMaxBytes(64<<20))))
}

type bearer struct {
	transport *http.Transport
	token     string
}

func (b bearer) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+b.token)
	return b.transport.RoundTrip(request)
}

func (g *gateway) shun() { g.failed.Store(new(time.Now())) }

// pick returns any gateway, preferring one that has not just failed.
func (l *ledger) pick() *gateway {
	first := rand.IntN(len(l.gateways))
	for i := range l.gateways {
		g := l.gateways[(first+i)%len(l.gateways)]
		if failed := g.failed.Load(); failed == nil || time.Since(*failed) > shunning {
			return g
		}
	}
	return l.gateways[first]
}

// ask makes one request, within patience.
func ask[Request, Response any](ctx context.Context, g *gateway,
	method func(context.Context, Request) (Response, error), request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := method(ctx, request)
	if err != nil && unreachable(failure(err).Cause) {
		g.shun()
	}
	return response, err
}

func unreachable(cause ferryv1.Cause) bool {
	return cause == ferryv1.Cause_CAUSE_UNSPECIFIED || cause == ferryv1.Cause_CAUSE_UNAVAILABLE ||
		cause == ferryv1.Cause_CAUSE_UNANSWERED
}

// failure returns the gateway's explanation of an error, or one with no cause if it gave none.
func failure(err error) *ferryv1.Failure {
	if remote, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range remote.Details() {
			message, _ := connectproto.UnmarshalErrorDetail(detail)
			if f, ok := message.(*ferryv1.Failure); ok {
				return f
			}
		}
	}
	return &ferryv1.Failure{Message: err.Error()}
}

// pause waits, and reports whether there is still time to go on.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}

// insist calls try until it succeeds, and returns its last error if time runs out.
func insist(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !pause(ctx, backoff) {
			return err
		}
	}
}

func pairOf(p *ferryv1.Pair) escrow.Pair {
	return escrow.Pair{From: p.GetFrom(), To: p.GetTo(), Lane: p.GetLane()}
}

func wirePair(p escrow.Pair) *ferryv1.Pair {
	return &ferryv1.Pair{From: p.From, To: p.To, Lane: p.Lane}
}
