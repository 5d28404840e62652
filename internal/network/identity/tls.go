package identity

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// ServerTLS serves as key. It asks for a client certificate if askClient is set, but admits a client
// without one, so that the refusal can be a clear error and not a broken handshake. The certificate
// is the one that CertificatePEM returns for the same key and host.
func ServerTLS(key ed25519.PrivateKey, host string, askClient bool) (*tls.Config, error) {
	config, err := baseTLS(key, host)
	if err == nil && askClient {
		config.ClientAuth = tls.RequestClientCert
	}
	return config, err
}

// lastClient spares a process, which has one key, the signing of a certificate for each server that it dials.
var lastClient atomic.Pointer[client]

type client struct {
	key  crypto.Signer
	base *tls.Config
}

// ClientTLS accepts only a server that holds the pinned key. With a nil key the client is anonymous.
func ClientTLS(key crypto.Signer, pinned PublicKey) (*tls.Config, error) {
	last := lastClient.Load()
	if last == nil || !IsSame(last.key, key) {
		base, err := baseTLS(key, "")
		if err != nil {
			return nil, err
		}
		last = &client{key, base}
		lastClient.Store(last)
	}
	config := last.base.Clone()
	// The pin replaces the chain check. The handshake still proves that the server holds the key.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if got, _ := PeerKey(&state); got != pinned || got.IsZero() {
			return fmt.Errorf("the server's key is %s, not the pinned key %s: another network may have that address",
				got, pinned)
		}
		return nil
	}
	return config, nil
}

// IsNone reports whether a key is nil, of either type.
func IsNone(key crypto.Signer) bool {
	private, inMemory := key.(ed25519.PrivateKey)
	return key == nil || inMemory && private == nil
}

// IsSame reports whether two keys, which may be nil, are one.
func IsSame(a, b crypto.Signer) bool {
	if private, inMemory := a.(ed25519.PrivateKey); inMemory {
		return private.Equal(b)
	}
	return a == b
}

func baseTLS(key crypto.Signer, host string) (*tls.Config, error) {
	config := &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		// Small first records help browsers paint early; here they only add system calls.
		DynamicRecordSizingDisabled: true,
	}
	if !IsNone(key) {
		der, err := certificate(key, host)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
	}
	return config, nil
}

// PeerKey returns the key that the other end of a connection proved it holds.
func PeerKey(state *tls.ConnectionState) (PublicKey, bool) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return PublicKey{}, false
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return PublicKey{}, false
	}
	return PublicKey(key), true
}

// CertificatePEM is a server's certificate, for clients that take a file and not a key: curl's
// --cacert, or Node's `ca`. It is valid for host and for loopback.
func CertificatePEM(key ed25519.PrivateKey, host string) ([]byte, error) {
	der, err := certificate(key, host)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), nil
}

// CurlPin is the key in the form that curl's --pinnedpubkey takes.
func (k PublicKey) CurlPin() string {
	der, _ := x509.MarshalPKIXPublicKey(ed25519.PublicKey(k[:])) // fails only for unknown key types
	sum := sha256.Sum256(der)
	return "sha256//" + base64.StdEncoding.EncodeToString(sum[:])
}

// certificate is a pure function of its arguments, so that a copy handed out once matches what the
// server presents after every restart.
func certificate(key crypto.Signer, host string) ([]byte, error) {
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: Public(key).String()},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280: no expiry
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values([]string{"localhost", "127.0.0.1", "::1", host}))) {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if name != "" {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make a certificate for host %q: %w", host, err)
	}
	return der, nil
}
