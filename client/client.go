// Package client calls services through a ledger's gateways, and serves calls as a worker.
//
// Its defaults keep Ferry's promises. Every call has a key and is only ever resent under it. A gateway
// that fails or falls silent is left for the next, backpressure is waited out, and streams resume from
// their cursors. No read is older than a call or an outcome that the client has returned. A call is reported as
// refused only when no attempt can still save it; if that cannot be established, the error matches ErrUnknown.
package client

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/transport/failover"
	"tidewater.example/ferry/internal/transport/wake"
)

// Gateway is a gateway's address and the key that it must prove.
type Gateway struct {
	// Address is host:port.
	Address string
	// Key is nil for a gateway, or a proxy before it, that has a certificate from the Config's Authorities.
	Key ed25519.PublicKey
}

// Config says which ledger to use, and as whom.
type Config struct {
	// Gateways are those of one ledger. The first is used until it fails.
	Gateways []Gateway
	// Token never changes. A client needs it, a TokenSource or a Certificate.
	Token string
	// TokenSource takes the place of Token if that is renewed. It is asked before each request, from many goroutines,
	// so it should keep a token until that nears its end. Requests and streams outlast a token that expires.
	TokenSource func(context.Context) (string, error)
	// Certificate gives the client certificate for each new connection. A token, if there is one, says who the app is.
	Certificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)
	// Authorities vouch for the Gateways that have no Key.
	Authorities *x509.CertPool
	// Patience is how long a gateway that is alive may leave a request unanswered before the request goes to the
	// next. It doubles while nothing is answered, so a ledger with slow finality still works, and quick answers
	// bring it back. It is 10 seconds if zero. A gateway that hangs is left far sooner, whatever this says.
	Patience time.Duration
}

const (
	defaultPatience = 10 * time.Second
	// maxPatience is over the longest that a ledger may take to make a block final.
	maxPatience = 3 * time.Hour
	// Patience that has grown falls to patienceSlack times the wait for an answer.
	patienceSlack = 4
	// The pause after a failure grows between these bounds.
	minPause = 10 * time.Millisecond
	maxPause = time.Second
)

// Client is safe for concurrent use. Concurrent calls share one stream.
type Client struct {
	gateways    *failover.Set
	documents   documentLinks
	patience    time.Duration
	credentials credentials
	// heard is the last block that the app has been told of.
	heard atomic.Uint64
	// blockPatience is for the next request that waits for a block, and follows how long the last one took.
	blockPatience atomic.Int64

	// ctx ends when the client is closed.
	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks sync.WaitGroup
	calls *pipeline
	clock ledgerClock
	waits waits
	// pending is kept only while completions are traced.
	pending pendingList
}

// New returns a client. It connects when first used.
func New(cfg Config) (*Client, error) {
	if len(cfg.Gateways) == 0 {
		return nil, errors.New("client: no gateway is given")
	}
	if cfg.Patience <= 0 {
		cfg.Patience = defaultPatience
	}
	c := &Client{patience: cfg.Patience, clock: ledgerClock{asking: make(chan struct{}, 1)}}
	if err := c.credentials.take(cfg); err != nil {
		return nil, fmt.Errorf("client: %w", err)
	}
	c.waits.open, c.waits.lookups = make(chan struct{}, maxOpenWaits), make(chan struct{}, maxWatchedLookups)
	c.pending.turn = make(chan struct{}, 1)
	for _, set := range []**failover.Set{&c.gateways, &c.documents.Set} {
		var links []failover.Link
		for _, gateway := range cfg.Gateways {
			link, err := c.credentials.Dial(gateway.Address, gateway.Key)
			if err != nil {
				return nil, fmt.Errorf("client: %w", err)
			}
			links = append(links, link)
		}
		*set = failover.NewSet(links...)
	}
	c.ctx, c.stop = context.WithCancelCause(context.Background())
	c.calls = newPipeline(c)
	c.tasks.Go(c.calls.run)
	return c, nil
}

// Close ends every request and stream. Calls that are still unanswered fail with ErrUnknown.
func (c *Client) Close() {
	c.waits.mu.Lock() // No watch begins after this.
	c.stop(ErrClosed)
	c.waits.mu.Unlock()
	c.tasks.Wait()
	c.clock.asking <- struct{}{}
	<-c.clock.asking
	c.gateways.Close()
	c.documents.Close()
}

