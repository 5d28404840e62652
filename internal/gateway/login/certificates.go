package login

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
)

// authoritiesEvery is how often their file is read. A change counts once two readings agree, since the file may be
// caught while it is rewritten.
const authoritiesEvery = 2 * time.Second

// authorities are those of client certificates.
type authorities struct {
	file    string
	log     *slog.Logger
	current atomic.Pointer[trusted]
}

type trusted struct {
	*anchors[*x509.Certificate]
	listed []*x509.Certificate
	pool   *x509.CertPool
}

func newAuthorities(file string, log *slog.Logger) (*authorities, error) {
	listed, err := identity.ReadAuthorities(file)
	if err != nil {
		return nil, err
	}
	a := &authorities{file: file, log: log}
	a.current.Store(&trusted{anchors: &anchors[*x509.Certificate]{proved: newProved()}})
	a.trustOnly(listed)
	return a, nil
}

func (a *authorities) trustOnly(listed []*x509.Certificate) {
	keys, pool := map[string]*x509.Certificate{}, x509.NewCertPool()
	for _, authority := range listed {
		keys[string(authority.Raw)] = authority
		pool.AddCert(authority)
	}
	a.current.Store(&trusted{a.current.Load().followedBy(keys), listed, pool})
}

// follow trusts what the file lists, which is nothing if it is gone or empty.
func (a *authorities) follow(ctx context.Context) {
	same := func(a, b []*x509.Certificate) bool { return slices.EqualFunc(a, b, (*x509.Certificate).Equal) }
	ticker := time.NewTicker(authoritiesEvery)
	defer ticker.Stop()
	for before := a.current.Load().listed; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		listed, err := identity.ReadAuthorities(a.file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, identity.ErrNoAuthority) {
			a.log.Warn("cannot read the --client-authority again; trusting the last one", "error", err)
			continue
		}
		if same(listed, before) && !same(listed, a.current.Load().listed) {
			a.log.Info("the --client-authority has changed", "authorities", len(listed))
			a.trustOnly(listed)
		}
		before = listed
	}
}

func (a *authorities) check(chain []*x509.Certificate) (*Caller, error) {
	now, leaf := a.current.Load(), chain[0]
	hash := sha256.Sum256(leaf.Raw)
	if caller := now.caller(hash); caller != nil {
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
	root := chains[0][len(chains[0])-1]
	caller := newCaller(now.all[string(root.Raw)].trust, first.NotAfter, loginsOf(leaf)...)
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
