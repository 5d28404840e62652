// Package issuers reaches OIDC issuers, for gateways that check their tokens and for apps that ask for them.
package issuers

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"tidewater.example/ferry/internal/transport/dial"
)

const (
	requestTimeout = 5 * time.Second
	maxAnswerBytes = 1 << 20
)

// ErrWrong marks what an issuer that is merely down would not cause.
var ErrWrong = errors.New("it is not an OIDC issuer that this machine can trust")

// CheckURL refuses what cannot name an issuer.
func CheckURL(issuer string) error {
	parsed, err := url.Parse(issuer)
	if err != nil || parsed.Scheme != "https" || parsed.Host == "" || strings.ContainsAny(issuer, " ?#") {
		return errors.New("an issuer is an https URL, exactly as its tokens have it in iss")
	}
	return nil
}

// NewClient returns a client that trusts the system's authorities and those in SSL_CERT_FILE.
func NewClient() *http.Client {
	return &http.Client{
		Timeout: requestTimeout,
		Transport: dial.Renewing(&http.Transport{
			DialContext: (&dial.Dialer{Timeout: requestTimeout}).DialContext, DisableKeepAlives: true,
		}),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Endpoints are what an issuer says of itself.
type Endpoints struct {
	Issuer string `json:"issuer"`
	Keys   string `json:"jwks_uri"`
	Token  string `json:"token_endpoint"`
}

// Discover asks an issuer for its endpoints.
func Discover(ctx context.Context, client *http.Client, issuer string) (found Endpoints, _ error) {
	err := Get(ctx, client, strings.TrimSuffix(issuer, "/")+"/.well-known/openid-configuration", &found)
	if err == nil && found.Issuer != issuer {
		err = fmt.Errorf("%w: it calls itself %.200q", ErrWrong, found.Issuer)
	}
	return found, err
}

// Get reads one of an issuer's documents.
func Get(ctx context.Context, client *http.Client, address string, document any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil || request.URL.Scheme != "https" {
		return fmt.Errorf("%w: %.200q is no https URL", ErrWrong, address)
	}
	response, err := client.Do(request)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return fmt.Errorf("%w: %w; name its authority's file in $SSL_CERT_FILE", ErrWrong, err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	// No status shows a wrong setting, since a router may give any for an issuer that is down.
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", address, response.Status)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(document); err != nil {
		return fmt.Errorf("%s gives no JSON of up to %d bytes: %w", address, maxAnswerBytes, err)
	}
	return nil
}
