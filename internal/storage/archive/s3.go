package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// s3 is a prefix in an S3-compatible bucket. The library tries each request ten times, with a backoff.
type s3 struct {
	client         *minio.Client
	bucket, prefix string
}

// openS3 contacts nobody.
func openS3(address *url.URL) (*s3, error) {
	secure := address.Scheme == "https"
	signer, errSigner := credentialsInEnvironment()
	transport, errTransport := newTransport(secure)
	if err := errors.Join(errSigner, errTransport); err != nil {
		return nil, err
	}
	client, err := minio.New(address.Host,
		&minio.Options{Creds: signer, Secure: secure, Region: os.Getenv("AWS_REGION"), Transport: transport})
	bucket, prefix, _ := strings.Cut(strings.Trim(address.Path, "/"), "/")
	return &s3{client, bucket, prefix}, err
}

// credentialsInEnvironment uses only what the environment names, and never asks the machine for its role.
func credentialsInEnvironment() (*credentials.Credentials, error) {
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	tokenFile, credentialsFile := os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_SHARED_CREDENTIALS_FILE")
	switch {
	case id != "" && secret != "":
		return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
	case tokenFile != "":
		return credentials.NewKubernetesIdentity(
			cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), credentials.DefaultSTSRoleEndpoint),
			credentials.WithWebIdentityTokenFile(tokenFile),
			func(identity *credentials.STSWebIdentity) { identity.RoleARN = os.Getenv("AWS_ROLE_ARN") })
	case credentialsFile != "":
		return credentials.NewFileAWSCredentials(credentialsFile, ""), nil
	}
	return nil, errors.New("a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_WEB_IDENTITY_TOKEN_FILE " +
		"or AWS_SHARED_CREDENTIALS_FILE in the node's environment")
}

func (b *s3) put(ctx context.Context, name string, content []byte) error {
	// A bucket with Object Lock refuses an upload that has no checksum.
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	_, err := b.client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(content),
		int64(len(content)), options)
	return err
}

func (b *s3) open(ctx context.Context, name string) (io.ReadCloser, int64, error) {
	object, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, path.Join(b.prefix, name),
		minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, 0, ErrMissing
	}
	return object, info.Size, err
}
