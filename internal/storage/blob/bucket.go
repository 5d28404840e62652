package blob

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"tidewater.example/ferry/internal/storage/archive"
)

// The environment names the bucket's credentials. The archive's are never tried.
const (
	AccessKeyVariable = "FERRY_DOCUMENTS_ACCESS_KEY_ID"
	SecretKeyVariable = "FERRY_DOCUMENTS_SECRET_ACCESS_KEY"
	regionVariable    = "FERRY_DOCUMENTS_REGION"
)

// bucket is a prefix in an S3-compatible one.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func openBucket(address *url.URL) (*bucket, error) {
	id, secret, secure := os.Getenv(AccessKeyVariable), os.Getenv(SecretKeyVariable), address.Scheme == "https"
	if id == "" || secret == "" {
		return nil, fmt.Errorf("a bucket of documents needs %s and %s in the gateway's environment", AccessKeyVariable,
			SecretKeyVariable)
	}
	transport, err := archive.NewTransport(secure)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(address.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, ""), Secure: secure, Region: os.Getenv(regionVariable),
		Transport: transport, MaxRetries: 2, // Its callers resume by themselves.
	})
	name, prefix, _ := strings.Cut(strings.Trim(address.Path, "/"), "/")
	return &bucket{client, name, prefix + "/"}, err
}

// fullCodes are what stores answer when they have no room.
var fullCodes = []string{"XMinioStorageFull", "XMinioAdminBucketQuotaExceeded", "QuotaExceeded"}

func (b *bucket) Put(ctx context.Context, name string, content []byte) error {
	// The MD5 has the store check the content, so a second hash of it for the signature would add nothing.
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(content), int64(len(content)),
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true})
	if slices.Contains(fullCodes, minio.ToErrorResponse(err).Code) {
		return fmt.Errorf("%w: %w", syscall.ENOSPC, err)
	}
	return err
}

func (b *bucket) Get(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	content, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name,
		minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	defer content.Close()
	if info.Size < 0 {
		return nil, errors.New("the bucket does not tell the size of " + name)
	}
	buffer = buffer[:min(int64(len(buffer)), info.Size)]
	_, err = io.ReadFull(content, buffer)
	return buffer, err
}

func (b *bucket) list(ctx context.Context, folder string, versions bool) (all []minio.ObjectInfo, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + folder, Recursive: true, WithVersions: versions}
	for info := range b.client.ListObjectsIter(ctx, b.name, options) {
		if info.Err != nil {
			return nil, info.Err
		}
		all = append(all, info)
	}
	return all, context.Cause(ctx) // The library ends a listing that is cut short without an error.
}

func (b *bucket) List(ctx context.Context, folder string) (objects []Object, _ error) {
	all, err := b.list(ctx, folder, false)
	for _, info := range all {
		objects = append(objects, Object{strings.TrimPrefix(info.Key, b.prefix), info.Size, info.LastModified})
	}
	return objects, err
}

// Destroy deletes each version by its ID, which leaves no marker, and then sees that none is left.
func (b *bucket) Destroy(ctx context.Context, folder string) error {
	versions, err := b.list(ctx, folder, true)
	if err != nil || len(versions) == 0 {
		return err
	}
	const atOnce = 16
	var deleting errgroup.Group
	deleting.SetLimit(atOnce)
	for _, version := range versions {
		deleting.Go(func() error {
			return b.client.RemoveObject(ctx, b.name, version.Key,
				minio.RemoveObjectOptions{VersionID: version.VersionID})
		})
	}
	if err := deleting.Wait(); err != nil {
		return fmt.Errorf("the bucket keeps a version of %s, and must have no lock: %w", folder, err)
	}
	if versions, err = b.list(ctx, folder, true); len(versions) > 0 {
		err = cmp.Or(err, fmt.Errorf("the bucket still has %d versions under %s", len(versions), folder))
	}
	return err
}

func (b *bucket) Mark(ctx context.Context) (string, error) {
	mark, err := b.Get(ctx, MarkName, make([]byte, markBytes))
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrUnmarked
	}
	return string(mark), err
}

func (b *bucket) SetMark(ctx context.Context, mark string) error {
	return b.Put(ctx, MarkName, []byte(mark))
}

// trialsFolder counts for no object.
const trialsFolder = "~trials/"

func (b *bucket) IsEmpty(ctx context.Context) (bool, error) {
	for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if info.Err != nil || info.Key != b.prefix+trialsFolder && info.Key != b.prefix {
			return false, info.Err
		}
	}
	return true, context.Cause(ctx)
}

func (b *bucket) Try(ctx context.Context) (time.Time, error) {
	folder := trialsFolder + rand.Text() + "/"
	if err := b.Put(ctx, folder+"trial", nil); err != nil {
		return time.Time{}, err
	}
	listed, err := b.List(ctx, folder)
	if err = cmp.Or(err, b.Destroy(ctx, folder)); err != nil {
		return time.Time{}, err
	} else if len(listed) == 0 {
		return time.Time{}, errors.New("the bucket does not list an object that it has just taken")
	}
	return listed[0].Written, nil
}
