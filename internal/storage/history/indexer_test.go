package history

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
)

// namedSince returns the blocks that a listing must read though its service has no call.
func (n *node) namedSince(timeMs int64) []uint64 {
	return n.Find(&ledgerv1.FindRequest{
		From: 1, To: chainBlocks, Services: []string{"none"}, SinceUnixMs: timeMs,
	}).GetHeights()
}

func TestWithNoCatalogTheIndexGoesPastADamagedBlockAndNamesIt(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, "")
	n := g.start(0, g.disk().damage(3, 3))
	n.awaitIndex(t)
	if named := n.namedSince(g.blocks[3].TimeUnixMs); !slices.Equal(named, []uint64{3}) {
		t.Errorf("it names the blocks %v", named)
	}
}

func TestABlockThatWasEnteredAsLostIsNamedByANewIndex(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	nodes := g.startAll(g.disk().damage(9, 9))
	g.raiseRules(nodes, 0, 1, 2, 3)
	until(t, "the old blocks have left", func() bool { return nodes[0].disk.First() > forgettable })

	g.dirs[0] = t.TempDir()
	n := g.start(0, nodes[0].disk)
	n.awaitIndex(t)
	n.checkReads(t, 9)
	if named := n.namedSince(g.blocks[9].TimeUnixMs); !slices.Equal(named, []uint64{9}) {
		t.Errorf("it names the blocks %v", named)
	}
}

func TestAHoleIsNotDatedByABlockBeyondAGap(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, "")
	d := g.disk().without(forgettable).setFault(nil, 1, 2).damage(3, 3)
	n := startUntold(t, g.config(0), d)
	n.latest.Store(g.blocks[chainBlocks])
	if err := n.indexPublished(t.Context()); !errors.Is(err, errWait) {
		t.Errorf("beside the gap, indexing gave %v", err)
	}
	d.setFault(nil, 4, forgettable)
	n.Published(g.blocks[chainBlocks])
	n.awaitIndex(t)
	if named := n.namedSince(g.blocks[catalog.SpanBlocks/2].TimeUnixMs); len(named) > 0 {
		t.Errorf("a much later listing needs the blocks %v", named)
	}
}

func TestALostSpanThatIsNotIndexedIsNotNamedForLaterTimes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	config, d := archivedIn(t, dir)
	remove(t, objects(dir, 0, "*"))
	config.NotesDir = t.TempDir()
	n := start(t, config, d)
	n.awaitRead(t, catalog.FirstOf(1))

	for timeMs := range d.blocks[chainBlocks].TimeUnixMs + 1 {
		want := 1 + slices.IndexFunc(d.blocks[1:], func(b *ledgerv1.Block) bool { return b.TimeUnixMs >= timeMs })
		if want <= catalog.SpanBlocks+1 {
			want = 1 // Any block of the lost span may be so late.
		}
		found := n.Find(&ledgerv1.FindRequest{From: 1, To: chainBlocks, SinceUnixMs: timeMs})
		if found.Heights[0] != uint64(want) {
			t.Fatalf("the first block from time %d is given as %d, want %d", timeMs, found.Heights[0], want)
		}
	}
}

func TestDeletingTheIndexLosesNoProofOrPlace(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	g.list(1)
	config := g.config(0)
	config.IndexDir = t.TempDir()
	n := start(t, config, g.disk())
	n.awaitForgotten(t)
	n.stop()

	must(t, os.RemoveAll(config.IndexDir))
	config.Archive = openArchiveAs(t, t.TempDir(), config.Key, config.Key)
	n = startUntold(t, config, n.disk)
	if kept, err := n.Keep(g.needed.Load()); kept.GetHeight() != g.needed.Load() {
		t.Fatalf("the kept proof is %v: %v", kept, err)
	}
	n.Published(g.blocks[chainBlocks])
	until(t, "the move is over", func() bool { return !n.isMoving() })
	must(t, os.RemoveAll(g.place))
	n.awaitIndex(t)
	n.checkReads(t)
	checkFind(t, n, g.blocks, g.topics)
}

func TestPinsThatTheSecondReleaseKeptInTheIndexOutliveIt(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 1, t.TempDir())
	g.archiveOld(g.blocks, 1)
	other, _ := drawChain(chainBlocks + 1)
	writeOld(t, g.place, 1, other, 1)
	config := g.config(0)
	config.IndexDir, config.NotesDir = config.NotesDir, t.TempDir()
	index, err := openIndex(config, slog.New(slog.DiscardHandler))
	must(t, err)
	must(t, errors.Join((&History{notes: index.table}).keep(g.blocks[3]), index.close()))
	startUntold(t, config, g.fullDisk()).stop()

	must(t, os.RemoveAll(config.IndexDir))
	n := startUntold(t, config, g.fullDisk())
	if kept, err := n.Keep(3); kept.GetHeight() != 3 {
		t.Errorf("the kept proof is %v: %v", kept, err)
	}
	n.checkReads(t)
}

func TestADamagedIndexHidesNoCallAndIsMadeAgain(t *testing.T) {
	t.Parallel()
	blocks, topics := drawChain(100 * catalog.SpanBlocks)
	config, d := Config{IndexDir: t.TempDir()}, &disk{blocks: blocks}
	n := start(t, config, d)
	n.awaitIndex(t)
	must(t, n.index.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	n.stop()
	// The middle of a large table has answers, which no start reads.
	tables, _ := filepath.Glob(filepath.Join(config.IndexDir, "*.sst"))
	for _, path := range tables {
		content, err := os.ReadFile(path)
		must(t, err)
		if len(content) > 20<<10 {
			content[len(content)/2] ^= 1
			must(t, os.WriteFile(path, content, 0o600))
		}
	}
	n = start(t, config, d)
	met := func() bool {
		_, err := os.Stat(filepath.Join(config.IndexDir, damagedName))
		return err == nil
	}
	for height := uint64(1); height < uint64(len(blocks)) && !met(); height++ {
		for _, c := range topics[height] {
			for _, names := range [][2]string{{c.service, c.peer}, {c.service, ""}, {"", c.peer}, {"", ""}} {
				found := n.Find(&ledgerv1.FindRequest{
					From: height, To: height, Incoming: c.incoming, RolledBack: c.rolledBack,
					Services: names[:1], Peer: names[1],
				})
				if len(found.GetHeights()) != 1 {
					t.Fatalf("asked for %q, it leaves out block %d", names, height)
				}
			}
		}
	}
	until(t, "a listing has met the damage", met)
	n.stop()
	n = start(t, config, d)
	n.awaitIndex(t)
	checkFind(t, n, blocks, topics)
}
