package history

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

// powerCut is what a node and its archive hold after losing power.
type powerCut struct {
	index     *vfs.MemFS
	objects   []string
	forgotten uint64
}

// cutsWhileArchiving cuts the power before each write of the index, whenever the archive has gained
// objects, and after each freeing of the disk.
func cutsWhileArchiving(t *testing.T, dir string, d *disk) (cuts []powerCut) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random, index := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
	var mu sync.Mutex
	cut := func(always bool) {
		mu.Lock()
		defer mu.Unlock()
		// Manifests are listed first, so that each one's parts are listed too.
		forgotten := d.First() - 1
		manifests, _ := filepath.Glob(dir + "/*/*/*.manifest")
		parts, _ := filepath.Glob(dir + "/*/*/*.blocks")
		present := slices.Concat(manifests, parts)
		if always || len(present) > len(cuts[len(cuts)-1].objects) {
			cuts = append(cuts, powerCut{disktest.PowerCut(index, random), present, forgotten})
		}
	}
	watched := disktest.Before(index, func(string) error { cut(true); return nil })
	config := Config{IndexDir: "index", NotesDir: "pins", Versioned: true, Archive: openArchive(t, dir), fs: watched}
	d.read, d.forgot = func() { cut(false) }, func() { cut(true) }
	n := start(t, config, d)
	n.awaitForgotten(t)
	n.stop()
	return cuts
}

func TestPowerCutAtEachStepOfArchiving(t *testing.T) {
	blocks, topics := drawChain(chainBlocks)
	// The second span takes two parts, so that a cut falls between them.
	blocks[catalog.SpanBlocks+5].Logs, blocks[catalog.SpanBlocks+9].Logs = make([]byte, 600<<10), make([]byte, 600<<10)
	dir, listed := t.TempDir(), new(state)
	listed.list(blocks[1:])
	// Under the race detector, each fresh page interrupts every core that the process is running on. So more nodes
	// at once finish no sooner, and each one's wait would time the work of them all.
	running := make(chan struct{}, 4)
	for i, cut := range cutsWhileArchiving(t, dir, &disk{blocks: blocks, state: listed}) {
		t.Run(fmt.Sprint("cut ", i), func(t *testing.T) {
			t.Parallel()
			running <- struct{}{}
			t.Cleanup(func() { <-running })
			left := t.TempDir()
			for _, object := range cut.objects {
				path := left + object[len(dir):]
				must(t, os.MkdirAll(filepath.Dir(path), 0o700))
				must(t, os.Link(object, path))
			}
			d := &disk{blocks: blocks, state: listed}
			must(t, d.Forget(cut.forgotten))
			// It is told of no block at first, so that it cannot archive anything before it is examined.
			config := Config{IndexDir: "index", NotesDir: "pins", Archive: openArchive(t, left), fs: cut.index}
			config.Versioned = true
			n := startUntold(t, config, d)
			if checked := n.Covered(); checked < cut.forgotten {
				t.Fatalf("it let go of %d blocks, and has noted %d", cut.forgotten, checked)
			}
			n.checkReads(t)
			n.Published(blocks[chainBlocks])
			n.awaitForgotten(t)
			n.awaitIndex(t)
			n.checkReads(t)
			checkFind(t, n, blocks, topics)
		})
	}
}
