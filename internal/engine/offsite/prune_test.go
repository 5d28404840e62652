package offsite

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/testkit/ports"
)

// The bucket answers no deletion until two blocks' worth have come, so one at a time would never end.
func TestPruningDoesNotWaitForEachDeletionInTurn(t *testing.T) {
	const blocks, validators = 10, 4
	h, node := newHistory(t), identity.NewKey()
	buckettest.UseCredentials()
	address := ports.Reserve(t)
	bucket, err := buckettest.Start(h.dir, address)
	h.must(err)
	defer bucket.Close()
	var deletions atomic.Int32
	enough, proxy := make(chan struct{}), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			if deletions.Add(1) == 2*validators {
				close(enough)
			}
			select {
			case <-enough:
			case <-r.Context().Done():
			}
		}
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	place, err := url.Parse(buckettest.URLAt(front.Listener.Addr().String()))
	h.must(err)
	a, err := archive.Open(archive.Config{
		Bucket: place, Network: "test", Ledger: "port", Key: node, Nodes: []identity.PublicKey{identity.Public(node)},
	})
	h.must(err)
	h.Recovery = a.Recovery()
	for height := range blocks {
		h.add(fmt.Sprint(height), validators)
	}
	k := NewKeeper(Config{Site: *h.Site, Archived: func() uint64 { return blocks }})
	k.owners, err = k.readOwners(t.Context(), h.root)
	h.must(err)
	if err := k.prune(t.Context(), blocks); !archive.IsDenial(err) {
		t.Fatalf("a bucket that allows no deletion gave %v", err)
	}
	bucket.MayPrune.Store(true)
	h.must(k.prune(t.Context(), blocks))
	if left, _ := filepath.Glob(filepath.Join(h.dir, "port.recovery", k.blocksPrefix(0)+"*")); len(left) != validators {
		t.Errorf("the last block's copies should be left, and these are: %q", left)
	}
}
