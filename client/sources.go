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
// not be able to read the file.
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
	return func(context.Context) (string, error) { return read(), nil }, nil
}

// CertificateFiles returns a Config's Certificate, which reads a chain and its key as PEM for each connection.
func CertificateFiles(chain, key string) (func(*tls.CertificateRequestInfo) (*tls.Certificate, error), error) {
	read, err := rereading(key, func() (tls.Certificate, error) { return tls.LoadX509KeyPair(chain, key) })
	if err != nil {
		return nil, fmt.Errorf("certificate %s with key %s: %w", chain, key, err)
	}
	return func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return new(read()), nil }, nil
}

// rereading gives the last good value while a file is being replaced. A pipe is read only once.
func rereading[Value any](path string, load func() (Value, error)) (func() Value, error) {
	first, err := load()
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return func() Value { return first }, nil
	}
	var last atomic.Pointer[Value]
	last.Store(&first)
	return func() Value {
		if value, err := load(); err == nil {
			last.Store(&value)
			return value
		}
		return *last.Load()
	}, nil
}
