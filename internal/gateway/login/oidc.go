package login

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"tidewater.example/ferry/internal/wire/registry"
)

// algorithms are those of public keys.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512,
	jose.EdDSA,
}

// ErrNoJWT is for a bearer token of another kind.
var ErrNoJWT = errors.New("the token is no signed JWT")

// Proved returns the caller of an OIDC token that has been checked and is still good, or else nil. It does not block.
func (c *Checker) Proved(hash [sha256.Size]byte) *Caller {
	for _, i := range c.issuers {
		if caller, _ := i.keys.Load().proved.Get(hash); caller != nil && time.Now().Before(caller.Until) {
			return caller
		}
	}
	return nil
}

// Token checks an OIDC token. It waits for the issuer if none of the known keys has signed it.
func (c *Checker) Token(ctx context.Context, token string) (*Caller, error) {
	var unchecked jwt.Claims
	parsed, err := jwt.ParseSigned(token, algorithms)
	if err != nil || parsed.UnsafeClaimsWithoutVerification(&unchecked) != nil {
		return nil, ErrNoJWT
	}
	i := c.issuers[unchecked.Issuer]
	if i == nil {
		return nil, fmt.Errorf("the token's issuer %.200q is no --oidc-issuer of this gateway", unchecked.Issuer)
	}
	asked, keys := time.Now(), i.keys.Load()
	if _, err := keys.VerifySignature(ctx, token); err != nil {
		fetched := i.refresh(asked)
		select {
		case <-fetched.done:
		case <-ctx.Done():
			return nil, ErrUnchecked
		}
		if keys = i.keys.Load(); fetched.err != nil {
			return nil, ErrUnchecked
		}
	}
	config := &oidc.Config{ClientID: i.audience, SupportedSigningAlgs: []string{parsed.Headers[0].Algorithm}}
	checked, err := oidc.NewVerifier(i.url, keys, config).Verify(ctx, token)
	_, expired := errors.AsType[*oidc.TokenExpiredError](err)
	switch {
	case expired && unchecked.Expiry == nil:
		return nil, errors.New("the OIDC token has no expiry")
	case expired:
		return nil, fmt.Errorf("the OIDC token %w", ErrExpired)
	case err != nil:
		return nil, fmt.Errorf("the OIDC token is not good: %.300s", strings.TrimPrefix(err.Error(), "oidc: "))
	}
	caller := newCaller(checked.Expiry, registry.OIDCLogin(i.url, checked.Subject))
	keys.proved.Add(sha256.Sum256([]byte(token)), caller)
	return caller, nil
}
