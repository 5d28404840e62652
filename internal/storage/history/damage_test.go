package history

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"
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
	dir, d := t.TempDir(), &disk{blocks: blocks}
	n := startOn(t, Config{Archive: openArchive(t, dir)}, scratched{d}, blocks[chainBlocks])
	awaitForgotten(t, n, d)
	n.stop()

	// This one has only the archive to go by.
	n = start(t, Config{Archive: openArchive(t, dir)}, d)
	n.awaitIndex(t)
	for _, want := range blocks[1:] {
		got, err := n.Block(t.Context(), want.GetHeight())
		if lost := want.GetHeight() == damagedHeight; lost && !errors.Is(err, ErrLost) || !lost && !alike(got, want) {
			t.Fatalf("block %d came back as %v: %v", want.GetHeight(), got, err)
		}
	}
	found := n.Find(&ledgerv1.FindRequest{
		From: 1, To: chainBlocks, Services: []string{"none"}, SinceUnixMs: blocks[damagedHeight].GetTimeUnixMs(),
	})
	if !slices.Equal(found.GetHeights(), []uint64{damagedHeight}) {
		t.Errorf("it names the blocks %v", found.GetHeights())
	}
}

// flaky is a disk that is scratched until it is mended.
type flaky struct {
	*disk
	mended atomic.Bool
}

func (d *flaky) Block(height uint64) (*ledgerv1.Block, error) {
	if d.mended.Load() {
		return d.disk.Block(height)
	}
	return scratched{d.disk}.Block(height)
}

func TestABlockThatCanBeReadAgainIsArchivedBeforeItLeaves(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	d := &flaky{disk: &disk{blocks: blocks}}
	n := startOn(t, Config{Archive: openArchive(t, t.TempDir())}, d, blocks[SpanBlocks])
	until(t, "the first span is archived", func() bool { return n.archived.Load() == 1 })
	d.mended.Store(true)
	n.Published(blocks[chainBlocks])
	awaitForgotten(t, n, d.disk)
	checkReads(t, n, blocks)
}

func TestNodesArchivePastABlockOnlyIfAllHaveItDamaged(t *testing.T) {
	for name, test := range map[string]struct {
		damaged int
		want    error
	}{"two have it": {2, nil}, "none has it": {4, ErrLost}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t)
			g.needed.Store(new([]uint64))
			nodes := map[*node]*disk{}
			for rank := range 4 {
				if d := (&disk{blocks: g.blocks}); rank < test.damaged {
					nodes[g.startOn(rank, scratched{d})] = d
				} else {
					nodes[g.startOn(rank, d)] = d
				}
			}
			for n, d := range nodes {
				awaitForgotten(t, n, d)
			}
			for n := range nodes {
				if _, err := n.Block(t.Context(), damagedHeight); !errors.Is(err, test.want) {
					t.Errorf("the block gave %v", err)
				}
			}
		})
	}
}

func TestALostRotationHidesNoOtherArchivedBlock(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	d := &disk{blocks: blocks}
	var n *node
	n = startOn(t, Config{Archive: openArchive(t, t.TempDir()), Verify: func(*ledgerv1.Block) error {
		_, err := n.Keep(damagedHeight)
		return err
	}}, scratched{d}, nil)
	n.Published(blocks[chainBlocks])
	awaitForgotten(t, n, d)
	until(t, "the next block can be read", func() bool {
		got, err := n.Block(t.Context(), damagedHeight+1)
		return err == nil && alike(got, blocks[damagedHeight+1])
	})
}

// copying is a scratched disk that has yet to copy the rest of its first span.
type copying struct {
	scratched
	copied atomic.Bool
}

func (d *copying) Block(height uint64) (*ledgerv1.Block, error) {
	if height > damagedHeight && height <= SpanBlocks && !d.copied.Load() {
		return nil, store.ErrNoBlock
	}
	return d.scratched.Block(height)
}

