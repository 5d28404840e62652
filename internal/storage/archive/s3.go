package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
)

// nullVersion is that of an object which was written while its bucket kept no versions.
const nullVersion = "null"

// s3 is a prefix in an S3-compatible bucket. The library tries each request ten times, with a backoff.
type s3 struct {
	client         *minio.Client
	bucket, prefix string
	encryption     encrypt.ServerSide
}

// openS3 contacts nobody.
func openS3(address *url.URL) (*s3, error) {
	secure := address.Scheme == "https"
	signer, errSigner := credentialsInEnvironment(address.Host)
	transport, errTransport := NewTransport(secure)
	encryption, errEncryption := encryptionInEnvironment()
	if err := errors.Join(errSigner, errTransport, errEncryption); err != nil {
		return nil, err
	}
	client, err := minio.New(address.Host,
		&minio.Options{Creds: signer, Secure: secure, Region: os.Getenv("AWS_REGION"), Transport: transport})
	bucket, prefix, _ := strings.Cut(strings.Trim(address.Path, "/"), "/")
	return &s3{client, bucket, prefix, encryption}, err
}

func (b *s3) put(ctx context.Context, name string, content []byte) error {
	_, err := b.upload(ctx, name, content, minio.PutObjectOptions{})
	return err
}

// upload signs a checksum in place of the content. A bucket with Object Lock refuses an upload that has none. Every
// store knows MD5, so that serves unless the options have a cheaper one.
func (b *s3) upload(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) (object, error) {
	options.DisableMultipart, options.DisableContentSha256, options.ServerSideEncryption = true, true, b.encryption
	options.SendContentMd5 = options.UserMetadata[crcHeader] == ""
	info, err := b.client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(content),
		int64(len(content)), options)
	return object{name: name, version: info.VersionID}, err
}

func (b *s3) open(ctx context.Context, o object) (io.ReadCloser, int64, error) {
	content, info, err := b.fetch(ctx, o)
	return content, info.Size, err
}

func (b *s3) fetch(ctx context.Context, o object) (io.ReadCloser, minio.ObjectInfo, error) {
	content, info, err := b.fetchOnce(ctx, o)
	if err != nil {
		return nil, info, err
	}
	return &download{ReadCloser: content, again: func() (io.ReadCloser, error) {
		content, present, err := b.fetchOnce(ctx, o)
		if err == nil && present.ETag != info.ETag {
			return nil, errors.Join(ErrChanged, content.Close())
		}
		return content, err
	}}, info, nil
}

func (b *s3) fetchOnce(ctx context.Context, o object) (io.ReadCloser, minio.ObjectInfo, error) {
	content, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.bucket, path.Join(b.prefix, o.name),
		minio.GetObjectOptions{VersionID: o.version})
	if isAbsence(err) {
		return nil, info, ErrMissing
	}
	return content, info, unanswered(err)
}

func isAbsence(err error) bool {
	code := minio.ToErrorResponse(err).Code
	return code == minio.NoSuchKey || code == minio.NoSuchVersion
}

func (b *s3) list(ctx context.Context, prefix string, versions bool, each func(object) error) error {
	options := minio.ListObjectsOptions{Prefix: path.Join(b.prefix, prefix), WithVersions: versions}
	for info := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		err := unanswered(info.Err)
		if err == nil && !info.IsDeleteMarker {
			err = each(object{name: prefix + strings.TrimPrefix(info.Key, options.Prefix), version: info.VersionID})
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx) // The library ends a listing that is cut short without an error.
}

// IsDenial reports whether an archive has answered that it does not allow a request, or does not know its kind.
func IsDenial(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer.StatusCode == http.StatusForbidden || answer.StatusCode == http.StatusNotImplemented ||
		errors.Is(err, fs.ErrPermission)
}

func (b *s3) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.bucket, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}

func (b *s3) probe(ctx context.Context, name string) error {
	const content = "Ferry has tried to destroy this object, to see whether the bucket would keep it.\n"
	first, err := b.upload(ctx, name, []byte(content), minio.PutObjectOptions{})
	if err != nil {
		return err
	} else if first.version == "" || first.version == nullVersion {
		return fmt.Errorf("%w: the bucket keeps no versions", ErrDestructible)
	}
	// A policy may refuse the bypass of a lock, and yet allow a plain deletion. A lock refuses too, but only until it
	// ends. The null version does not exist, or is older than any lock, so only a policy can refuse its deletion.
	for _, options := range []minio.RemoveObjectOptions{
		{VersionID: first.version}, {VersionID: first.version, GovernanceBypass: true}, {VersionID: nullVersion},
	} {
		err := b.client.RemoveObject(ctx, b.bucket, path.Join(b.prefix, name), options)
		refusals := []int{http.StatusBadRequest, http.StatusForbidden, http.StatusMethodNotAllowed}
		if err == nil || isAbsence(err) {
			return fmt.Errorf("%w: its credentials may delete versions", ErrDestructible)
		} else if !slices.Contains(refusals, minio.ToErrorResponse(err).StatusCode) {
			return err
		}
	}
	if err := b.put(ctx, name, nil); err != nil {
		return err
	}
	kept, err := get(ctx, b, first, int64(len(content)))
	if IsLoss(err) || err == nil && string(kept) != content {
		return fmt.Errorf("%w: the bucket has lost a version that was overwritten", ErrDestructible)
	}
	// No object has this prefix, so it costs the same however often the probe has run.
	errList := b.list(ctx, name+"-", true, func(object) error { return nil })
	if err := cmp.Or(err, errList); err != nil {
		return fmt.Errorf("the node cannot list and get the bucket's versions: %w", err)
	}
	return nil
}
