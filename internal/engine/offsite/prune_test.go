package offsite

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/internal/storage/archive"
)

// The bucket answers no deletion until two blocks' worth have come, so one at a time would never end.
func TestPruningDoesNotWaitForEachDeletionInTurn(t *testing.T) {
	const blocks, validators = 10, 4
	h, enough := newHistory(t), make(chan struct{})
	var deletions atomic.Int32
	bucket := h.behind(func(r *http.Request) {
		if r.Method == http.MethodDelete {
			if deletions.Add(1) == 2*validators {
				close(enough)
			}
			select {
			case <-enough:
			case <-r.Context().Done():
			}
		}
	})
	for height := range blocks {
		h.add(fmt.Sprint(height), validators)
	}
	k := NewKeeper(Config{Site: *h.Site, Archived: func() uint64 { return blocks }})
	var err error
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
