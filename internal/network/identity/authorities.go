package identity

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"tidewater.example/ferry/internal/network/textfile"
)

// LoadAuthorities reads a PEM file of certificate authorities.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	listed, err := ReadAuthorities(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	for _, authority := range listed {
		pool.AddCert(authority)
	}
	return pool, nil
}

// ErrNoAuthority is for a file that can be read, and has none.
var ErrNoAuthority = errors.New("holds no PEM certificate")

// ReadAuthorities returns the certificates of a PEM file. It passes over whatever else that has.
func ReadAuthorities(path string) (listed []*x509.Certificate, _ error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" {
			listed = append(listed, authority)
		}
	}
	if len(listed) == 0 {
		return nil, fmt.Errorf("%s %w", path, ErrNoAuthority)
	}
	return listed, nil
}

// SystemAuthorities returns the system's, with those that $SSL_CERT_FILE has now. Go reads that file only once, and
// only as bare UTF-8.
func SystemAuthorities() (*x509.CertPool, error) {
	pool, err := x509.SystemCertPool()
	if text, unread := readText(os.Getenv("SSL_CERT_FILE")); err == nil && unread == nil {
		pool.AppendCertsFromPEM(text)
	}
	return pool, err
}

// LoadCertificate reads a chain and its key as PEM.
func LoadCertificate(chainFile, keyFile string) (certificate tls.Certificate, _ error) {
	chain, errChain := readText(chainFile)
	key, errKey := readText(keyFile)
	err := errors.Join(errChain, errKey)
	if err == nil {
		certificate, err = tls.X509KeyPair(chain, key)
	}
	if err != nil {
		return certificate, fmt.Errorf("certificate %s with key %s: %w", chainFile, keyFile, err)
	}
	return certificate, nil
}

func readText(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	text, _ := textfile.Decode(file) // What is no text has no PEM.
	return text, err
}
