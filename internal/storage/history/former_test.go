package history

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/harness/audit/buckettest"
)

// guarded returns the URL of a bucket behind a guard, which sees each request and may deny it.
func guarded(t *testing.T, bucket *buckettest.Bucket, allows func(*http.Request) bool) string {
	target, err := url.Parse(strings.TrimSuffix(bucket.URL, "/bucket"))
	must(t, err)
	guard := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if allows(r) {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(guard.Close)
	return guard.URL + "/bucket"
}

func TestAMoveTakesWhatOnlyTheFormerBucketsVersionsHave(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	var denied atomic.Bool
	g.place = guarded(t, bucket, func(r *http.Request) bool { return !denied.Load() || !r.URL.Query().Has("versions") })
	n := g.startAndForget(1)[0]
	n.stop()
	for _, overwritten := range objects(g.bucketDir, 0, "*") {
		must(t, errors.Join(os.Remove(overwritten), os.WriteFile(overwritten, nil, 0o600)))
	}
	g.place, g.versioned = t.TempDir(), false
	denied.Store(true)
	n = g.start(0, n.disk)
	if _, err := n.Block(t.Context(), 1); !errors.Is(err, ErrLost) {
		t.Errorf("a bucket that has no versions to show gave %v", err)
	}
	denied.Store(false)
	n.checkReads(t)
	until(t, "the move is over", func() bool { return !n.isMoving() })
}
