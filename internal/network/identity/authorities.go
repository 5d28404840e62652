package identity

import (
	"crypto/x509"
	"fmt"
	"os"

	"tidewater.example/ferry/internal/network/textfile"
)

// LoadAuthorities reads a PEM file of certificate authorities.
func LoadAuthorities(path string) (*x509.CertPool, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if text, err := textfile.Decode(file); err != nil || !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}
