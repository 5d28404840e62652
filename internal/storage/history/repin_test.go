package history

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// reportOf commits to as much as a ledger's state statement does.
func reportOf(previous, block *ledgerv1.Block) []byte {
	report := event.Report(route.Commit(previous.GetStatements()).Root(), block)
	return report[:]
}

// chainedGroup has blocks that form a chain from a height on.
func chainedGroup(t *testing.T, chainedFrom int) *group {
	g := newGroup(t)
	for height := chainedFrom; height <= chainBlocks; height++ {
		block := g.blocks[height]
		block.Statements = append(block.Statements, reportOf(g.blocks[height-1], block))
	}
	g.follows = func(previous, block *ledgerv1.Block) error {
		if len(block.Statements) > 1 && !bytes.Equal(block.Statements[1], reportOf(previous, block)) {
			return errors.New("not what was stated")
		}
		return nil
	}
	return g
}

// groupThatLost returns three nodes of a chainedGroup whose archive has lost some spans.
func groupThatLost(t *testing.T, chainedFrom int, spans ...uint64) (*group, []*node) {
	t.Parallel()
	g := chainedGroup(t, chainedFrom)
	nodes := g.startThree()
	parts := objects(g.dir, "blocks")
	for _, span := range spans {
		must(t, os.Remove(parts[span]))
		for _, n := range nodes {
			pin, err := n.pins.pinned(span)
			must(t, err)
			_ = n.confirmWhole(t.Context(), span, pin) // This empties the cache.
		}
	}
	return g, nodes
}

// rewrite leaves in a slot a copy of a span from a node that has since left, with a false summary. forge may change
// the blocks, which it gets by height.
func (g *group) rewrite(span uint64, slot int, forge func([]*ledgerv1.Block)) {
	config := archive.Config{Dir: g.t.TempDir(), Network: "harbour", Ledger: "port", Key: identity.NewKey()}
	for _, place := range g.places {
		config.Nodes = append(config.Nodes, place.Key)
	}
	departed, err := archive.Open(config)
	must(g.t, err)
	blocks := slices.Clone(g.blocks)
	for height := firstOf(span); height <= lastOf(span); height++ {
		blocks[height] = proto.CloneOf(blocks[height])
		blocks[height].Attestation = []byte("sound")
	}
	if forge != nil {
		forge(blocks)
	}
	writer := departed.Begin(firstOf(span))
	for _, block := range blocks[firstOf(span) : lastOf(span)+1] {
		must(g.t, writer.Add(g.t.Context(), block))
	}
	must(g.t, writer.Finish(g.t.Context(), (&summary{timesMs: make([]int64, SpanBlocks)}).encode()))
	must(g.t, os.Remove(objects(config.Dir, "manifest")[0]))
	must(g.t, departed.Put(g.t.Context(), writer.Manifest(), slot))
	for _, object := range slices.Concat(objects(config.Dir, "blocks"), objects(config.Dir, "manifest")) {
		must(g.t, os.Rename(object, g.dir+object[len(config.Dir):]))
	}
}

func TestNodesThatAllPinLostCopiesFindThoseOfANodeThatLeft(t *testing.T) {
	g, nodes := groupThatLost(t, 1, 0, 1, 2)
	for span := range uint64(3) {
		g.rewrite(span, 1, nil)
	}
	for _, n := range nodes {
		g.checkServes(n)
	}
	empty, d := g.start(3, forgettable)
	awaitForgotten(t, empty, d)
	g.checkServes(empty)
}

func TestNodesWhosePinsEndWithALostCopyArchiveOn(t *testing.T) {
	t.Parallel()
	g := chainedGroup(t, 1)
	d := &disk{blocks: g.blocks}
	writer := start(t, Config{Archive: g.archiveOf(0)}, d)
	awaitForgotten(t, writer, d)
	lost, err := writer.pins.pinned(0)
	must(t, err)
	writer.stop()
	must(t, os.Remove(objects(g.dir, "blocks")[0]))
	g.rewrite(0, 1, nil)

	var nodes []*node
	for rank := range 4 {
		dir := t.TempDir()
		backup, err := openPins(Config{PinDir: dir}, writer.logger)
		must(t, err)
		must(t, errors.Join(backup.pin(0, lost), backup.sync(), backup.close()))
		nodes = append(nodes, g.startWithPins(rank, &disk{blocks: g.blocks, forgotten: forgettable}, dir))
		if rank > 0 {
			continue
		}
		// Alone it pins no later span, and so cannot prove the new copy yet.
		if _, err := nodes[0].Block(t.Context(), 1); errors.Is(err, ErrLost) || !errors.Is(err, ErrOutOfReach) {
			t.Fatalf("beside a copy that may be true, it says: %v", err)
		}
	}
	for _, n := range nodes {
		until(t, "the node reads the new copy", func() bool {
			_, err := n.Block(t.Context(), 1)
			return err == nil
		})
		g.checkServes(n)
	}
}

