package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"tidewater.example/ferry/internal/transport/failover"
	"tidewater.example/ferry/internal/transport/issuers"
)

// OIDC describes an app that gets its tokens from an issuer, by the client credentials grant.
type OIDC struct {
	Issuer, ClientID string
	// Secret gives the client's secret, as TokenFile does.
	Secret func(context.Context) (string, error)
	Scopes []string
	// Audience is for issuers that are told it in a parameter of that name.
	Audience string
}

const (
	// usualTokenLife is assumed if the issuer states none.
	usualTokenLife = time.Minute
	// renewEvery spaces the requests to an issuer.
	renewEvery = 500 * time.Millisecond
)

// TokenSource returns a source that renews its token once half of its life has passed, or a gateway has refused it. No
// request waits for the issuer while there is a good token. It asks for the first at once, and fails if the issuer
// refuses, but not if it is down.
func (o OIDC) TokenSource(ctx context.Context) (func(context.Context) (string, error), error) {
	if err := issuers.CheckURL(o.Issuer); err != nil {
		return nil, err
	} else if o.ClientID == "" || o.Secret == nil {
		return nil, errors.New("an OIDC client needs an ID and a secret")
	}
	r := &renewer{OIDC: o, client: issuers.NewClient()}
	_, err := r.get(ctx)
	if errors.Is(err, issuers.ErrWrong) || errors.Is(err, failover.ErrLargeToken) || issuerRefuses(err) {
		return nil, err
	}
	return r.get, nil
}

// issuerRefuses takes only the statuses by which OAuth refuses a client. Any other may be a router's.
func issuerRefuses(err error) bool {
	refusal, answered := errors.AsType[*oauth2.RetrieveError](err)
	return answered && (refusal.Response.StatusCode == http.StatusBadRequest ||
		refusal.Response.StatusCode == http.StatusUnauthorized ||
		refusal.Response.StatusCode == http.StatusForbidden && refusal.ErrorCode != "")
}

type renewer struct {
	OIDC
	client *http.Client

	mu           sync.Mutex
	token        string
	renewAt, end time.Time
	// restUntil is the soonest that the issuer is asked again.
	restUntil time.Time
	// asked is closed when the latest request has ended, with err.
	asked  chan struct{}
	asking bool
	err    error
}

func (r *renewer) get(ctx context.Context) (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	refused := ctx.Value(refusedKey{}) == any(r.token)
	if !r.asking && time.Now().After(r.restUntil) && (refused || time.Now().After(r.renewAt)) {
		r.asking, r.asked = true, make(chan struct{})
		go r.renew()
	}
	if asked := r.asked; r.asking && (refused || time.Now().After(r.end)) {
		r.mu.Unlock()
		select {
		case <-asked:
		case <-ctx.Done():
		}
		r.mu.Lock()
		if ctx.Err() != nil {
			return "", context.Cause(ctx)
		}
	}
	if r.err != nil && (refused || time.Now().After(r.end)) {
		return "", fmt.Errorf("issuer %s: %w", r.Issuer, r.err)
	}
	return r.token, nil
}

func (r *renewer) renew() {
	began := time.Now().Round(0) // The wall clock goes on while a machine sleeps.
	token, err := r.ask(context.WithValue(context.Background(), oauth2.HTTPClient, r.client))
	r.mu.Lock()
	defer r.mu.Unlock()
	defer close(r.asked)
	if r.asking, r.err, r.restUntil = false, err, time.Now().Round(0).Add(renewEvery); err != nil {
		return
	}
	life := usualTokenLife
	if !token.Expiry.IsZero() {
		life = time.Until(token.Expiry)
	}
	r.token, r.end, r.renewAt = token.AccessToken, began.Add(life), began.Add(life/2)
}

func (r *renewer) ask(ctx context.Context) (*oauth2.Token, error) {
	endpoints, err := issuers.Discover(ctx, r.client, r.Issuer)
	if err != nil {
		return nil, err
	} else if !strings.HasPrefix(endpoints.Token, "https://") {
		return nil, fmt.Errorf("%w: it has no token_endpoint with https", issuers.ErrWrong)
	}
	config := clientcredentials.Config{ClientID: r.ClientID, TokenURL: endpoints.Token, Scopes: r.Scopes}
	if config.ClientSecret, err = r.Secret(ctx); err != nil {
		return nil, err
	}
	if r.Audience != "" {
		config.EndpointParams = url.Values{"audience": {r.Audience}}
	}
	token, err := config.Token(ctx)
	if err == nil {
		_, err = failover.CleanToken(token.AccessToken)
	}
	return token, err
}
