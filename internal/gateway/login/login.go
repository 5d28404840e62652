// Package login finds out who an app is from an OIDC token or a client certificate. What it may then do is for the
// ledger's registry to say. See journal/logins.md.
package login

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater.example/ferry/internal/wire/registry"
)

// Options say whom a gateway believes.
type Options struct {
	// Issuers are the URLs of OIDC issuers, whose tokens must be meant for Audience.
	Issuers  []string
	Audience string
	// AuthorityFile holds the authorities of client certificates, as PEM.
	AuthorityFile string
}

// Caller is what a credential proves.
type Caller struct {
	// Logins has an OIDC token's one login, or one for each of a certificate's names.
	Logins []registry.Login
	// Hashes are those of the Logins.
	Hashes []registry.Key
	Until  time.Time
	// Trust ends once the gateway no longer trusts what signed the credential. It is nil for a secret.
	Trust context.Context
}

// Ended returns ErrExpired or ErrWithdrawn once a login's credential proves nothing.
func (c *Caller) Ended() error {
	if !time.Now().Before(c.Until) {
		return ErrExpired
	}
	return context.Cause(c.Trust)
}

func newCaller(trust context.Context, until time.Time, logins ...registry.Login) *Caller {
	caller := &Caller{Logins: logins, Until: until, Trust: trust}
	for _, login := range logins {
		caller.Hashes = append(caller.Hashes, login.Hash())
	}
	return caller
}

var (
	// ErrExpired is for a credential that a renewed one can replace.
	ErrExpired = errors.New("has expired; send the request again with a renewed one")
	// ErrUnchecked is for a token that may be good, of an issuer that cannot be asked.
	ErrUnchecked = errors.New("the gateway cannot fetch the issuer's keys")
)

// proved spares each request a check of signatures. Only good credentials enter it, by their SHA-256.
type proved = *lru.Cache[[sha256.Size]byte, *Caller]

const mostProved = 4096

func newProved() proved {
	cache, _ := lru.New[[sha256.Size]byte, *Caller](mostProved) // It fails only for a size under 1.
	return cache
}

// Checker checks credentials. It is safe for concurrent use, and its zero value takes none.
type Checker struct {
	issuers     map[string]*issuer
	authorities *authorities
}

// New refuses options that are wrong. An issuer that does not answer is no error, since other apps need the gateway.
func New(ctx context.Context, options Options, log *slog.Logger) (*Checker, error) {
	if (len(options.Issuers) > 0) != (options.Audience != "") {
		return nil, errors.New("--oidc-issuer and --oidc-audience need each other")
	}
	c := &Checker{issuers: map[string]*issuer{}}
	if options.AuthorityFile != "" {
		var err error
		if c.authorities, err = newAuthorities(options.AuthorityFile, log); err != nil {
			return nil, fmt.Errorf("--client-authority: %w", err)
		}
	}
	for _, url := range options.Issuers {
		var err error
		if c.issuers[url], err = newIssuer(ctx, url, options.Audience, log); err != nil {
			return nil, fmt.Errorf("--oidc-issuer %s: %w", url, err)
		}
	}
	return c, nil
}

// Run keeps the issuers' keys and the authorities fresh until ctx ends.
func (c *Checker) Run(ctx context.Context) {
	if c.authorities != nil {
		go c.authorities.follow(ctx) // Nothing waits for it, since the file's disk may hang.
	}
	for len(c.issuers) > 0 {
		select {
		case <-time.After(keysAge):
		case <-ctx.Done():
			return
		}
		for _, i := range c.issuers {
			i.refresh(time.Now())
		}
	}
}
