package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"sync/atomic"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/failover"
)

// TokenFile returns a TokenSource that reads a file for each request, so another program can renew it. Other users must
// not be able to read the file. While it cannot be read, the last token stands until a gateway refuses that.
func TokenFile(path string) (func(context.Context) (string, error), error) {
	read, err := rereading(path, func() (string, error) {
		token, err := identity.LoadToken(path)
		if err != nil {
			return "", err
		}
		if token, err = failover.CleanToken(token); err != nil {
			return "", fmt.Errorf("%s: %w", path, err)
		}
		return token, nil
	})
	if err != nil {
		return nil, err
	}
	var refused atomic.Value
	return func(ctx context.Context) (string, error) {
		if token := ctx.Value(refusedKey{}); token != nil {
			refused.Store(token)
		}
		token, err := read()
		if err != nil && refused.Load() == any(token) {
			return "", err
		}
		return token, nil
	}, nil
}

// CertificateFiles returns a Config's Certificate, which reads a chain and its key as PEM for each connection.
func CertificateFiles(chain, key string) (func(*tls.CertificateRequestInfo) (*tls.Certificate, error), error) {
	read, err := rereading(key, func() (tls.Certificate, error) { return identity.LoadCertificate(chain, key) })
	if err != nil {
		return nil, err
	}
	return func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, _ := read() // The two files are not replaced in one step.
		return &certificate, nil
	}, nil
}

// rereading gives the last good value beside the error of a file that cannot be read. A pipe is read only once.
func rereading[Value any](path string, load func() (Value, error)) (func() (Value, error), error) {
	first, err := load()
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return func() (Value, error) { return first, nil }, nil
	}
	var last atomic.Pointer[Value]
	last.Store(&first)
	return func() (Value, error) {
		value, err := load()
		if err != nil {
			return *last.Load(), err
		}
		last.Store(&value)
		return value, nil
	}, nil
}
