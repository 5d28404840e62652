package history

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/transport/live"
)

func (g *group) startAndForget(count int) (nodes []*node) {
	for rank := range count {
		nodes = append(nodes, g.start(rank, g.disk()))
		nodes[rank].awaitForgotten(g.t)
	}
	return nodes
}

func (n *node) awaitCovered(t *testing.T) {
	t.Helper()
	until(t, "its gap is covered", func() bool { return n.Covered() == forgettable })
}

func TestAnEmptyNodeAnswersAndIndexesWithoutTheArchive(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	g.startAndForget(2)
	bucket.Down.Store(true)
	n := g.start(3, g.disk().without(forgettable))
	n.awaitCovered(t)
	if _, err := n.Keep(g.needed.Load()); err != nil {
		t.Errorf("it answers without a proof that is needed: %v", err)
	}
	n.awaitIndex(t)
	checkFind(t, n, g.blocks, g.topics)
	if _, err := n.Block(t.Context(), 9); !errors.Is(err, ErrOutOfReach) {
		t.Errorf("with the archive down, a read gave %v", err)
	}
	if _, err := n.Block(WithoutArchive(t.Context()), 9); !errors.Is(err, ErrArchived) {
		t.Errorf("a read that will not wait gave %v", err)
	}
	bucket.Down.Store(false)
	n.checkReads(t)

	n.stop()
	if again := startUntold(t, n.config, g.disk().without(forgettable)); again.disk.covered != forgettable {
		t.Errorf("after a restart it answers without %d blocks", again.disk.covered)
	}
}

func TestOneSiblingCannotKeepANodeFromFetchingWhatOthersHave(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, t.TempDir())
	g.list(1)
	faulty := g.disk().freed()
	faulty.full.Store(true)
	g.startAll(g.disk(), g.disk(), faulty)[0].awaitTended(t)
	if g.start(3, g.disk().without(forgettable)).siblingsDropped(t.Context(), 1) {
		t.Error("it goes without blocks that two siblings have")
	}
}

func TestNothingLeavesANodeWhileTheArchiveIsDownOrHasLostIt(t *testing.T) {
	t.Parallel()
	g, bucket := newVersionedGroup(t)
	n := startUntold(t, g.config(0), g.disk())
	n.Published(g.blocks[forgettable+1])
	n.awaitTended(t)
	bucket.Down.Store(true)
	remove(t, objects(g.bucketDir, 0, "*.blocks"))
	n.Published(g.blocks[chainBlocks])
	n.awaitTrouble(t, fewCopies, "Access Denied")
	if err := n.free(t.Context()); err == nil || !n.disk.isWhole() {
		t.Fatalf("with the archive down, freeing gave %v", err)
	}
	bucket.Down.Store(false)
	n.awaitForgotten(t)
	n.checkReads(t)
}

func TestBlocksThatHaveLeftEveryDiskSurviveAFaultyNode(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	n := g.startAndForget(1)[0]
	n.stop()
	for _, path := range slices.Concat(objects(g.bucketDir, 0, "*"), objects(g.bucketDir, 1, "*")) {
		must(t, errors.Join(os.Remove(path), os.WriteFile(path, []byte("a new version"), 0o600)))
	}
	must(t, os.RemoveAll(g.dirs[0]))
	g.start(0, n.disk).checkReads(t)

	// The present versions are mended too, since a bucket may expire the others.
	config := g.config(1)
	config.Versioned, config.Siblings = false, nil
	reader := startUntold(t, config, g.disk().freed())
	until(t, "the present versions are sound", func() bool { return reader.CheckArchived(t.Context(), 1, 128) == nil })
}

func TestNodesKeepEveryBlockIfADirectoryIsSaidToKeepVersions(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, t.TempDir())
	g.versioned = true
	g.list(1)
	n := g.start(0, g.disk())
	n.awaitTended(t)
	n.awaitTrouble(t, ledgerv1.Trouble_TROUBLE_UNVERSIONED_ARCHIVE, "a directory keeps no versions")
	if must(t, n.free(t.Context())); !n.disk.isWhole() {
		t.Error("it let go of blocks")
	}
}

