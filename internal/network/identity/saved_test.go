package identity_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"tidewater.example/ferry/internal/network/identity"
)

func TestSecretsAreReadAsEditorsSaveThem(t *testing.T) {
	for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		path := filepath.Join(t.TempDir(), "secret")
		save := func(text string) {
			saved, _ := form.NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
			if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		key := identity.NewKey()
		if err := identity.WriteKey(path, key); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(path)
		save(string(text))
		if got, err := identity.LoadKey(path); !key.Equal(got) {
			t.Errorf("a key in %v: %v", form, err)
		}
		save("ferry_TOKEN\n")
		if got, err := identity.LoadToken(path); got != "ferry_TOKEN" {
			t.Errorf("a token in %v is %q: %v", form, got, err)
		}
	}
}
