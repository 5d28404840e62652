package identity_test

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/logintest"
)

func TestCertificatesAreReadAsWindowsSavesThem(t *testing.T) {
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		again := func(path string) string {
			text, err := os.ReadFile(path)
			if path = filepath.Join(t.TempDir(), "saved.pem"); err == nil {
				text, err = saved.NewEncoder().Bytes(text)
			}
			if err != nil || os.WriteFile(path, text, 0o600) != nil {
				t.Fatal("cannot save", path, err)
			}
			return path
		}
		authority := logintest.NewAuthority(t)
		server := authority.Server()
		loaded, err := identity.LoadCertificate(again(server.File), again(server.KeyFile))
		if err != nil || !loaded.Leaf.Equal(server.Leaf) {
			t.Errorf("in %v: %v", saved, err)
		}
		t.Setenv("SSL_CERT_FILE", again(authority.File))
		roots, err := identity.SystemAuthorities()
		if err == nil {
			_, err = server.Leaf.Verify(x509.VerifyOptions{Roots: roots})
		}
		if err != nil {
			t.Errorf("$SSL_CERT_FILE in %v: %v", saved, err)
		}
	}
}
