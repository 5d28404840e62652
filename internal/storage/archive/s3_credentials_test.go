package archive

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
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
	for _, spoil := range []func() error{
		func() error { return os.WriteFile(file, []byte("[a.example]\n"), 0o600) },
		func() error { return os.Remove(file) },
	} {
		must(t, spoil())
		if value, err := signer.GetWithContext(nil); err != nil || value.SecretAccessKey != "second" {
			t.Errorf("while the file is rewritten, it signs with %q: %v", value.SecretAccessKey, err)
		}
	}
}

func TestGoodCredentialsOutlastTheirTokenService(t *testing.T) {
	hangs, asked := make(chan struct{}), make(chan int32, 3)
	var requests atomic.Int32
	tokenService := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		number := requests.Add(1)
		if asked <- number; number == 2 {
			<-hangs
			refuse(w, http.StatusServiceUnavailable, "ServiceUnavailable")
			return
		}
		fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/">
			<AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>%d</AccessKeyId>
			<SecretAccessKey>secret</SecretAccessKey><Expiration>%s</Expiration></Credentials>
			</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`,
			number, time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
	})
	source, err := credentials.NewSTSWebIdentity(tokenService.String(),
		func() (*credentials.WebIdentityToken, error) { return new(credentials.WebIdentityToken), nil })
	must(t, err)
	signer := renewed(source)
	signsWith := func() string {
		value, err := signer.GetWithContext(nil)
		must(t, err)
		return value.AccessKeyID
	}
	signsWith()
	<-asked
	source.Expire() // The library does so after four fifths of their life.
	before := signsWith()
	<-asked
	during := signsWith()
	if close(hangs); before != "1" || during != "1" {
		t.Errorf("it signs with key %q, and with %q while the service hangs", before, during)
	}
	for signsWith() != "3" {
		time.Sleep(10 * time.Millisecond)
	}
}
