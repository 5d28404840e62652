package history

import (
	"errors"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/openbug"
)

const damagedHeight = 3

// scratched is a disk on which one block fails its checksum.
type scratched struct{ *disk }

func (d scratched) Block(height uint64) (*ledgerv1.Block, error) {
	block, err := d.disk.Block(height)
	if err == nil && height == damagedHeight {
		return nil, store.ErrCorrupt
	}
	return block, err
}

func TestTheIndexGoesPastADamagedBlockAndNamesIt(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	n := startOn(t, Config{}, scratched{&disk{blocks: blocks}}, blocks[chainBlocks])
	n.awaitIndex(t)
	found := n.Find(&ledgerv1.FindRequest{
		From: 1, To: chainBlocks, Services: []string{"none"}, SinceUnixMs: blocks[damagedHeight].GetTimeUnixMs(),
	})
	if !slices.Equal(found.GetHeights(), []uint64{damagedHeight}) {
		t.Errorf("it names the blocks %v", found.GetHeights())
	}
}

func TestADamagedBlockIsLostOnlyIfNobodyHasIt(t *testing.T) {
	g := newGroup(t)
	lone := startOn(t, Config{}, scratched{&disk{blocks: g.blocks}}, nil)
	if _, err := lone.Block(t.Context(), damagedHeight); !errors.Is(err, ErrDamaged) {
		t.Errorf("the only copy gave %v", err)
	}
	g.unversioned = true
	g.start(0, 0)
	withSibling := startOn(t, Config{Siblings: g.places[:1], Key: g.keys[1]}, scratched{&disk{blocks: g.blocks}}, nil)
	if _, err := withSibling.Block(t.Context(), damagedHeight); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("a block that a sibling has gave %v", err)
	}
	g.start(1, 0)
	g.start(2, 0)
	withArchive := g.startOn(3, scratched{&disk{blocks: g.blocks}})
	until(t, "all is archived", func() bool { return withArchive.archived.Load() == chainBlocks/SpanBlocks })
	checkReads(t, withArchive, g.blocks)
}

func TestADamagedBlockThatIsNeededKeepsNoOtherOnTheNode(t *testing.T) {
	g := newGroup(t)
	g.startThree()
	d := &disk{blocks: g.blocks}
	n := g.startOn(3, scratched{d})
	awaitForgotten(t, n, d)
	until(t, "it has the proof", func() bool { _, err := n.Keep(damagedHeight); return err == nil })
}

func TestALoneNodeArchivesPastADamagedBlock(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	dir := t.TempDir()
	n := startOn(t, Config{Archive: openArchive(t, dir)}, scratched{&disk{blocks: blocks}}, blocks[chainBlocks])
	n.awaitLog(t, "cannot archive")
	var wrong error
	if n.archived.Load() == 0 {
		wrong = errors.New("it has given up on the first span, and tries no later one")
	}
	openbug.Shows(t, "A damaged block stops a one-node ledger's archiving", wrong)
}
