package archive

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRenewedCredentialsAreReadFromTheirFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	write := func(secret string) {
		must(t, os.WriteFile(file, []byte("[a.example]\naws_access_key_id=id\naws_secret_access_key="+secret), 0o600))
	}
	write("first")
	signer, err := credentialsInEnvironment("a.example")
	must(t, err)
	write("second")
	if value, err := signer.GetWithContext(nil); err != nil || value.SecretAccessKey != "second" {
		t.Errorf("it signs with %q: %v", value.SecretAccessKey, err)
	}
}