func TestDroppedBlocksComeBackFromAnArchiveWithNoVersionsOrAreTold(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, t.TempDir())
	g.list(1)
	writer := g.start(0, g.disk())
	writer.awaitTended(t)
	writer.stop()
	remove(t, objects(g.place, 0, "*.blocks"))
	d := g.disk().freed()
	d.full.Store(true)
	n := g.start(1, d)
	n.awaitTrouble(t, fewCopies, "too little room")
	d.full.Store(false)
	until(t, "the span after the lost one is back", func() bool { return n.holdsWhole(1) })
	g.start(0, g.disk())
	until(t, "all are back", func() bool { return d.isWhole() && len(n.Troubles()) == 0 })
}

func TestASpanThatOneNodeWroteAgainOutlivesThatNode(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	others := g.startAndForget(3)
	for _, n := range others {
		n.stop()
	}
	remove(t, objects(g.bucketDir, 0, "*"))
	writer := g.start(3, g.disk())
	writer.awaitForgotten(t)
	writer.stop()

	g.replace(3)
	others = g.startAll(others[0].disk, others[1].disk, others[2].disk)
	newcomer := g.start(3, g.disk().without(forgettable))
	newcomer.awaitCovered(t)
	newcomer.checkReads(t)
	others[0].checkReads(t)
}

func TestAProofIsKeptOnlyWhileItIsNeeded(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	g.list(1)
	n := startUntold(t, g.config(0), g.disk())
	n.Published(g.blocks[keptBlocks])
	until(t, "the first blocks have left", func() bool { return n.disk.First() > catalog.SpanBlocks })
	_, err := n.Keep(g.needed.Swap(catalog.SpanBlocks + 1))
	must(t, err)
	n.Published(g.blocks[chainBlocks])
	n.awaitForgotten(t)
	if kept, err := n.notes.numbers(keptKind); len(kept) != 1 || !kept[catalog.SpanBlocks+1] {
		t.Errorf("it keeps the proofs of %v: %v", kept, err)
	}
}

func TestANodeThatHasLetGoOfBlocksDoesNotStartWithoutItsArchive(t *testing.T) {
	t.Parallel()
	config, d := archivedIn(t, t.TempDir())
	config.Archive = nil
	if _, err := Open(config, d, slog.New(slog.DiscardHandler), nil); !strings.Contains(fmt.Sprint(err), "put the") {
		t.Errorf("got %v", err)
	}
}

func TestP7AStrangerIsToldNothing(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, "")
	g.start(0, g.disk())
	for key, allowed := range map[*ed25519.PrivateKey]bool{&g.keys[1]: true, new(identity.NewKey()): false} {
		asker := startUntold(t, Config{Siblings: live.Of(g.nodes[:1]), Key: *key}, g.disk())
		spans := maps.Collect(asker.askSpan(t.Context(), 0))
		proofs := maps.Collect(askSiblings(t.Context(), asker.History,
			func(ctx context.Context, s sibling) (*historyv1.ProofResponse, error) {
				return s.Proof(ctx, &historyv1.ProofRequest{Height: 3})
			}))
		if allowed != (len(spans) == 1) || allowed != (len(proofs) == 1) {
			t.Errorf("a caller that is allowed: %v got %v and %v", allowed, spans, proofs)
		}
	}
}

func TestBlocksThatHaveLeftEveryDiskSurviveAFaultyNodeAndTheLossOfTheirVersions(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	n := g.startAndForget(1)[0]
	n.checkReads(t)
	n.stop()
	overwrite(t, objects(g.bucketDir, 0, "*"))
	must(t, os.RemoveAll(filepath.Join(g.bucketDir, ".versions")))
	_, wrong := g.start(0, n.disk).Block(t.Context(), 1)
	if wrong != nil && !errors.Is(wrong, ErrLost) && !errors.Is(wrong, ErrDamaged) {
		t.Fatal(wrong)
	}
	openbug.Shows(t, "One faulty node can destroy old blocks once their archive has lost its versions", wrong)
}
