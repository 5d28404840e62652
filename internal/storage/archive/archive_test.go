package archive

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/ports"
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
	need.Program(t, "minio")
	address, user, password := ports.Reserve(t), "ferry", rand.Text()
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

var spanKey = [keyBytes]byte{1}

// write archives blocks from height 65: small ones that share parts, and one larger than a part.
func write(t *testing.T, a *Archive) (blocks []*ledgerv1.Block) {
	t.Helper()
	span := a.Span(1, spanKey)
	writer := span.Writer()
	for i, size := range []int{0, 10, 2 * partBytes, partBytes / 3, partBytes / 3, partBytes / 2, 10} {
		blocks = append(blocks, &ledgerv1.Block{
			Height: uint64(65 + i), Outcomes: bytes.Repeat([]byte("invoice;"), size/8),
		})
		must(t, writer.Add(t.Context(), blocks[i]))
	}
	must(t, errors.Join(writer.Flush(t.Context()), span.PutManifest(t.Context(), []byte("the page"))))
	return blocks
}

// readAll returns the first failure to read what write wrote. With versions, any one of them will do.
func readAll(t *testing.T, a *Archive, blocks []*ledgerv1.Block, versions bool) error {
	listed, err := a.Span(1, spanKey).List(t.Context(), versions)
	for i := 0; err == nil && i < len(blocks); i++ {
		var got *ledgerv1.Block
		for got, err = range listed.Blocks(t.Context(), blocks[i].Height) {
			if err == nil {
				break
			}
		}
		if err == nil && !proto.Equal(got, blocks[i]) {
			t.Errorf("block %d came back changed", blocks[i].Height)
		}
	}
	if err != nil {
		return err
	}
	err = ErrMissing
	for page, failure := range listed.Pages(t.Context()) {
		if err = failure; string(page) == "the page" {
			break
		}
	}
	return err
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
			if err := readAll(t, a, nil, false); !errors.Is(err, ErrMissing) {
				t.Fatalf("an empty archive gave %v", err)
			}
			blocks := write(t, a)
			must(t, readAll(t, a, blocks, false))
			if err := a.KeepsVersions(ctx); !errors.Is(err, ErrDestructible) {
				t.Errorf("with no versions, the probe gave %v", err)
			}
			stop()
			if err := readAll(t, a, blocks, false); err == nil || IsLoss(err) {
				t.Errorf("an archive that is down gave %v", err)
			}
			if a.Span(2, spanKey).PutManifest(ctx, nil) == nil {
				t.Error("an archive that is down took a manifest")
			}
		})
	}
}

// openAllowed trades the owner's credentials for ones that may get, put and list, and do some more.
func openAllowed(t *testing.T, config Config, actions string) *Archive {
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	role, err := credentials.NewSTSAssumeRole("http://"+config.Bucket.Host, credentials.STSAssumeRoleOptions{
		AccessKey: id, SecretKey: secret,
		Policy: `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Resource": ["arn:aws:s3:::*"],
				"Action": ["s3:GetBucketLocation", "s3:ListBucket", "s3:GetObject", "s3:PutObject",
				` + actions + `]}]}`,
	})
	must(t, err)
	granted, err := role.GetWithContext(nil)
	must(t, err)
	t.Setenv("AWS_ACCESS_KEY_ID", granted.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", granted.SecretAccessKey)
	t.Setenv("AWS_SESSION_TOKEN", granted.SessionToken)
	return open(t, config)
}

func TestABucketPassesTheProbeOnlyIfTheNodeCannotDeleteItsVersions(t *testing.T) {
	config, _ := startS3(t)
	owner := open(t, config)
	must(t, owner.bucket.(*s3).client.EnableVersioning(t.Context(), "ferry"))
	if err := owner.KeepsVersions(t.Context()); !errors.Is(err, ErrDestructible) {
		t.Errorf("with the owner's credentials, the probe gave %v", err)
	}
	node := openAllowed(t, config, `"s3:ListBucketVersions", "s3:GetObjectVersion"`)
	must(t, node.KeepsVersions(t.Context()))

	blocks := write(t, node)
	written, err := node.list(t.Context(), node.place(65), false)
	must(t, err)
	for _, o := range written {
		must(t, node.bucket.put(t.Context(), o.name, []byte("ruined")))
	}
	if err := readAll(t, node, blocks, false); !errors.Is(err, ErrDamaged) {
		t.Errorf("what was overwritten gave %v", err)
	}
	must(t, readAll(t, node, blocks, true))
}

func TestAPlantedObjectIsNotReadWhole(t *testing.T) {
	for _, pattern := range []string{"*065-*066.blocks", "*.manifest"} {
		a := open(t, Config{Dir: t.TempDir()})
		blocks := write(t, a)
		paths, _ := filepath.Glob(filepath.Join(a.Location, "port/*", pattern))
		must(t, errors.Join(os.Truncate(paths[0], 0), os.Truncate(paths[0], 1<<36)))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := readAll(t, a, blocks, false)
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrDamaged) || taken > 100<<20 {
			t.Errorf("with a planted %s, a read took %d bytes, and gave %v", pattern, taken, err)
		}
	}
}

