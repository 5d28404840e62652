package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/failover"
)

var (
	errNoToken = errors.New("no token could be had")
	errRenewed = errors.New("the login was replaced while calls were on their way")
)

// insistEvery spaces the new logins that refusals bring about.
const insistEvery = 10 * time.Second

// refusedKey has, in the context of a TokenSource, a token that a gateway has refused.
type refusedKey struct{}

type handshake struct {
	request *tls.CertificateRequestInfo
	chain   [][]byte
}

// credentials are a Config's, and know when its token or certificate has been renewed.
type credentials struct {
	failover.Credentials
	// fixed says that they never change.
	fixed    bool
	last     atomic.Pointer[string]
	renewals atomic.Uint64
	// certificate is the Config's, and shown the oldest that a connection may have.
	certificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)
	shown       atomic.Pointer[handshake]
	// renewing has a value while a refusal is being answered, and guards insistedAt.
	renewing   chan struct{}
	insistedAt time.Time
}

func (c *credentials) take(cfg Config) error {
	c.Authorities, c.renewing = cfg.Authorities, make(chan struct{}, 1)
	if c.certificate = cfg.Certificate; c.certificate != nil {
		c.Certificate = c.noteCertificate
	}
	switch {
	case cfg.TokenSource != nil && cfg.Token != "":
		return errors.New("give a Token or a TokenSource, not both")
	case cfg.TokenSource != nil:
		c.Token = func(ctx context.Context) (string, error) { return c.note(cfg.TokenSource(ctx)) }
	case cfg.Token != "" || cfg.Certificate == nil:
		token, err := failover.CleanToken(cfg.Token)
		c.Token, c.fixed = func(context.Context) (string, error) { return token, nil }, true
		return err
	}
	return nil
}

func (c *credentials) note(token string, err error) (string, error) {
	if err == nil {
		token, err = failover.CleanToken(token)
	}
	if err != nil {
		return "", fmt.Errorf("%w: %w", errNoToken, err)
	}
	if last := c.last.Swap(&token); last != nil && *last != token {
		c.renewals.Add(1)
	}
	return token, nil
}

// noteCertificate keeps the first certificate that is shown, since a connection that has shown it may last.
func (c *credentials) noteCertificate(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	certificate, err := c.certificate(request)
	if err == nil {
		c.shown.CompareAndSwap(nil, &handshake{request, certificate.Certificate})
	}
	return certificate, err
}

// mayRetry is transient, except that only renewal mends a bad token.
func (c *Client) mayRetry(ctx context.Context, a *attempt, err error, failure *ferryv1.Failure) bool {
	if failure.GetCause() == ferryv1.Cause_CAUSE_BAD_TOKEN {
		return c.renew(ctx, a) || !c.credentials.fixed && transient(err, failure)
	}
	// A proxy may answer 404 while it has no gateway to turn to.
	return transient(err, failure) || failure == nil && a.Fronted() && connect.CodeOf(err) == connect.CodeUnimplemented
}

// renew follows the refusal of an attempt's login, and reports whether the next attempt may show another.
func (c *Client) renew(ctx context.Context, a *attempt) bool {
	k := &c.credentials
	if k.fixed {
		return false
	}
	select {
	case k.renewing <- struct{}{}:
		defer func() { <-k.renewing }()
	case <-ctx.Done():
		return true
	}
	// A source may give another login each time, though none is any good.
	insists := k.renewals.Load() == a.renewals && time.Since(k.insistedAt) > insistEvery
	if k.Token != nil {
		if last := k.last.Load(); insists && last != nil {
			ctx = context.WithValue(ctx, refusedKey{}, *last)
		}
		if _, err := k.Token(ctx); err != nil {
			return true
		}
	} else if shown := k.shown.Load(); insists && shown != nil {
		next, err := k.certificate(shown.request)
		if err == nil && !slices.EqualFunc(next.Certificate, shown.chain, bytes.Equal) {
			k.shown.Store(nil)
			for _, link := range slices.Concat(c.gateways.Links(), c.documents.Links()) {
				link.Break()
			}
			k.renewals.Add(1)
		}
	}
	renewed := k.renewals.Load() != a.renewals
	if renewed && insists {
		k.insistedAt = time.Now()
	}
	return renewed
}

func badToken(a *ferryv1.Answer) bool { return a.Failure.GetCause() == ferryv1.Cause_CAUSE_BAD_TOKEN }
