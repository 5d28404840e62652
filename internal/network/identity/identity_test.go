package identity_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
)

func TestKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys", "a.key")
	public, err := identity.CreateKey(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{path, filepath.Dir(path)} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is open to others: %v, %v", path, info.Mode(), err)
		}
	}
	if _, err := identity.CreateKey(path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("making the key again: %v, want a refusal", err)
	}
	if _, err := identity.LoadKeyFor(path, public); err != nil {
		t.Errorf("loading the key: %v", err)
	}
	if _, err := identity.LoadKeyFor(path, identity.Public(identity.NewKey())); err == nil {
		t.Error("the key passed for another")
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := identity.LoadKey(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("loading a key that the group can read: %v", err)
	}
}

func TestFileThatIsNoKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.key")
	if err := identity.WriteSecret(path, []byte(identity.NewToken())); err != nil {
		t.Fatal(err)
	}
	if _, err := identity.LoadKey(path); err == nil || strings.Contains(err.Error(), "ferry_") {
		t.Errorf("got %v, want an error without the file's content", err)
	}
}

func TestTextForms(t *testing.T) {
	key := identity.Public(identity.NewKey())
	if parsed, err := identity.ParsePublicKey(key.String()); err != nil || parsed != key {
		t.Errorf("got %v, %v, want %v", parsed, err, key)
	}
	for _, text := range []string{"", key.String()[2:], key.String() + "00", strings.Repeat("z", 64)} {
		if _, err := identity.ParsePublicKey(text); err == nil {
			t.Errorf("%q passed for a key", text)
		}
	}
	token := identity.NewToken()
	if err := new(identity.TokenHash).UnmarshalText([]byte(token)); err == nil || strings.Contains(err.Error(), token) {
		t.Errorf("a token in place of its hash: %v, want an error that does not repeat it", err)
	}
}

func TestCertificateIsStable(t *testing.T) {
	key := identity.NewKey()
	first, err := identity.CertificatePEM(key, "gateway.example")
	if err != nil {
		t.Fatal(err)
	}
	if second, _ := identity.CertificatePEM(key, "gateway.example"); !bytes.Equal(first, second) {
		t.Error("one key and host gave two certificates")
	}
}
