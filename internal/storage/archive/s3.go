package archive

import (
	"bytes"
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

// s3Attempts is low because a reader is waiting, and a writer tries again anyway.
const s3Attempts = 2

// s3 is a prefix in an S3-compatible bucket.
type s3 struct {
	client         *minio.Client
	bucket, prefix string
}

// openS3 takes credentials from the environment alone, and contacts nobody.
func openS3(address *url.URL) (b *s3, err error) {
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("a bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the node's environment")
	}
	b = new(s3)
	b.bucket, b.prefix, _ = strings.Cut(strings.Trim(address.Path, "/"), "/")
	b.client, err = minio.New(address.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: address.Scheme == "https", Region: os.Getenv("AWS_REGION"), MaxRetries: s3Attempts,
	})
	return b, err
}

func (b *s3) put(ctx context.Context, name string, content []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true}
	_, err := b.client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(content),
		int64(len(content)), options)
	return err
}

func (b *s3) get(ctx context.Context, name string) ([]byte, error) {
	object, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	content, err := io.ReadAll(io.LimitReader(object, mostObjectBytes))
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, ErrMissing
	}
	return content, err
}
