// Package miniotest runs a real S3-compatible store for a test.
package miniotest

import (
	"context"
	"errors"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/ports"
)

// Bucket is the one that a new store has.
const Bucket = "ferry"

// Start runs MinIO on a directory until the test ends, and returns the bucket's URL and a client.
func Start(t testing.TB, dir, user, password string) (string, *minio.Client) {
	need.Program(t, "minio")
	address := ports.Reserve(t)
	server := exec.Command("minio", "server", "--quiet", "--address", address, dir)
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off",
	}
	s3, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(user, password, "")})
	if err := errors.Join(err, server.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; s3.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) != nil; time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("MinIO has not started")
		}
	}
	return "http://" + address + "/" + Bucket, s3
}
