package login

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"tidewater.example/ferry/internal/transport/issuers"
)

const (
	// keysAge is how long an issuer's keys are used before they are fetched again, so that withdrawn ones go.
	keysAge = time.Minute
	// fetchEvery spaces the fetches, which anyone with a forged token can cause.
	fetchEvery = time.Second
)

// issuer keeps an issuer's keys. A library's remote key set would ask again for every forged token, never drop a key,
// and give one error for a bad signature and an issuer that is down.
type issuer struct {
	url, audience string
	client        *http.Client
	log           *slog.Logger
	keys          atomic.Pointer[anchors[any]]

	mu sync.Mutex
	// last is the latest fetch, which may have yet to begin or to end.
	last *fetch
}

type fetch struct {
	began time.Time
	// err is set before done is closed.
	done chan struct{}
	err  error
}

func newIssuer(ctx context.Context, url, audience string, log *slog.Logger) (*issuer, error) {
	if err := issuers.CheckURL(url); err != nil {
		return nil, err
	}
	i := &issuer{url: url, audience: audience, client: issuers.NewClient(), log: log}
	i.keys.Store(&anchors[any]{proved: newProved()})
	i.last = &fetch{began: time.Now(), done: make(chan struct{})}
	close(i.last.done)
	if err := i.load(ctx); errors.Is(err, issuers.ErrWrong) {
		return nil, err
	} else if err != nil {
		i.warn(err)
	}
	return i, nil
}

func (i *issuer) warn(err error) {
	i.log.Warn("cannot fetch an issuer's keys; using those that it last listed", "issuer", i.url, "error", err)
}

// refresh returns a fetch that has yet to begin, or that began after a time. One runs at once, and one waits.
func (i *issuer) refresh(since time.Time) *fetch {
	i.mu.Lock()
	defer i.mu.Unlock()
	if before := i.last; !before.began.IsZero() && before.began.Before(since) {
		i.last = &fetch{done: make(chan struct{})}
		go i.fetchAfter(before, i.last)
	}
	return i.last
}

func (i *issuer) fetchAfter(before, f *fetch) {
	defer close(f.done)
	<-before.done
	time.Sleep(time.Until(before.began.Add(fetchEvery)))
	i.mu.Lock()
	f.began = time.Now()
	i.mu.Unlock()
	if f.err = i.load(context.Background()); f.err != nil {
		i.warn(f.err)
	}
}

func (i *issuer) load(ctx context.Context) error {
	endpoints, err := issuers.Discover(ctx, i.client, i.url)
	if err != nil {
		return err
	}
	var listed struct{ Keys []json.RawMessage }
	if err := issuers.Get(ctx, i.client, endpoints.Keys, &listed); err != nil {
		return err
	}
	keys := map[string]any{}
	for _, text := range listed.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) != nil || !key.IsPublic() || key.Use == "enc" {
			continue // RFC 7517 has these passed over.
		}
		if name, err := key.Thumbprint(crypto.SHA256); err == nil {
			keys[string(name)] = key.Key
		}
	}
	if listed.Keys != nil { // An answer with no list at all withdraws nothing.
		i.keys.Store(i.keys.Load().followedBy(keys))
	}
	if len(keys) == 0 {
		return fmt.Errorf("%s has no key for signatures", endpoints.Keys)
	}
	return nil
}
