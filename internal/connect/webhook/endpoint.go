package webhook

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/dial"
)

const (
	requestTimeout = 30 * time.Second
	// All pairs share one connection of HTTP/2, which a request that times out does not close. A lost ping does.
	pingAfter, pingTimeout = 5 * time.Second, 10 * time.Second
	// answerBytes holds the largest result, even if JSON escapes every byte.
	answerBytes = 2 << 20
	// longestRetryAfter bounds how long an answer can put off the next try.
	longestRetryAfter = 5 * time.Minute
)

// endpoint is the one address that the connector calls. It follows no redirect.
type endpoint struct {
	url    string
	client http.Client
	// transport is the model of those that the client uses.
	transport *http.Transport
	signers   []*standardwebhooks.Webhook
	// room is the size of the largest request that the service has taken.
	room atomic.Int64
}

func newEndpoint(cfg *Config) (*endpoint, error) {
	address, err := url.Parse(cfg.URL)
	if err != nil || address.Hostname() == "" || address.Scheme != "https" && address.Scheme != "http" {
		return nil, errors.New("--url must be an address like https://host/path")
	}
	ip, _ := netip.ParseAddr(address.Hostname())
	if address.Scheme == "http" && !ip.IsLoopback() && address.Hostname() != "localhost" && !cfg.AllowHTTP {
		return nil, errors.New("without TLS, whoever is on the path can read calls and forge votes: " +
			"use https, or give --allow-http")
	}
	e := &endpoint{url: cfg.URL}
	e.transport = &http.Transport{
		DialContext: (&dial.Dialer{Timeout: requestTimeout}).DialContext, ForceAttemptHTTP2: true,
		MaxIdleConnsPerHost: cfg.Connections, IdleConnTimeout: time.Minute, TLSHandshakeTimeout: requestTimeout,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
	}
	e.client = http.Client{
		Timeout: requestTimeout, Transport: dial.Renewing(e.transport),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	for _, key := range cfg.Secrets {
		signer, err := standardwebhooks.NewWebhookRaw(key)
		if err != nil {
			return nil, err
		}
		e.signers = append(e.signers, signer)
	}
	return e, nil
}

// post makes one try, and passes the body of a successful answer to read. With no read, the status alone counts.
func (e *endpoint) post(ctx context.Context, m message, read func([]byte) error) (err error) {
	defer func() { e.noteRoom(len(m.body), err) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	req, err := e.request(ctx, m)
	if err != nil {
		return err
	}
	res, err := e.client.Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err // The address may hold a secret, and this text goes to the ledger.
	} else if err != nil {
		return err
	}
	defer res.Body.Close()
	if read == nil {
		// The body is read only so that the connection can be used again.
		defer time.AfterFunc(time.Second, cancel).Stop()
	}
	answer, err := io.ReadAll(io.LimitReader(res.Body, answerBytes))
	switch {
	case res.StatusCode/100 != 2:
		return &statusError{m.id, res.StatusCode, retryAfter(res.Header.Get("Retry-After"))}
	case read == nil:
		return nil
	case err != nil:
		return err
	}
	return read(answer)
}

// ask makes one try at an offer.
func (e *endpoint) ask(ctx context.Context, m message, offer *ferryv1.Offer) (vote client.Vote, err error) {
	err = e.post(ctx, m, func(answer []byte) (err error) {
		vote, err = parseVote(offer, answer)
		return err
	})
	return vote, err
}

func (e *endpoint) request(ctx context.Context, m message) (*http.Request, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url, bytes.NewReader(m.body))
	if err != nil {
		return nil, err
	}
	now, signatures := time.Now(), make([]string, len(e.signers))
	for i, signer := range e.signers {
		if signatures[i], err = signer.Sign(m.id, now, m.body); err != nil {
			return nil, err
		}
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set(standardwebhooks.HeaderWebhookID, m.id)
	req.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	req.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return req, nil
}

type statusError struct {
	id      string
	status  int
	retryAt time.Time
}

func (e *statusError) Error() string {
	return fmt.Sprintf("%s was answered with %d %s", e.id, e.status, http.StatusText(e.status))
}

func isTooLarge(failure error) bool {
	refused, ok := errors.AsType[*statusError](failure)
	return ok && refused.status == http.StatusRequestEntityTooLarge
}

func retryAfter(header string) time.Time {
	at, _ := http.ParseTime(header)
	wait := time.Until(at)
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		wait = time.Duration(seconds) * time.Second
	}
	return time.Now().Add(min(max(wait, 0), longestRetryAfter))
}

// retryAt is the earliest time for the next try that a failure asks for.
func retryAt(failure error) time.Time {
	if refused, ok := errors.AsType[*statusError](failure); ok {
		return refused.retryAt
	}
	return time.Time{}
}
