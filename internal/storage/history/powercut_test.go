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

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

// powerCut is what a node and its archive hold after losing power.
type powerCut struct {
	index     *vfs.MemFS
	objects   []string
	forgotten uint64
}

// watchedDisk calls back between the archiver's steps.
type watchedDisk struct {
	*disk
	read, forgot func()
}

func (d watchedDisk) Block(height uint64) (*ledgerv1.Block, error) {
	d.read()
	return d.disk.Block(height)
}

func (d watchedDisk) Forget(height uint64) error {
	defer d.forgot()
	return d.disk.Forget(height)
}

// cutsWhileArchiving cuts the power before each write of the index, whenever the archive has gained
// objects, and after each freeing of the disk.
func cutsWhileArchiving(t *testing.T, dir string, blocks []*ledgerv1.Block) (cuts []powerCut) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random, index, d := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), &disk{blocks: blocks}
	var mu sync.Mutex
	cut := func(always bool) {
		mu.Lock()
		defer mu.Unlock()
		// Manifests are listed first, so that each one's parts are listed too.
		forgotten, present := d.gone(), slices.Concat(objects(dir, "manifest"), objects(dir, "blocks"))
		if always || len(present) > len(cuts[len(cuts)-1].objects) {
			cuts = append(cuts, powerCut{disktest.PowerCut(index, random), present, forgotten})
		}
	}
	watched := disktest.Before(index, func(string) error { cut(true); return nil })
	config := Config{IndexDir: "index", PinDir: "pins", Archive: openArchive(t, dir), fs: watched}
	n := startOn(t, config, watchedDisk{d, func() { cut(false) }, func() { cut(true) }}, blocks[len(blocks)-1])
	awaitForgotten(t, n, d)
	n.stop()
	return cuts
}

func TestPowerCutAtEachStepOfArchiving(t *testing.T) {
	blocks, topics := drawChain(chainBlocks)
	// The second span takes two parts, so that a cut falls between them.
	blocks[SpanBlocks+5].Logs, blocks[SpanBlocks+9].Logs = make([]byte, 600<<10), make([]byte, 600<<10)
	dir := t.TempDir()
	// Under the race detector, each fresh page interrupts every core that the process is running on. So more nodes
	// at once finish no sooner, and each one's wait would time the work of them all.
	running := make(chan struct{}, 4)
	for i, cut := range cutsWhileArchiving(t, dir, blocks) {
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
			d := &disk{blocks: blocks, forgotten: cut.forgotten}
			// It is told of no block at first, so that it cannot archive anything before it is examined.
			config := Config{IndexDir: "index", PinDir: "pins", Archive: openArchive(t, left), fs: cut.index}
			n := startOn(t, config, d, nil)
			if checked := n.archived.Load() * SpanBlocks; checked < cut.forgotten {
				t.Fatalf("it let go of %d blocks, and has the digests of %d", cut.forgotten, checked)
			}
			checkReads(t, n, blocks)
			n.Published(blocks[chainBlocks])
			awaitForgotten(t, n, d)
			n.awaitIndex(t)
			checkReads(t, n, blocks)
			checkFind(t, n, blocks, topics)
		})
	}
}
