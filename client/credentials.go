package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/failover"
)

var (
	errNoToken = errors.New("no token could be had")
	errRenewed = errors.New("the token was replaced while calls were on their way")
)

// credentials are a Config's, and know when its token has been renewed.
type credentials struct {
	failover.Credentials
	// fixed says that they never change.
	fixed    bool
	last     atomic.Pointer[string]
	renewals atomic.Uint64
}

func (c *credentials) take(cfg Config) error {
	c.Certificate, c.Authorities = cfg.Certificate, cfg.Authorities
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

// renewedSince reports whether there may be a later token than the one that an attempt showed.
func (c *credentials) renewedSince(ctx context.Context, a *attempt) bool {
	if c.fixed || c.Token == nil {
		return false
	}
	_, err := c.Token(ctx)
	return err != nil || c.renewals.Load() != a.renewals
}

// mayRetry is transient, except that only renewal mends a bad token.
func (c *credentials) mayRetry(ctx context.Context, a *attempt, err error, failure *ferryv1.Failure) bool {
	if failure.GetCause() != ferryv1.Cause_CAUSE_BAD_TOKEN {
		return transient(err, failure)
	}
	return !c.fixed && transient(err, failure) || c.renewedSince(ctx, a)
}

func badToken(a *ferryv1.Answer) bool { return a.Failure.GetCause() == ferryv1.Cause_CAUSE_BAD_TOKEN }
