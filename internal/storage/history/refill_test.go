package history

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// roomy is a disk that takes blocks back.
type roomy struct {
	*disk
	back sync.Map
}

func (d *roomy) Block(height uint64) (*ledgerv1.Block, error) {
	if block, found := d.back.Load(height); found {
		return block.(*ledgerv1.Block), nil
	}
	return d.disk.Block(height)
}

func (d *roomy) First() uint64 { return d.gone() + 1 }

func (d *roomy) Lacking(from uint64) uint64 {
	for ; from <= chainBlocks; from++ {
		if _, err := d.Block(from); err != nil {
			break
		}
	}
	return from
}

func (d *roomy) Refill(blocks []*ledgerv1.Block) error {
	for _, block := range blocks {
		if block.GetHeight() <= d.covered.Load() {
			d.back.Store(block.GetHeight(), block)
		}
	}
	return nil
}

// afterDropping returns a group that keeps all, and whose old blocks are only in the archive.
func afterDropping(t *testing.T) *group {
	g := newGroup(t)
	d := &disk{blocks: g.blocks}
	writer := start(t, Config{Archive: g.archiveOf(0)}, d)
	awaitForgotten(t, writer, d)
	writer.stop()
	g.unversioned = true
	return g
}

func TestBlocksThatAnEarlierReleaseDroppedSurviveAFaultyNode(t *testing.T) {
	g := afterDropping(t)
	nodes := map[*node]*roomy{}
	for rank := range 4 {
		d := &roomy{disk: &disk{blocks: g.blocks, forgotten: forgettable - uint64(rank)*10}}
		nodes[g.startOn(rank, d)] = d
	}
	for _, d := range nodes {
		until(t, "it has every block", func() bool { return d.Lacking(1) > chainBlocks })
	}
	for _, object := range objects(g.dir, "blocks") {
		must(t, os.WriteFile(object, []byte("junk"), 0o600))
	}
	for n := range nodes {
		checkReads(t, n, g.blocks)
	}
}

// cramped is a disk that has no room for old blocks.
type cramped struct{ roomy }

func (*cramped) Refill([]*ledgerv1.Block) error { return store.ErrNoRoom }

func TestDroppedBlocksThatNoDiskHasRoomForSurviveAFaultyNode(t *testing.T) {
	g := afterDropping(t)
	start := func(rank int) *node {
		return g.startOn(rank, &cramped{roomy{disk: &disk{blocks: g.blocks, forgotten: forgettable}}})
	}
	must(t, g.listeners[3].Close())
	for _, n := range []*node{start(0), start(1), start(2)} {
		n.awaitLog(t, "only in the archive")
	}
	for _, object := range objects(g.dir, "blocks") {
		must(t, os.WriteFile(object, []byte("junk"), 0o600))
	}
	// The others still have the blocks in memory.
	_, err := start(3).Block(t.Context(), 1)
	if err != nil && !errors.Is(err, ErrLost) {
		t.Fatal(err)
	}
	openbug.Shows(t, "A faulty node can overwrite old blocks that no disk has room to take back", err)
}

func TestALostObjectKeepsOnlyItsOwnBlocksFromComingBack(t *testing.T) {
	g := newGroup(t)
	g.startThree()
	lost := objects(g.dir, "blocks")[0]
	must(t, os.Rename(lost, lost+".version"))
	g.unversioned = true
	d := &roomy{disk: &disk{blocks: g.blocks, forgotten: forgettable}}
	n := g.startOn(3, d)
	n.awaitLog(t, "only in the archive")
	if lacking := d.Lacking(firstOf(1)); lacking <= chainBlocks {
		t.Errorf("it lacks block %d", lacking)
	}
	must(t, os.Rename(lost+".version", lost))
	until(t, "it has every block", func() bool { return d.Lacking(1) > chainBlocks })
}

// emptied is a disk that covers nothing until it has copied the state.
type emptied struct {
	roomy
	looked, level atomic.Bool
}

func (d *emptied) Lacking(from uint64) uint64 {
	d.looked.Store(true)
	return d.roomy.Lacking(from)
}

func (d *emptied) Cover(height uint64) (uint64, error) {
	if !d.level.Load() {
		return 0, nil
	}
	return d.roomy.Cover(height)
}

// withOldPins returns the settings of a node that keeps all, and whose pins say that it covers what it once let go of.
func (g *group) withOldPins() Config {
	t := g.t
	config := Config{PinDir: t.TempDir(), Archive: g.archiveOf(0), Key: g.keys[0]}
	first := &disk{blocks: g.blocks}
	n := start(t, config, first)
	awaitForgotten(t, n, first)
	n.stop()

	config.Siblings = g.places[1:2]
	must(t, g.listeners[1].Close())
	return config
}

func TestNoBlockComesBackBeforeAllThatWereDroppedAreCovered(t *testing.T) {
	g := newGroup(t)
	d := &roomy{disk: &disk{blocks: g.blocks, forgotten: forgettable + 10}}
	n := startOn(t, g.withOldPins(), d, nil)
	n.latest.Store(g.blocks[chainBlocks])
	if must(t, n.refill(t.Context(), d)); d.Lacking(1) > 1 {
		t.Error("it has opened a gap that nothing covers")
	}
	n.Published(g.blocks[chainBlocks])
	until(t, "it has every block", func() bool { return d.Lacking(1) > chainBlocks })
}

func TestANodeThatKeptOnlyItsPinsTakesEveryBlockBack(t *testing.T) {
	g := newGroup(t)
	d := &emptied{roomy: roomy{disk: &disk{blocks: g.blocks, forgotten: forgettable}}}
	n := startOn(t, g.withOldPins(), d, nil)
	until(t, "it has looked for blocks to take back", d.looked.Load)
	time.Sleep(5 * settleTime) // A pass that takes nothing back would be over by now.
	d.level.Store(true)
	n.Published(g.blocks[chainBlocks])
	until(t, "it has every block", func() bool { return d.Lacking(1) > chainBlocks })
}