// bind returns a context that also ends when the client is closed.
func (c *Client) bind(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	unhook := context.AfterFunc(c.ctx, func() { cancel(ErrClosed) })
	return ctx, func(cause error) { unhook(); cancel(cause) }
}

// attempt is one try at one gateway. The gateway must answer within the client's patience.
type attempt struct {
	*failover.Visit
	// patience passes to the next attempt, and is never under leastPatience.
	patience, leastPatience time.Duration
	silence                 *time.Timer
	heard                   bool
	// renewals is the client's count when the attempt began.
	renewals uint64
}

// took notes the wait for an answer. A stream may last for months, and must not keep the patience of each outage.
func (a *attempt) took(wait time.Duration) {
	a.patience = min(a.patience, max(a.leastPatience, patienceSlack*wait))
}

// answered lifts the time limit and forgets earlier failures: for a stream that has opened, and for a
// request that may rightly wait for long.
func (a *attempt) answered() {
	a.silence.Stop()
	a.heard = true
}

// retry runs try against one gateway after another until it succeeds or fails for good, or ctx ends.
func (c *Client) retry(ctx context.Context, try func(context.Context, *attempt) error) error {
	return c.retryAt(ctx, c.gateways, try)
}

func (c *Client) retryAt(ctx context.Context, gateways *failover.Set, try func(context.Context, *attempt) error) error {
	ctx, release := c.bind(ctx)
	defer release(nil)
	patience, pause := c.patience, minPause
	var last error
	for ctx.Err() == nil {
		began := time.Now()
		tryCtx, visit := gateways.Visit(ctx)
		a := &attempt{
			Visit:         visit,
			patience:      patience,
			leastPatience: c.patience,
			renewals:      c.credentials.renewals.Load(),
			silence:       time.AfterFunc(patience, func() { visit.End(errSilent) }),
		}
		err := try(tryCtx, a)
		a.silence.Stop()
		silent := errors.Is(context.Cause(tryCtx), errSilent) || errors.Is(err, errSilent)
		hung := errors.Is(context.Cause(tryCtx), failover.ErrHung)
		visit.End(nil)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			break
		}
		failure := failureOf(err)
		if !c.mayRetry(ctx, a, err, failure) {
			return explain(err, failure)
		}
		last, patience = err, a.patience
		if !sameEverywhere(failure) {
			visit.MoveOn()
		}
		if a.heard && time.Since(began) > maxPause {
			pause = minPause
		}
		if silent {
			last, patience = errSilent, min(2*patience, maxPatience)
		} else if hung {
			last = failover.ErrHung
		}
		wake.Sleep(ctx, max(pause, retryAfter(failure)))
		pause = nextPause(pause, err)
	}
	if last != nil {
		return fmt.Errorf("%w; last attempt: %w", context.Cause(ctx), last)
	}
	return context.Cause(ctx)
}

// awaitBlock is retry for a request that is answered with a block. It begins with the patience that the last one
// needed, since an attempt that is given up on a slow ledger has only lost time.
func (c *Client) awaitBlock(ctx context.Context, try func(context.Context, *attempt) error) error {
	return c.retry(ctx, func(ctx context.Context, a *attempt) error {
		began := time.Now()
		a.patience = max(a.patience, time.Duration(c.blockPatience.Load()))
		a.silence.Reset(a.patience)
		err := try(ctx, a)
		if err == nil {
			c.blockPatience.Store(int64(min(patienceSlack*time.Since(began), maxPatience)))
		}
		return err
	})
}

// ask is awaitBlock for a request that is safe to repeat.
func ask[Request, Response any](ctx context.Context, c *Client, req Request,
	method func(service, context.Context, Request) (Response, error),
) (res Response, err error) {
	err = c.awaitBlock(ctx, func(ctx context.Context, a *attempt) (err error) {
		res, err = method(a, ctx, req)
		return err
	})
	return res, err
}

type responses[Response any] interface {
	Receive() (Response, error)
	Close() error
}

// follow opens a stream, and passes its responses to handle until either fails. An error from handle
// also ends the retries.
func follow[Request, Response any, Stream responses[Response]](ctx context.Context, a *attempt, req Request,
	method func(service, context.Context, Request) (Stream, error),
	handle func(Response) error,
) error {
	began := time.Now()
	stream, err := method(a, ctx, req)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		res, err := stream.Receive()
		if err != nil {
			return err
		}
		if !a.heard {
			a.took(time.Since(began))
		}
		a.answered()
		if err := handle(res); err != nil {
			return halt{err}
		}
	}
}
