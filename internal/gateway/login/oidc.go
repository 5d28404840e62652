package login

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"tidewater.example/ferry/internal/wire/registry"
)

// algorithms are those of public keys.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512,
	jose.EdDSA,
}

// earlyBy is how far an issuer's clock may be ahead.
const earlyBy = 5 * time.Minute

// ErrNoJWT is for a bearer token of another kind.
var ErrNoJWT = errors.New("the token is no signed JWT")

// Proved returns the caller of an OIDC token that has been checked and is still good, or else nil. It does not block.
func (c *Checker) Proved(hash [sha256.Size]byte) *Caller {
	for _, i := range c.issuers {
		if caller := i.keys.Load().caller(hash); caller != nil {
			return caller
		}
	}
	return nil
}

// Token checks an OIDC token. It waits for the issuer if none of the known keys has signed it.
func (c *Checker) Token(ctx context.Context, token string) (*Caller, error) {
	// This decoder heeds the case of names, and refuses one that comes twice.
	var claims jwt.Claims
	parsed, err := jwt.ParseSigned(token, algorithms)
	if err != nil || parsed.UnsafeClaimsWithoutVerification(&claims) != nil {
		return nil, ErrNoJWT
	}
	i := c.issuers[claims.Issuer]
	if i == nil {
		return nil, fmt.Errorf("the token's issuer %.200q is no --oidc-issuer of this gateway", claims.Issuer)
	}
	asked := time.Now()
	trust := i.signerOf(parsed)
	if trust == nil {
		fetched := i.refresh(asked)
		select {
		case <-fetched.done:
		case <-ctx.Done():
			return nil, ErrUnchecked
		}
		if trust = i.signerOf(parsed); fetched.err != nil {
			return nil, ErrUnchecked
		}
	}
	switch now := time.Now(); {
	case trust == nil:
		return nil, errors.New("the OIDC token is not good: none of the issuer's keys has made its signature")
	case !claims.Audience.Contains(i.audience):
		return nil, fmt.Errorf("the OIDC token is not good: its audience is %.200s, and not %q",
			fmt.Sprintf("%q", claims.Audience), i.audience)
	case claims.Expiry == nil:
		return nil, errors.New("the OIDC token has no expiry")
	case claims.Expiry.Time().Before(now):
		return nil, fmt.Errorf("the OIDC token %w", ErrExpired)
	case claims.NotBefore.Time().After(now.Add(earlyBy)):
		return nil, errors.New("the OIDC token is not valid yet")
	}
	caller := newCaller(trust, claims.Expiry.Time(), registry.OIDCLogin(i.url, claims.Subject))
	i.keys.Load().proved.Add(sha256.Sum256([]byte(token)), caller)
	return caller, nil
}

// signerOf returns the trust in the key that has signed a token, or nil.
func (i *issuer) signerOf(token *jwt.JSONWebToken) context.Context {
	for _, signer := range i.keys.Load().all {
		if token.Claims(signer.key) == nil {
			return signer.trust
		}
	}
	return nil
}