func TestAListingIsWholeOrFails(t *testing.T) {
	const count = 1<<16 + 1
	a := behind(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult>")
		for i := range count {
			fmt.Fprintf(w, "<Contents><Key>port.recovery/h%d</Key></Contents>", i)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	})
	if found, err := a.Recovery().List(t.Context(), "h", false); len(found) != count {
		t.Errorf("it has %d objects: %v", len(found), err)
	}
	defer func(usual int) { mostListedBytes = usual }(mostListedBytes)
	mostListedBytes = 1 << 20
	if _, err := a.Recovery().List(t.Context(), "h", false); !errors.Is(err, errCrowded) {
		t.Errorf("one that is cut gave %v", err)
	}
}

func TestACopyOfAnySizeIsReadBack(t *testing.T) {
	node := identity.NewKey()
	config := Config{Dir: t.TempDir(), Key: node, Nodes: []identity.PublicKey{identity.Public(node)}}
	folder := open(t, config).Recovery()
	must(t, folder.Put(t.Context(), "copy", make([]byte, mostHeavyBytes)))
	if content, err := folder.GetAnySize(t.Context(), Object{Name: "copy"}); len(content) != mostHeavyBytes {
		t.Errorf("it has %d bytes: %v", len(content), err)
	}
}

func TestAHeavyBlockIsReadBack(t *testing.T) {
	a := open(t, Config{Dir: t.TempDir()})
	heavy := &ledgerv1.Block{Height: 100, Logs: make([]byte, mostObjectBytes)}
	writer := a.Span(1, spanKey).Writer()
	must(t, errors.Join(writer.Add(t.Context(), heavy), writer.Flush(t.Context())))
	must(t, readAll(t, a, append(write(t, a), heavy), false))
}

func TestAHeavyManifestIsReadBack(t *testing.T) {
	_, node, _ := ed25519.GenerateKey(nil)
	a := open(t, Config{Dir: t.TempDir(), Key: node, Nodes: []identity.PublicKey{identity.Public(node)}})
	span, page := a.Span(1, spanKey), make([]byte, mostObjectBytes)
	must(t, span.PutManifest(t.Context(), page))
	if has, err := span.HasManifest(t.Context(), page); !has {
		t.Errorf("the manifest is not found: %v", err)
	}
	for _, err := range a.Copies(t.Context(), 1, false) {
		must(t, err)
	}
}

func TestReadersOfOnePartShareItsFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slot partSlot
		var fetches atomic.Int32
		var reading sync.WaitGroup
		p := part{first: 1, last: 8}
		for range p.last {
			reading.Go(func() {
				_, _ = slot.get(t.Context(), p, func() (*opened, error) {
					fetches.Add(1)
					time.Sleep(time.Second)
					return &opened{part: p}, nil
				})
			})
		}
		if reading.Wait(); fetches.Load() != 1 {
			t.Errorf("it was fetched %d times", fetches.Load())
		}
	})
}

func TestObjectsAreUnreadableAndEveryChangeShows(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	blocks := write(t, open(t, config))
	write(t, open(t, config)) // A second writer adds no object.
	readAll := func() error { return readAll(t, open(t, config), blocks, false) }
	paths, _ := filepath.Glob(filepath.Join(config.Dir, "port", "*", "*"))
	if len(paths) != 5 {
		t.Fatalf("want four parts and a manifest, got %q", paths)
	}
	for i, path := range paths {
		object, err := os.ReadFile(path)
		must(t, err)
		other, err := os.ReadFile(paths[(i+1)%len(paths)])
		must(t, err)
		if bytes.Contains(object, []byte("invoice")) || bytes.Contains(object, []byte("the page")) {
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
		named := strings.HasSuffix(path, ".manifest") || strings.Contains(fmt.Sprint(err), filepath.Base(path)[:40])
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
