package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/login"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
)

// forReaders are the procedures that a token may use if it may only read. A new one is closed to it until it is here.
var forReaders = map[string]bool{
	ferryv1connect.GatewayServiceInfoProcedure:            true,
	ferryv1connect.GatewayServiceLookupProcedure:          true,
	ferryv1connect.GatewayServicePairsProcedure:           true,
	ferryv1connect.GatewayServiceQueryProcedure:           true,
	ferryv1connect.GatewayServiceProveProcedure:           true,
	ferryv1connect.GatewayServiceListCallsProcedure:       true,
	ferryv1connect.GatewayServiceListPendingProcedure:     true,
	ferryv1connect.GatewayServiceListOpenPairsProcedure:   true,
	ferryv1connect.GatewayServiceListWithdrawalsProcedure: true,
	ferryv1connect.GatewayServiceOutcomesProcedure:        true,
	ferryv1connect.GatewayServiceEarlyVerdictsProcedure:   true,
	ferryv1connect.GatewayServiceVerdictsProcedure:        true,
	ferryv1connect.GatewayServiceLogsProcedure:            true,
	ferryv1connect.DocumentServiceDescribeProcedure:       true,
	ferryv1connect.DocumentServiceDownloadProcedure:       true,
	ferryv1connect.DocumentServiceListErasuresProcedure:   true,
	// Clients probe a gateway with a stream that has no calls. Each call on it is refused.
	ferryv1connect.GatewayServiceCallStreamProcedure: true,
}

// blocksToAnswer is for a write's way into a block.
const blocksToAnswer = 3

func onlyReads() *ferryv1.Failure {
	return cause.Final(ferryv1.Cause_CAUSE_NOT_PERMITTED, "the token may only read")
}

// identify returns the credentials that a request may be registered under. Its Logins are nil for a secret.
func (g *gateway) identify(ctx context.Context) (*login.Caller, *ferryv1.Failure) {
	caller, err := login.Shown(ctx)
	if caller == nil && err == nil {
		info, _ := connect.CallInfoForServerContext(ctx)
		scheme, token, _ := strings.Cut(info.RequestHeader().Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") {
			// Not counted: this is how doctor and the console probe a gateway.
			return nil, cause.Final(ferryv1.Cause_CAUSE_BAD_TOKEN,
				"send the header Authorization: Bearer TOKEN, or a certificate if the gateway has a --client-authority")
		}
		caller, err = g.bearer(ctx, token)
	}
	switch {
	case err == nil:
		return caller, nil
	case errors.Is(err, login.ErrUnchecked):
		return nil, cause.Unavailable(err.Error())
	}
	if g.metrics.badTokens.Inc(); errors.Is(err, login.ErrExpired) {
		return nil, cause.Retryable(ferryv1.Cause_CAUSE_BAD_TOKEN, 0, err.Error())
	}
	return nil, cause.Final(ferryv1.Cause_CAUSE_BAD_TOKEN, "%v", err)
}

func (g *gateway) bearer(ctx context.Context, token string) (*login.Caller, error) {
	hash := registry.Key(identity.HashToken(token))
	if caller := g.logins.Proved(hash); caller != nil {
		return caller, nil
	}
	secret := &login.Caller{Hashes: []registry.Key{hash}}
	if g.access.Load().knows(hash) {
		return secret, nil
	}
	caller, err := g.logins.Token(ctx, token)
	if errors.Is(err, login.ErrNoJWT) {
		return secret, nil
	} else if err == nil || errors.Is(err, login.ErrExpired) || errors.Is(err, login.ErrUnchecked) {
		return caller, err
	}
	// An app may have had a JWT's own hash registered, in a block that the gateway has yet to see.
	if g.levelNow(ctx) != nil || g.access.Load().knows(hash) {
		return secret, nil
	}
	return nil, err
}

func (a *access) knows(hash registry.Key) bool { return a.grants[hash] != nil || a.expired[hash] }

// grantFor returns the caller's one grant, or why it has none.
func (a *access) grantFor(caller *login.Caller, ledger string) (found *grant, problem string) {
	for _, hash := range caller.Hashes {
		t := a.grants[hash]
		if t != nil && found != nil && t != found {
			return nil, "the client certificate has the names of several tokens"
		} else if t != nil {
			found = t
		} else if a.expired[hash] {
			problem = "the token has expired"
		}
	}
	switch {
	case found != nil:
		return found, ""
	case problem != "":
		return nil, problem
	case caller.Until.IsZero():
		return nil, "the token is not registered on ledger " + ledger
	}
	return nil, fmt.Sprintf("no token of ledger %s has the login %.600s", ledger, fmt.Sprintf("%q", caller.Logins))
}

// endingWith returns the grant for a request whose credential can expire or be withdrawn.
func (t *grant) endingWith(caller *login.Caller) *grant {
	bounded := *t
	bounded.login = caller
	return &bounded
}

// cutAt is when a login expires, if a request's write may have no answer by then. Otherwise it is zero.
func (g *gateway) cutAt(t *grant) time.Time {
	if !t.takesOver || time.Until(t.login.Until) > g.limits.Finality+blocksToAnswer*g.limits.Interval {
		return time.Time{}
	}
	return t.login.Until
}

// endOf returns the error for a request whose login is over. Another credential may serve for the same request.
func endOf(caller *login.Caller) error {
	err := caller.Ended()
	if err == nil {
		return nil
	} else if errors.Is(err, login.ErrExpired) {
		err = fmt.Errorf("the OIDC token or client certificate %w", err)
	}
	return cause.Error(cause.Retryable(ferryv1.Cause_CAUSE_BAD_TOKEN, 0, err.Error()))
}
