package history

import (
	"os"
	"sync"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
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
