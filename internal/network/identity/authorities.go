package identity

import (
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
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _ := textfile.Decode(file) // What is no text has none.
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
