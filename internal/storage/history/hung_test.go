package history

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"

	"tidewater.example/ferry/internal/storage/archive"
)

// Each request to an archive that hangs would take 30 s.
func TestAReturningNodeTriesAnArchiveThatIsDownForOneSpanOnly(t *testing.T) {
	g := newGroup(t)
	g.startThree()
	var asked sync.Map
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".manifest") {
			asked.Store(r.URL.Path, true)
		}
		w.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(down.Close)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		t.Setenv(name, "test")
	}
	bucket, err := url.Parse(down.URL + "/bucket")
	must(t, err)
	unreachable, err := archive.Open(archive.Config{Bucket: bucket, Network: "harbour", Ledger: "port"})
	must(t, err)

	d := &disk{blocks: g.blocks}
	start(t, Config{Archive: unreachable, Key: g.keys[3], Siblings: g.places[:3], Versioned: true}, d)
	until(t, "it needs no block that is archived", func() bool { return d.covered.Load() == forgettable })
	if manifests := maps.Collect(asked.Range); len(manifests) != 1 {
		t.Errorf("it asked for %v", manifests)
	}
}