func TestANewCopyIsHandedOnThoughNobodyReadsIt(t *testing.T) {
	g, _ := groupThatLost(t, 1, 1)
	g.rewrite(1, 1, nil)
	n, _ := g.start(3, forgettable)
	until(t, "a present node has published the whole copy", func() bool {
		copies, err := offered(t.Context(), n.archive, 1)
		must(t, err)
		return slices.ContainsFunc(copies, func(m archive.Manifest) bool {
			_, err := n.archive.Block(t.Context(), m, firstOf(1))
			return err == nil
		})
	})
}

func TestP3NoForgeryTakesThePlaceOfALostCopy(t *testing.T) {
	first, last := firstOf(1), lastOf(1)
	restate := func(blocks []*ledgerv1.Block) {
		blocks[last].Results = []byte("other")
		blocks[last].Statements[1] = reportOf(blocks[last-1], blocks[last])
	}
	for name, forge := range map[string]func([]*ledgerv1.Block){
		"first events":   func(blocks []*ledgerv1.Block) { blocks[first].Results = []byte("other") },
		"first time":     func(blocks []*ledgerv1.Block) { blocks[first].TimeUnixMs++ },
		"last events":    func(blocks []*ledgerv1.Block) { blocks[last].Results = []byte("other") },
		"last statement": restate,
		"no statement":   func(blocks []*ledgerv1.Block) { blocks[first].Statements = nil },
		"attestation":    func(blocks []*ledgerv1.Block) { blocks[first+9].Attestation = []byte("spoiled") },
		"hole":           func(blocks []*ledgerv1.Block) { blocks[first+9] = nil },
	} {
		t.Run(name, func(t *testing.T) {
			g, nodes := groupThatLost(t, 1, 1)
			g.rewrite(1, 1, forge)
			g.rewrite(1, 3, forge)
			checkLost(t, nodes[0], first)
			g.rewrite(1, 2, nil)
			g.checkServes(nodes[1])
		})
	}
	t.Run("the next span too", func(t *testing.T) {
		g, nodes := groupThatLost(t, 1, 1, 2)
		var previous *ledgerv1.Block
		g.rewrite(1, 1, func(blocks []*ledgerv1.Block) { restate(blocks); previous = blocks[last] })
		g.rewrite(2, 1, func(blocks []*ledgerv1.Block) {
			for _, block := range blocks[firstOf(2) : lastOf(2)+1] {
				block.Statements[1], previous = reportOf(previous, block), block
			}
		})
		checkLost(t, nodes[0], last)
	})
	for name, unchained := range map[string]uint64{"a block in no chain": first, "a span in no chain": last + 1} {
		t.Run(name, func(t *testing.T) {
			g, nodes := groupThatLost(t, int(unchained)+1, 1)
			g.rewrite(1, 1, func(blocks []*ledgerv1.Block) { blocks[first].Results = []byte("other") })
			checkLost(t, nodes[0], first)
		})
	}
	t.Run("first events after a loss", func(t *testing.T) {
		g, nodes := groupThatLost(t, 1, 0, 1)
		g.rewrite(1, 1, func(blocks []*ledgerv1.Block) { blocks[first].Results = []byte("other") })
		checkLost(t, nodes[0], first)
	})
}

func checkLost(t *testing.T, n *node, height uint64) {
	t.Helper()
	if block, err := n.Block(t.Context(), height); !errors.Is(err, ErrLost) {
		t.Fatalf("block %d came back as %v: %v", height, block, err)
	}
}

func TestANewCopyIsReadBesideASpanThatIsLostForGood(t *testing.T) {
	g, nodes := groupThatLost(t, 1, 0, 1)
	g.rewrite(1, 1, nil)
	_, err := nodes[0].Block(t.Context(), firstOf(1))
	if !errors.Is(err, ErrLost) {
		must(t, err)
	}
	openbug.Shows(t, "Replaced nodes cannot prove a second copy of old blocks beside others that are lost", err)
}
