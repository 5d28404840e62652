package history

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
)

const (
	fewCopies = ledgerv1.Trouble_TROUBLE_FEW_COPIES
	lostBlock = ledgerv1.Trouble_TROUBLE_LOST_BLOCK
)

func TestOneCopyMendsEveryDiskAcrossAHole(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, "")
	g.list(1)
	// The last node is faulty, and offers the blocks of another history.
	nodes := g.startAll(g.disk(), g.disk(), g.disk(), &disk{blocks: otherHistory(g.blocks, 1)})
	for _, n := range nodes[:3] {
		n.awaitTended(t)
		n.stop()
	}
	nodes = g.startAll(g.disk().damage(5, 20), g.disk().damage(5, 20).damage(260, 262), g.disk().damage(10, 10))
	for _, n := range nodes {
		until(t, "all but the hole is mended", func() bool {
			return !slices.ContainsFunc(g.blocks[1:], func(b *ledgerv1.Block) bool {
				return b.Height != 10 && n.disk.fault(b.Height) != nil
			})
		})
		n.awaitTrouble(t, lostBlock, "block 10:")
		n.checkReads(t, 10)
		// The catalog says what the lost block had, so that other listings pass it.
		n.awaitIndex(t)
		checkFind(t, n, g.blocks, g.topics)
	}
}

func TestADamagedBlockIsToldUntilItIsMendedAndIsNotLostWhileANodeIsSilent(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, "")
	g.list(1)
	nodes := g.startAll(g.disk().damage(200, 200), g.disk().damage(200, 200), g.disk().damage(200, 200))
	nodes[0].awaitTrouble(t, fewCopies, "block 200:")
	if _, err := nodes[0].Block(t.Context(), 200); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("with a node down, the read gave %v", err)
	}
	g.start(3, g.disk())
	for _, n := range nodes {
		until(t, "it is mended", func() bool { return n.disk.isWhole() && len(n.Troubles()) == 0 })
	}
}

func TestBlocksSinceTheStartAreCheckedWithoutBeingDecoded(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 2, "")
	g.list(1)
	g.start(1, g.disk())
	n := startUntold(t, g.config(0), g.disk())
	n.Published(g.blocks[catalog.SpanBlocks])
	n.Published(g.blocks[chainBlocks])
	n.awaitTended(t)
	n.awaitIndex(t)
	n.History.stop()
	n.workers.Wait()
	reads := 0
	n.disk.read = func() { reads++ }
	must(t, n.tend(t.Context(), 1))
	n.disk.read = nil
	n.disk.damage(100, 100)
	if must(t, n.tend(t.Context(), 1)); reads > 0 || !n.disk.isWhole() {
		t.Errorf("it decoded %d sound blocks, and has mended the damaged one: %v", reads, n.disk.isWhole())
	}
}

func TestASiblingThatDawdlesHoldsUpNoMending(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, "")
	g.list(1)
	ruined, dawdling := g.disk().damage(1, 60), g.disk()
	dawdling.dawdles = true
	g.startAll(dawdling, g.disk(), ruined)
	until(t, "the disk is mended", ruined.isWhole)
}

func TestANodeArchivesNoBlockOfAnotherHistoryThanItsState(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, t.TempDir())
	g.list(1)
	sound := g.start(0, g.disk())
	sound.awaitTended(t)
	stray := g.start(1, &disk{blocks: otherHistory(g.blocks, 70), state: &g.state})
	stray.awaitTrouble(t, fewCopies, "another history")
	sound.stop()
	remove(t, objects(g.place, 1, "*.blocks"))
	if err := stray.tend(t.Context(), 1); !errors.Is(err, errForeign) {
		t.Errorf("it tends the span with %v", err)
	}
	if written := objects(g.place, 1, "*.blocks"); len(written) != 1 || !strings.HasSuffix(written[0], "69.blocks") {
		t.Errorf("it wrote %q", written)
	}
}

