// Package logintest has what a company would bring to a test of logins: a certificate authority and an OIDC issuer.
package logintest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Certificate is one with its key, and their files.
type Certificate struct {
	tls.Certificate
	File, KeyFile string
	t             testing.TB
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// NewAuthority returns a root.
func NewAuthority(t testing.TB) *Certificate {
	return (&Certificate{t: t}).Issue(x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign,
	})
}

// Issue signs a certificate, which lasts an hour unless the template says otherwise.
func (c *Certificate) Issue(template x509.Certificate) *Certificate {
	t := c.t
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	if template.NotAfter.IsZero() {
		template.NotAfter = time.Now().Add(time.Hour)
	}
	parent, signer := c.Leaf, c.PrivateKey
	if parent == nil {
		parent, signer = &template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, &template, parent, key.Public(), signer)
	must(t, err)
	dir := t.TempDir()
	made := &Certificate{File: filepath.Join(dir, "chain.pem"), KeyFile: filepath.Join(dir, "key.pem"), t: t}
	var chain []byte
	for _, der := range append([][]byte{der}, c.Certificate.Certificate...) {
		chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	der, err = x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	must(t, os.WriteFile(made.File, chain, 0o644))
	must(t, os.WriteFile(made.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600))
	made.Certificate, err = tls.LoadX509KeyPair(made.File, made.KeyFile)
	must(t, err)
	return made
}

// Server issues a certificate for loopback.
func (c *Certificate) Server() *Certificate {
	return c.Issue(x509.Certificate{
		DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	})
}

// Pool has the certificate alone.
func (c *Certificate) Pool() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(c.Leaf)
	return pool
}
