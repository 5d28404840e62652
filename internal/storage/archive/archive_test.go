package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const secret = "a secret of more than 26 characters"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, config Config) *Archive {
	t.Helper()
	config.Network, config.Ledger = "harbour", "port"
	a, err := Open(config)
	must(t, err)
	return a
}

// startS3 runs a MinIO server with one bucket, until the test ends or stop is called.
func startS3(t *testing.T) (config Config, stop func()) {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("this needs the MinIO server on PATH, as in .ci/run")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	address, user, password := listener.Addr().String(), "ferry", rand.Text()
	must(t, listener.Close())
	t.Setenv("AWS_ACCESS_KEY_ID", user)
	t.Setenv("AWS_SECRET_ACCESS_KEY", password)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_REGION", "")
	server := exec.Command("minio", "server", "--quiet", "--address", address, t.TempDir())
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off",
	}
	must(t, server.Start())
	stop = func() { _, _ = server.Process.Kill(), server.Wait() }
	t.Cleanup(stop)

	config = Config{Bucket: &url.URL{Scheme: "http", Host: address, Path: "/ferry/some/prefix"}, Secret: secret}
	bucket, err := openS3(config.Bucket)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for bucket.client.MakeBucket(ctx, bucket.bucket, minio.MakeBucketOptions{}) != nil {
		must(t, ctx.Err())
		time.Sleep(20 * time.Millisecond)
	}
	return config, stop
}

// write archives blocks from height 65: small ones that share parts, and one larger than a part.
func write(t *testing.T, a *Archive) (blocks []*ledgerv1.Block) {
	t.Helper()
	writer := a.Begin(65)
	for i, size := range []int{0, 10, 2 * partBytes, partBytes / 3, partBytes / 3, partBytes / 2, 10} {
		blocks = append(blocks, &ledgerv1.Block{
			Height: uint64(65 + i), Outcomes: bytes.Repeat([]byte("invoice;"), size/8),
			Attestation: []byte(rand.Text()),
		})
		must(t, writer.Add(t.Context(), blocks[i]))
	}
	must(t, writer.Finish(t.Context(), []byte("note")))
	return blocks
}

// firstManifest returns the first that the archive offers for what write wrote.
func firstManifest(t *testing.T, a *Archive) (Manifest, error) {
	for manifest, err := range a.Manifests(t.Context(), 65, 71) {
		return manifest, err
	}
	return Manifest{}, ErrMissing
}

func TestBothKindsOfBucket(t *testing.T) {
	for name, start := range map[string]func(*testing.T) (Config, func()){
		"s3": startS3,
		"directory": func(t *testing.T) (Config, func()) {
			dir := t.TempDir()
			return Config{Dir: dir, Secret: secret}, func() { must(t, os.RemoveAll(dir)) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			config, stop := start(t)
			a, ctx := open(t, config), t.Context()
			if _, err := firstManifest(t, a); !errors.Is(err, ErrMissing) {
				t.Fatalf("an empty archive gave %v", err)
			}
			blocks := write(t, a)
			manifest, err := firstManifest(t, a)
			must(t, err)
			// A second writer leaves the first manifest true.
			write(t, a)
			for _, want := range blocks {
				if got, err := a.Block(ctx, manifest, want.Height); err != nil || !proto.Equal(got, want) ||
					string(manifest.Note) != "note" {
					t.Errorf("block %d came back changed: %v", want.Height, err)
				}
			}

			config.Secret = "another " + secret
			if _, err := firstManifest(t, open(t, config)); !errors.Is(err, ErrDamaged) {
				t.Errorf("another key gave %v", err)
			}
			stop()
			if _, err := firstManifest(t, a); err == nil || errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) {
				t.Errorf("an archive that is down gave %v", err)
			}
			if a.Begin(129).Finish(ctx, nil) == nil {
				t.Error("an archive that is down took a manifest")
			}
		})
	}
}

func TestObjectsAreUnreadableAndEveryChangeShows(t *testing.T) {
	config := Config{Dir: t.TempDir(), Secret: secret}
	blocks := write(t, open(t, config))
	readAll := func() error {
		a := open(t, config)
		manifest, err := firstManifest(t, a)
		for i := 0; err == nil && i < len(blocks); i++ {
			_, err = a.Block(t.Context(), manifest, blocks[i].Height)
		}
		return err
	}
	paths, _ := filepath.Glob(filepath.Join(config.Dir, "port", "*", "*"))
	if len(paths) != 5 {
		t.Fatalf("want four parts and a manifest, got %q", paths)
	}
	for i, path := range paths {
		object, err := os.ReadFile(path)
		must(t, err)
		other, err := os.ReadFile(paths[(i+1)%len(paths)])
		must(t, err)
		if bytes.Contains(object, []byte("invoice")) || bytes.Contains(object, []byte("note")) {
			t.Errorf("%s is in the clear", path)
		}
		flipped := bytes.Clone(object)
		flipped[len(flipped)/2] ^= 1
		for _, wrong := range [][]byte{flipped, object[:len(object)-1], nil, other} {
			must(t, os.WriteFile(path, wrong, 0o600))
			if err := readAll(); !errors.Is(err, ErrDamaged) {
				t.Errorf("a change to %s gave %v", path, err)
			}
		}
		must(t, os.Remove(path))
		err = readAll()
		named := strings.HasSuffix(path, ".manifest") || strings.Contains(fmt.Sprint(err), filepath.Base(path))
		if !errors.Is(err, ErrMissing) || !named {
			t.Errorf("the loss of %s gave %v", path, err)
		}
		must(t, os.WriteFile(path, object, 0o600))
	}
	must(t, readAll())
}

func TestABucketNeedsCredentialsInTheEnvironment(t *testing.T) {
	clearEnvironment(t)
	_, err := Open(Config{Bucket: &url.URL{Scheme: "http", Host: "127.0.0.1:1", Path: "/ferry"}, Secret: secret})
	if err == nil || !strings.Contains(err.Error(), "AWS_ACCESS_KEY_ID") {
		t.Errorf("got %v", err)
	}
}