func TestThePatrolMendsTheArchiveUnderTheSameNames(t *testing.T) {
	t.Parallel()
	forge := func(change func(*ledgerv1.Block)) func(*group) {
		return func(g *group) {
			entry, _ := catalog.EntryOf(g.state.memory, 1)
			writer := g.config(3).Archive.Span(1, entry.Key).Writer()
			for _, block := range g.blocks[catalog.FirstOf(1) : catalog.LastOf(1)+1] {
				block = proto.CloneOf(block)
				change(block)
				must(g.t, writer.Add(g.t.Context(), block))
			}
			must(g.t, writer.Flush(g.t.Context()))
		}
	}
	for name, harm := range map[string]func(*group){
		"a lost part":     func(g *group) { remove(g.t, objects(g.place, 1, "*.blocks")) },
		"a lost manifest": func(g *group) { remove(g.t, objects(g.place, 1, "*.manifest")) },
		"a short part":    func(g *group) { must(g.t, os.Truncate(objects(g.place, 1, "*.blocks")[0], 100)) },
		"false events":    forge(func(b *ledgerv1.Block) { b.Logs = []byte("forged") }),
		"false signers":   forge(func(b *ledgerv1.Block) { b.Attestation = []byte("forged") }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 4, t.TempDir())
			g.list(1)
			first := g.start(0, g.disk())
			first.awaitTended(t)
			first.stop()
			names := objects(g.place, 1, "*")
			harm(g)

			reader := startUntold(t, g.config(2), g.disk().freed())
			block, err := reader.Block(t.Context(), 70)
			if !errors.Is(err, ErrLost) && !proto.Equal(block, g.blocks[70]) {
				t.Fatalf("it is read as %v: %v", block, err)
			}
			g.start(0, g.disk())
			until(t, "the archive is mended", func() bool {
				_, err := reader.Block(t.Context(), 70)
				return err == nil && slices.Equal(objects(g.place, 1, "*"), names)
			})
			reader.checkReads(t)
		})
	}
}

func TestTheArchiveMendsALoneNodesDisk(t *testing.T) {
	t.Parallel()
	config, d := archivedIn(t, t.TempDir())
	start(t, config, d.damage(130, 140))
	until(t, "the disk is mended", func() bool { return d.fault(130) == nil && d.fault(140) == nil })
}

func TestALostBlockKeepsNoOtherOnTheNodeAndNodesWithNoNotesReadPastIt(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	bucket.Down.Store(true)
	for _, n := range g.startAll(g.disk(), g.disk(), g.disk(), g.disk()) {
		n.awaitTrouble(t, fewCopies, "spans like this: 4")
		n.stop()
	}
	bucket.Down.Store(false)
	holed := func() *disk { return g.disk().damage(70, 70) }
	nodes := g.startAll(holed(), holed(), holed(), holed())
	for _, n := range nodes {
		until(t, "the old blocks have left", func() bool { return n.disk.First() > forgettable })
	}
	for rank, n := range nodes {
		n.stop()
		must(t, os.RemoveAll(g.dirs[rank]))
	}
	g.start(0, nodes[0].disk).checkReads(t, 70)
}

func TestALostManifestAndLostNotesCostNoBlock(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	config, d := archivedIn(t, dir)
	remove(t, objects(dir, 0, "*.manifest"))
	must(t, os.RemoveAll(config.NotesDir))
	start(t, config, d).checkReads(t)
	until(t, "the manifest is back", func() bool { return len(objects(dir, 0, "*.manifest")) == 1 })
}

func TestALostObjectIsNamedUntilItIsRestored(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	config, d := archivedIn(t, dir)
	part := objects(dir, 0, "*.blocks")[0]
	must(t, os.Rename(part, dir+"/backup"))
	n, name := start(t, config, d), filepath.Base(part)[:40]
	if _, err := n.Block(t.Context(), 9); !errors.Is(err, ErrLost) || !strings.Contains(err.Error(), name) {
		t.Errorf("the read gave %v", err)
	}
	n.awaitTrouble(t, lostBlock, name)
	must(t, os.Rename(dir+"/backup", part))
	n.checkReads(t)
	n.awaitTended(t)
}

func TestABlockIsNeitherFalseNorHiddenForWantOfARotation(t *testing.T) {
	t.Parallel()
	config, d := archivedIn(t, t.TempDir())
	for failure, want := range map[error]error{errFetching: ErrOutOfReach, ErrProofLost: nil} {
		config.Verify = func(*ledgerv1.Block) error { return failure }
		n := startUntold(t, config, d)
		if _, err := n.Block(t.Context(), 9); !errors.Is(err, want) {
			t.Errorf("while the rotation %v, a read gave %v", failure, err)
		}
		n.stop()
	}
}
