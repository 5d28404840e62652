package offsite

import (
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
)

// behind moves the history to a bucket, and shows each request to a function before the bucket has it.
func (h *history) behind(see func(*http.Request)) *buckettest.Bucket {
	buckettest.UseCredentials()
	node := identity.NewKey()
	bucket, err := buckettest.StartBehind(h.dir, "127.0.0.1:0", func(bucket http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			see(r)
			bucket.ServeHTTP(w, r)
		})
	})
	h.must(err)
	h.Cleanup(bucket.Close)
	place, err := url.Parse(bucket.URL)
	h.must(err)
	a, err := archive.Open(archive.Config{
		Bucket: place, Network: "test", Ledger: "port", Key: node, Nodes: []identity.PublicKey{identity.Public(node)},
	})
	h.must(err)
	h.Recovery = a.Recovery()
	return bucket
}

func TestSurveysReadAManifestOnceUntilTheyLookForDamage(t *testing.T) {
	const checkpoints, signers = 3, 2
	h := newHistory(t)
	var reads atomic.Int32
	h.behind(func(r *http.Request) {
		if r.Method == http.MethodGet && strings.HasPrefix(path.Base(r.URL.Path), "c0") {
			reads.Add(1)
		}
	})
	k := h.keeping().keepers[0]
	survey := func() standing {
		seen, err := k.look(t.Context(), h.root, h.last.Height)
		h.must(err)
		return seen
	}
	for range checkpoints {
		h.addMany(2)
		h.checkpoint(signers)
		for range 3 {
			for o, m := range k.surveyed.known {
				m.read = m.read.Add(time.Hour) // The test may be slow.
				k.surveyed.known[o] = m
			}
			if seen := survey(); !seen.whole || seen.height != h.last.Height || seen.earlier != h.last.Height-2 {
				t.Fatalf("after block %d, the survey has found %+v", h.last.Height, seen)
			}
		}
	}
	if reads.Load() != checkpoints*signers {
		t.Errorf("%d manifests were read %d times", checkpoints*signers, reads.Load())
	}
	named := func(height string) string {
		found, _ := filepath.Glob(filepath.Join(h.dir, "*/*/c00000000000"+height+".*"))
		return found[0]
	}
	h.must(os.Remove(named("6")))
	if seen := survey(); seen.height != 4 {
		t.Errorf("without a manifest of the last checkpoint, the survey has found %+v", seen)
	}
	h.must(os.WriteFile(named("4"), []byte("damaged"), 0o600))
	for o, m := range k.surveyed.known {
		m.read = time.Now().Add(-surveyEvery)
		k.surveyed.known[o] = m
	}
	if seen := survey(); seen.height != 2 {
		t.Errorf("with a damaged manifest, the next regular survey has found %+v", seen)
	}
}
