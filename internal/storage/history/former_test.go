package history

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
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

// overwrite empties objects, and leaves their versions.
func overwrite(t *testing.T, paths []string) {
	for _, path := range paths {
		must(t, errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)))
	}
}

func TestAMoveTakesWhatOnlyTheFormerBucketsVersionsHave(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	var denied atomic.Bool
	g.place = guarded(t, bucket, func(r *http.Request) bool { return !denied.Load() || !r.URL.Query().Has("versions") })
	n := g.startAndForget(1)[0]
	n.stop()
	overwrite(t, objects(g.bucketDir, 0, "*"))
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

func TestANewDiskLearnsTheFormerPlaceFromItsSiblings(t *testing.T) {
	t.Parallel()
	for name, moving := range map[string]bool{"they are still there": false, "they are moving": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, _ := newVersionedGroup(t)
			siblings := g.startAndForget(2)
			if g.place = filepath.Join(t.TempDir(), "not mounted"); moving {
				g.startAll(siblings[0].disk.withoutRoom(), siblings[1].disk.withoutRoom())
			}
			g.place = t.TempDir()
			n := g.start(2, g.disk().without(forgettable))
			n.awaitCovered(t)
			n.awaitTended(t)
			n.checkReads(t)
		})
	}
}

func (d *disk) withoutRoom() *disk {
	d.full.Store(true)
	return d
}

func TestAReaderWithNoSiblingsReadsTheVersions(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	n := g.startAndForget(1)[0]
	n.stop()
	overwrite(t, objects(g.bucketDir, 0, "*"))
	config := g.config(0)
	config.Siblings, config.NotesDir = nil, ""
	h, err := OpenIdle(config, n.disk, n.logger)
	must(t, err)
	defer h.Close()
	(&node{History: h, disk: n.disk}).checkReads(t)
}

func TestOldObjectsAreReadFromTheVersions(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	g.place = g.bucketDir
	g.archiveOld(g.blocks, 1)
	paths, _ := filepath.Glob(g.bucketDir + "/port/*/*")
	for _, path := range paths {
		kept := filepath.Join(g.bucketDir, ".versions", strings.TrimPrefix(path, g.bucketDir))
		must(t, errors.Join(os.MkdirAll(kept, 0o700), os.Rename(path, filepath.Join(kept, "deleted")),
			os.WriteFile(path, nil, 0o600)))
	}
	g.place = bucket.URL
	// The first node has pinned the manifests, and the second must find them.
	for rank := range 2 {
		d := g.fullDisk()
		h, err := OpenIdle(g.config(rank), d, slog.New(slog.DiscardHandler))
		must(t, err)
		(&node{History: h, disk: d}).checkReads(t)
		h.Close()
	}
}

func TestAnArchiveThatIsSetAgainCountsOnlyOnceItHasBeenFilled(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 2, filepath.Join(t.TempDir(), "not mounted"))
	g.list(1)
	place := g.place
	startUntold(t, g.config(0), g.disk()).stop()
	g.place = ""
	without := g.start(0, g.disk())
	without.awaitTended(t)
	without.stop()
	g.place = place
	if height := startUntold(t, g.config(0), g.disk()).ArchivedHeight(); height != 0 {
		t.Errorf("blocks up to %d count as archived", height)
	}
}

func TestASpanThatHasVanishedLeadsToItsNeighbours(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 2, t.TempDir())
	g.list(1)
	n := g.start(0, g.disk())
	n.awaitTended(t)
	n.stop()
	must(t, os.RemoveAll(filepath.Join(g.place, "port")))
	h, err := OpenIdle(g.config(0), n.disk, n.logger)
	must(t, err)
	defer h.Close()
	h.Published(g.blocks[chainBlocks])
	if must(t, h.tend(t.Context(), 2)); h.due.get(1) == nil || h.due.get(3) == nil {
		t.Error("they are left to the patrol")
	}
}

func TestALoneNodeKeepsEveryBlockWithoutTheOperatorsWord(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	g.list(1)
	n := g.startAndForget(1)[0]
	g.versioned = false
	n = g.start(0, n.disk)
	until(t, "it has taken them back", n.disk.isWhole)
	overwrite(t, objects(g.place, 0, "*"))
	n.checkReads(t)
}
