package archive

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"tidewater.example/ferry/internal/transport/wake"
)

// credentialsInEnvironment uses only what the environment names, and never asks the machine for its role. A profile
// that is named for the host comes first, since a ledger's stores may have different providers.
func credentialsInEnvironment(host string) (*credentials.Credentials, error) {
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	tokenFile, credentialsFile := os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_SHARED_CREDENTIALS_FILE")
	if credentialsFile != "" {
		profile := renewed(credentials.NewFileAWSCredentials(credentialsFile, host))
		if _, err := profile.GetWithContext(nil); err == nil {
			return profile, nil
		}
	}
	switch {
	case id != "" && secret != "":
		return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
	case tokenFile != "":
		traded, err := credentials.NewKubernetesIdentity(
			cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), credentials.DefaultSTSRoleEndpoint),
			credentials.WithWebIdentityTokenFile(tokenFile),
			func(identity *credentials.STSWebIdentity) { identity.RoleARN = os.Getenv("AWS_ROLE_ARN") })
		return renewed(traded), err
	case credentialsFile != "":
		return renewed(credentials.NewFileAWSCredentials(credentialsFile, "")), nil
	}
	return nil, errors.New("a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_WEB_IDENTITY_TOKEN_FILE " +
		"or AWS_SHARED_CREDENTIALS_FILE in the node's environment")
}

// renewal signs with the last credentials that a source gave, for as long as they may be good. The library would fail
// each request from the first renewal that fails, and hold them all during one that hangs.
type renewal struct {
	source *credentials.Credentials

	mu   sync.Mutex
	last credentials.Value
	// busy says that a renewal runs in the background, or pauses after a failure.
	busy    bool
	backoff wake.Backoff
}

func renewed(source *credentials.Credentials) *credentials.Credentials {
	return credentials.New(&renewal{source: source, backoff: wake.Backoff{First: time.Second, Most: silenceLimit}})
}

// IsExpired has the library ask before each request.
func (*renewal) IsExpired() bool { return true }

func (r *renewal) Retrieve() (credentials.Value, error) { return r.RetrieveWithCredContext(nil) }

// RetrieveWithCredContext waits for the source only if nothing shows that the last credentials are still good.
func (r *renewal) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	r.mu.Lock()
	last := r.last
	isGood := time.Now().Before(last.Expiration)
	if isGood && !r.busy && r.source.IsExpired() {
		r.busy = true
		go r.renewAside(request)
	}
	r.mu.Unlock()
	if isGood {
		return last, nil
	}
	fresh, err := r.renew(request)
	// A file names no expiry, and may be absent or empty while it is rewritten.
	if fresh.AccessKeyID == "" && last.AccessKeyID != "" && last.Expiration.IsZero() {
		return last, nil
	}
	return fresh, err
}

func (r *renewal) renew(request *credentials.CredContext) (credentials.Value, error) {
	fresh, err := r.source.GetWithContext(request)
	if err == nil && fresh.AccessKeyID != "" {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.last = fresh
	}
	return fresh, err
}

// renewAside outlasts the request that began it.
func (r *renewal) renewAside(request *credentials.CredContext) {
	ctx, cancel := context.WithTimeout(context.Background(), silenceLimit)
	defer cancel()
	aside := *cmp.Or(request, new(credentials.CredContext))
	aside.Context = ctx
	if _, err := r.renew(&aside); err != nil {
		r.backoff.Wait(context.Background())
	} else {
		r.backoff.Reset()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy = false
}