func TestAHoleIsNotDatedByABlockBeyondAGap(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	d := &copying{scratched: scratched{&disk{blocks: blocks}}}
	n := startOn(t, Config{}, d, nil)
	n.latest.Store(blocks[chainBlocks])
	must(t, n.indexPublished(t.Context()))
	d.copied.Store(true)
	n.Published(blocks[chainBlocks])
	n.awaitIndex(t)
	found := n.Find(&ledgerv1.FindRequest{
		From: 1, To: chainBlocks, Services: []string{"none"}, SinceUnixMs: blocks[SpanBlocks/2].GetTimeUnixMs(),
	})
	if len(found.GetHeights()) > 0 {
		t.Errorf("a much later listing needs the blocks %v", found.GetHeights())
	}
}

func TestALoneNodeWithoutPinsReadsBackPastAHole(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	dir, d := t.TempDir(), &disk{blocks: blocks}
	n := startOn(t, Config{Archive: openArchive(t, dir)}, scratched{d}, blocks[chainBlocks])
	awaitForgotten(t, n, d)
	n.stop()
	n = start(t, Config{Archive: openArchive(t, dir), Follows: func(previous, block *ledgerv1.Block) error {
		if previous.GetHeight()+1 != block.GetHeight() {
			return errors.New("it follows another")
		}
		return nil
	}}, d)
	for _, height := range []uint64{damagedHeight - 1, damagedHeight + 1} {
		if got, err := n.Block(t.Context(), height); err != nil || !alike(got, blocks[height]) {
			t.Errorf("block %d came back as %v: %v", height, got, err)
		}
	}
}

// withHoleAndNoPins returns one of four nodes that have lost the pins of an archive with a hole in its first span.
func withHoleAndNoPins(t *testing.T) (*group, *node) {
	g := newGroup(t)
	g.needed.Store(new([]uint64))
	d := &disk{blocks: g.blocks}
	writer := startOn(t, Config{Archive: g.archiveOf(0)}, scratched{d}, g.blocks[chainBlocks])
	awaitForgotten(t, writer, d)
	writer.stop()
	var n *node
	for rank := range 4 {
		n, _ = g.start(rank, forgettable)
	}
	return g, n
}

func TestNodesWithoutPinsReadAndArchiveTheSpansAfterAHole(t *testing.T) {
	g, n := withHoleAndNoPins(t)
	until(t, "all is archived", func() bool { return n.archived.Load() == chainBlocks/SpanBlocks })
	for _, want := range g.blocks[firstOf(1):] {
		if got, err := n.Block(t.Context(), want.GetHeight()); err != nil || !alike(got, want) {
			t.Fatalf("block %d came back as %v: %v", want.GetHeight(), got, err)
		}
	}
}

func TestNodesWithoutPinsReadBackPastAHole(t *testing.T) {
	_, n := withHoleAndNoPins(t)
	var err error
	until(t, "it has an answer", func() bool {
		_, err = n.Block(t.Context(), damagedHeight+1)
		return err == nil || errors.Is(err, ErrLost)
	})
	openbug.Shows(t, "Nodes that all lose their pins cannot read their archive back past a hole", err)
}

func TestALoneNodeWithoutPinsArchivesPastALostManifest(t *testing.T) {
	blocks, topics := drawChain(chainBlocks)
	dir, d := archivedAlone(t, blocks)
	manifest, aside := objects(dir, "manifest")[0], t.TempDir()+"/manifest"
	must(t, os.Rename(manifest, aside))
	config := Config{PinDir: t.TempDir(), Archive: openArchive(t, dir)}
	n := start(t, config, d)
	until(t, "all is archived", func() bool { return n.archived.Load() == chainBlocks/SpanBlocks })
	if _, err := n.Block(t.Context(), 1); !errors.Is(err, ErrLost) {
		t.Errorf("a block of the lost span gives %v", err)
	}
	n.stop()

	n = start(t, config, d)
	must(t, os.Rename(aside, manifest))
	n.awaitIndex(t)
	checkReads(t, n, blocks)
	checkFind(t, n, blocks, topics)
}
