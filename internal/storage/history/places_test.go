package history

import (
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"
)

// ArchivedHeights returns those that a node's identity alone finds after a height.
func ArchivedHeights(t *testing.T, config Config, height uint64) (found []uint64) {
	for block, err := range config.Archived(t.Context(), height) {
		if err == nil {
			found = append(found, block.Height)
		}
	}
	return found
}

func TestTheArchiveShowsLaterSpansPastOneThatIsLost(t *testing.T) {
	t.Parallel()
	for lost, wantError := range map[string]bool{"*": false, "*.manifest": false, "*.blocks": true} {
		dir := t.TempDir()
		config, _ := archivedIn(t, dir)
		remove(t, objects(dir, 0, lost))
		failed := false
		for _, err := range config.Archived(t.Context(), 9) {
			failed = failed || err != nil
		}
		if found := ArchivedHeights(t, config, 9); !slices.Equal(found, []uint64{65, 129}) || failed != wantError {
			t.Errorf("without %s it shows %v, and fails: %v", lost, found, failed)
		}
	}
}

func TestANewNodesKeyComesToOpenWhatTheFoundersArchived(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	founder := g.startAndForget(1)[0]
	founder.stop()
	g.replace(3)
	if found := ArchivedHeights(t, g.config(3), 9); len(found) > 0 {
		t.Fatalf("a key that was no node's opens %v", found)
	}
	must(t, startUntold(t, g.config(0), founder.disk).shareKeys(t.Context()))
	for _, config := range []Config{g.config(3), founder.config} {
		if found := ArchivedHeights(t, config, 9); !slices.Equal(found, []uint64{9, 10, 65, 129}) {
			t.Errorf("node %d opens %v", config.Rank(), found)
		}
	}
}

func TestARunningNodeGivesTheArchivesKeysToANewOne(t *testing.T) {
	t.Parallel()
	g, _ := newVersionedGroup(t)
	founder := g.startAndForget(1)[0]
	g.replace(3)
	founder.config.Siblings.Set(slices.Clone(g.nodes[1:]))
	until(t, "every span's key is shared", func() bool { return founder.progress.get().Unshared == 0 })
	if found := ArchivedHeights(t, g.config(3), 8); !slices.Equal(found, []uint64{8, 9, 65, 129}) {
		t.Errorf("the new node opens %v", found)
	}
}

func TestALedgerThatWasPutBackArchivesBesideTheHistoryThatItLeft(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	leftConfig, left := archivedIn(t, dir)
	config, d := leftConfig, &disk{blocks: otherHistory(left.blocks, 70), state: new(state)}
	config.NotesDir = t.TempDir()
	d.state.list(d.blocks[1:])
	n := start(t, config, d)
	n.awaitForgotten(t)
	n.stop()
	config.NotesDir = t.TempDir()
	start(t, config, d).checkReads(t)
	start(t, leftConfig, left).checkReads(t)
}

func TestAGapIsArchivedOnlyIfEveryBlockOfItIs(t *testing.T) {
	t.Parallel()
	for _, rules := range []int{4, 5} {
		g := newGroup(t, 4, t.TempDir())
		if rules == 4 {
			writeOld(t, g.place, 0, g.blocks, 0)
			writeOld(t, g.place, 0, g.blocks, 1)
		} else {
			g.list(1)
			writer := g.start(0, g.disk())
			writer.awaitTended(t)
			writer.stop()
		}
		stopped, err := OpenIdle(g.config(1), g.disk().without(forgettable), slog.New(slog.DiscardHandler))
		must(t, err)
		must(t, stopped.CheckArchived(t.Context(), 1, forgettable))
		remove(t, objects(g.place, 0, "*.blocks"))
		writeOld(t, g.place, 1, otherHistory(g.blocks, 1), 0)
		if err := stopped.CheckArchived(t.Context(), 1, forgettable); err == nil {
			t.Errorf("under rules %d, a gap whose first span is of another history passes", rules)
		}
		stopped.Close()
	}
}

func TestAMoveEndsOnlyOnceTheNewPlaceHasEveryBlock(t *testing.T) {
	t.Parallel()
	former := t.TempDir()
	config, d := archivedIn(t, former)
	part := objects(former, 0, "*.blocks")[0]
	must(t, os.Rename(part, former+"/backup"))
	config.Archive = openArchiveAs(t, t.TempDir(), config.Key, config.Key)
	n := startUntold(t, config, d)
	_, err := n.Block(t.Context(), 70)
	must(t, err)
	n.Published(d.blocks[chainBlocks])
	n.awaitTrouble(t, lostBlock, "blocks 1 to 64")
	if must(t, n.finishMove()); !n.isMoving() {
		t.Fatal("the move is over while an object is lost")
	}
	must(t, os.Rename(former+"/backup", part))
	until(t, "the move is over", func() bool { return !n.isMoving() })
	must(t, os.RemoveAll(former))
	n.checkReads(t)
}

func TestAMoveIsATroubleAndDoesNotEndUntilTheLedgerCouldBeRestored(t *testing.T) {
	t.Parallel()
	config, d := archivedIn(t, t.TempDir())
	var asked, arrived atomic.Bool
	config.Archive = openArchiveAs(t, t.TempDir(), config.Key, config.Key)
	config.Arrived = func() bool { asked.Store(true); return arrived.Load() }
	n := startUntold(t, config, d)
	n.Published(d.blocks[chainBlocks])
	until(t, "every span has moved", asked.Load)
	n.awaitTrouble(t, fewCopies, "keep its former place")
	arrived.Store(true)
	until(t, "the move is over", func() bool { return !n.isMoving() && len(n.Troubles()) == 0 })
}

func TestAMoveFromAPlaceThatIsGoneEndsIfTheNodeHasEveryBlock(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 4, t.TempDir())
	g.list(1)
	n := g.start(0, g.disk())
	n.awaitTended(t)
	n.stop()
	must(t, os.RemoveAll(g.place))
	g.place = t.TempDir()
	n = g.start(0, g.disk())
	until(t, "the move is over", func() bool { return !n.isMoving() })
	n.stop()
	startUntold(t, g.config(1), g.disk().freed()).checkReads(t)
}
