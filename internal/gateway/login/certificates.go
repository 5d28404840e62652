package login

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
)

// authoritiesAge is how long the authorities are trusted before their file is read again.
const authoritiesAge = 10 * time.Second

// authorities are those of client certificates.
type authorities struct {
	file    string
	log     *slog.Logger
	current atomic.Pointer[trusted]
	// mu is held while the file is read. No request waits for that, since its disk may hang.
	mu sync.Mutex
}

type trusted struct {
	pool   *x509.CertPool
	read   time.Time
	proved proved
}

func (a *authorities) load() error {
	next := trusted{read: time.Now(), proved: newProved()}
	var err error
	if next.pool, err = identity.LoadAuthorities(a.file); err != nil && a.current.Load() != nil {
		next.pool = a.current.Load().pool
	}
	a.current.Store(&next)
	return err
}

func (a *authorities) check(chain []*x509.Certificate) (*Caller, error) {
	if time.Since(a.current.Load().read) > authoritiesAge && a.mu.TryLock() {
		if err := a.load(); err != nil {
			a.log.Warn("cannot read the --client-authority again; trusting the last one", "error", err)
		}
		a.mu.Unlock()
	}
	now, leaf := a.current.Load(), chain[0]
	hash := sha256.Sum256(leaf.Raw)
	if caller, _ := now.proved.Get(hash); caller != nil && time.Now().Before(caller.Until) {
		return caller, nil
	}
	between := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		between.AddCert(certificate)
	}
	chains, err := leaf.Verify(x509.VerifyOptions{
		Roots: now.pool, Intermediates: between, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if invalid, is := errors.AsType[x509.CertificateInvalidError](err); is && invalid.Reason == x509.Expired {
		return nil, fmt.Errorf("the client certificate is not valid yet, or %w", ErrExpired)
	} else if err != nil {
		return nil, fmt.Errorf("the client certificate is not good: %.300s", err.Error())
	}
	first := slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	caller := newCaller(first.NotAfter, loginsOf(leaf)...)
	now.proved.Add(hash, caller)
	return caller, nil
}

// loginsOf keeps the kinds of name apart, since an authority may check one kind more strictly than another.
func loginsOf(leaf *x509.Certificate) (logins []registry.Login) {
	add := func(kind string, names ...string) {
		for _, name := range names {
			logins = append(logins, registry.CertificateLogin(kind+":"+name))
		}
	}
	for _, uri := range leaf.URIs {
		add("URI", uri.String())
	}
	add("DNS", leaf.DNSNames...)
	add("email", leaf.EmailAddresses...)
	if leaf.Subject.CommonName != "" {
		add("CN", leaf.Subject.CommonName)
	}
	return logins
}

// TakesCertificates reports whether the server should ask its clients for one.
func (c *Checker) TakesCertificates() bool { return c.authorities != nil }

// Certificate checks the one that a request came with. It gives nothing if there is none, or a token takes its place.
func (c *Checker) Certificate(r *http.Request) (*Caller, error) {
	if c.authorities == nil || r.TLS == nil || len(r.TLS.PeerCertificates) == 0 || r.Header.Get("Authorization") != "" {
		return nil, nil
	}
	return c.authorities.check(r.TLS.PeerCertificates)
}

type shownKey struct{}

type shown struct {
	caller *Caller
	err    error
}

// WithCertificates lets handlers call Shown.
func (c *Checker) WithCertificates(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, err := c.Certificate(r)
		if err != nil {
			w.Header().Set("Connection", "close") // Only a new connection can show a renewed one.
		}
		if caller != nil || err != nil {
			r = r.WithContext(context.WithValue(r.Context(), shownKey{}, shown{caller, err}))
		}
		next.ServeHTTP(w, r)
	})
}

// Shown is Certificate for a handler's request.
func Shown(ctx context.Context) (*Caller, error) {
	s, _ := ctx.Value(shownKey{}).(shown)
	return s.caller, s.err
}
