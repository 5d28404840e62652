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
	"sync"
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

func (d *driver) dial(process network.Process, token string) *gateway {
	g := &gateway{Process: process, transport: d.transport(process)}
	g.GatewayServiceClient = g.as(token)
	return g
}

// transport returns a new pool of connections to a process, which is closed at the end of the run.
func (d *driver) transport(process network.Process) *http.Transport {
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: patience}).DialContext,
		TLSClientConfig:     pinned(process.Key),
		TLSHandshakeTimeout: patience,
		ForceAttemptHTTP2:   true,
		MaxConnsPerHost:     32,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: patience / 2, PingTimeout: patience},
	}
	note(d, &d.transports, transport)
	return transport
}

func client(doer connecthttp.HTTPClient, process network.Process) *connect.Client {
	return connect.NewClient(connecthttp.NewTransport(doer, "https://"+process.Address,
		connecthttp.WithReadMaxBytes(64<<20)))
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
	return ferryv1connect.NewGatewayServiceClient(client(bearer{g.transport, token}, g.Process))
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

// within makes one request, within patience.
func within[Request, Response any](ctx context.Context,
	method func(context.Context, Request) (Response, error), request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return method(ctx, request)
}

// ask makes one request of a gateway, and shuns it if that fails.
func ask[Request, Response any](ctx context.Context, g *gateway,
	method func(context.Context, Request) (Response, error), request Request) (Response, error) {
	response, err := within(ctx, method, request)
	if err != nil && unreachable(failure(err).Cause) {
		g.shun()
	}
	return response, err
}

// unknown reports whether a request that failed may still take effect.
func unknown(cause ferryv1.Cause) bool {
	return cause == ferryv1.Cause_CAUSE_UNSPECIFIED || cause == ferryv1.Cause_CAUSE_UNANSWERED ||
		cause == ferryv1.Cause_CAUSE_FORGOTTEN
}

func unreachable(cause ferryv1.Cause) bool {
	return unknown(cause) && cause != ferryv1.Cause_CAUSE_FORGOTTEN || cause == ferryv1.Cause_CAUSE_UNAVAILABLE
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

// insist calls try until it succeeds, and returns its last two errors if time runs out. The very last
// may say no more than that.
func insist(ctx context.Context, try func() error) error {
	var before error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if !pause(ctx, backoff) {
			return errors.Join(before, err)
		}
		before = err
	}
}

// each does something to all items at once.
func each[T any](items []T, do func(T) error) error {
	errs := make([]error, len(items))
	var group sync.WaitGroup
	for i, item := range items {
		group.Go(func() { errs[i] = do(item) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func pairOf(p *ferryv1.Pair) escrow.Pair {
	return escrow.Pair{From: p.GetFrom(), To: p.GetTo(), Lane: p.GetLane()}
}

func wirePair(p escrow.Pair) *ferryv1.Pair {
	return &ferryv1.Pair{From: p.From, To: p.To, Lane: p.Lane}
}
