package catchup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	"tidewater.example/ferry/api/ferry/history/v1/historyv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

const lastOwn, copiedHeight = 12, 150

// leftBehind returns a ledger whose node 0 must copy the state, and whose own blocks may be false.
func leftBehind(t *testing.T, c *chain, isFalse bool) []*member {
	nodes := newLedger(t, c, 4)
	if forged := *c; isFalse {
		forged.flavour, forged.forkAfter = 1, 5
		forged.load = func(_ kv.Store, record *ledgerv1.Block) { record.TimeUnixMs++ }
		nodes[0].chain = &forged
	}
	advance(lastOwn, nodes[0])
	advance(copiedHeight, nodes[1:]...)
	return nodes
}

// copiedOver is leftBehind once node 0 has copied the state, and restarted.
func copiedOver(t *testing.T, c *chain, isFalse bool) []*member {
	nodes := leftBehind(t, c, isFalse)
	nodes[0].copyUnchecked()
	nodes[0].restart()
	return nodes
}

// copyUnchecked is what Level does in 0.7.0, or if a false block has the true one's time.
func (m *member) copyUnchecked() {
	ctx := m.t.Context()
	must(m.t, m.persist(ctx, "copy", func(s *session) error { return s.copyState(ctx) }))
}

func TestNoStateIsCopiedOverAnotherHistory(t *testing.T) {
	c := newChain()
	nodes, other := newLedger(t, c, 4), *c
	other.flavour, other.forkAfter = 1, 5
	nodes[0].chain = &other
	advance(lastOwn, nodes[0])
	advance(copiedHeight, nodes[1:]...)
	err := nodes[0].Level(t.Context(), copiedHeight)
	if height := nodes[0].store.Height(); height != lastOwn || !strings.Contains(fmt.Sprint(err), "another history") {
		t.Errorf("it ends at block %d: %v", height, err)
	}
}

// shelf serves the catalog of a node that has let go of its old blocks.
type shelf struct {
	historyv1connect.UnimplementedHistoryServiceHandler
	page *catalog.Page
}

func (s shelf) Span(context.Context, *historyv1.SpanRequest) (*historyv1.SpanResponse, error) {
	return &historyv1.SpanResponse{Page: s.page.Encode()}, nil
}

func (m *member) listFirstSpanOf(owner *member) {
	page := new(catalog.Page)
	for height := uint64(1); height <= catalog.SpanBlocks; height++ {
		line := catalog.Line{Leaf: route.Hash{1}}
		if block, err := owner.store.Block(height); err == nil {
			line.Leaf = catalog.Leaf(block)
		}
		page.Add(line)
	}
	m.registers = func(services *connect.Server) {
		m.Register(services)
		historyv1connect.RegisterHistoryServiceHandler(services, shelf{page: page})
	}
	m.restart()
}

func TestAStateIsReplacedOnlyOnceSomethingShowsThatItsHistoryGoesOn(t *testing.T) {
	for name, prepare := range map[string]func(t *testing.T, nodes []*member, kept *ledgerv1.Block){
		"the peers' catalog": func(_ *testing.T, nodes []*member, _ *ledgerv1.Block) {
			nodes[1].listFirstSpanOf(nodes[0]) // It lies.
		},
		"their pins": func(_ *testing.T, nodes []*member, kept *ledgerv1.Block) {
			nodes[0].Node.config.Dated = func(context.Context, uint64) (int64, error) {
				return kept.GetTimeUnixMs(), nil
			}
		},
		"the archive": func(_ *testing.T, nodes []*member, kept *ledgerv1.Block) {
			nodes[0].Node.config.Vouched = func(context.Context, uint64) (*ledgerv1.Block, error) { return kept, nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, isFalse := range []bool{true, false} {
				nodes := leftBehind(t, newChain(), isFalse)
				kept, err := nodes[1].store.Block(lastOwn)
				must(t, err)
				for _, peer := range nodes[1:] {
					if name == "the peers' catalog" {
						peer.listFirstSpanOf(peer)
					}
					peer.scratch(lastOwn)
					peer.scratch(lastOwn + 1)
				}
				prepare(t, nodes, kept)
				err = nodes[0].Level(t.Context(), copiedHeight)
				isKept := nodes[0].store.Height() == lastOwn
				if isKept != isFalse || strings.Contains(fmt.Sprint(err), "another history") != isFalse {
					t.Errorf("its blocks are false: %v, its state is kept: %v, and it gives %v", isFalse, isKept, err)
				}
			}
		})
	}
}

func TestAStateIsKeptWhileNothingShowsItsNextBlock(t *testing.T) {
	nodes := leftBehind(t, newChain(), true)
	for _, peer := range nodes[1:] {
		peer.scratch(lastOwn)
		peer.scratch(lastOwn + 1)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	nodes[0].Node.config.Vouched = func(context.Context, uint64) (*ledgerv1.Block, error) {
		cancel()
		return nil, errors.New("the archive is down")
	}
	err := nodes[0].Level(ctx, copiedHeight)
	if height := nodes[0].store.Height(); height != lastOwn || !strings.Contains(fmt.Sprint(err), startAfresh) {
		t.Errorf("it ends at block %d: %v", height, err)
	}
}

// archiveUpTo has node 0 cover its gap as the peers let go of their blocks. It returns what reads their archive.
func archiveUpTo(t *testing.T, nodes []*member) func(context.Context, uint64) (*ledgerv1.Block, error) {
	archive := newLedger(t, nodes[1].chain, 1)[0]
	advance(lastOwn+1, archive)
	for _, peer := range nodes[1:] {
		peer.wipe()
	}
	_, err := nodes[0].store.Cover(copiedHeight)
	must(t, err)
	return func(_ context.Context, height uint64) (*ledgerv1.Block, error) { return archive.store.Block(height) }
}

func TestANodeKeepsItsEarlierBlocksOnlyIfTheyAreTrue(t *testing.T) {
	damaged := func(height uint64) func(*testing.T, []*member) {
		return func(_ *testing.T, nodes []*member) {
			for _, peer := range nodes[1:] {
				peer.scratch(height)
			}
		}
	}
	archived := func(t *testing.T, nodes []*member) { nodes[0].Node.config.Vouched = archiveUpTo(t, nodes) }
	for name, c := range map[string]struct {
		unchained uint64
		prepare   func(*testing.T, []*member)
	}{
		"the next is damaged":   {0, damaged(lastOwn + 1)},
		"its last is damaged":   {0, damaged(lastOwn)},
		"rules 1":               {20, func(*testing.T, []*member) {}},
		"archived":              {0, archived},
		"archived, and rules 1": {20, archived},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, isFalse := range []bool{true, false} {
				chain := newChain()
				chain.unchained = c.unchained
				nodes := copiedOver(t, chain, isFalse)
				c.prepare(t, nodes)
				for range 2 {
					err := nodes[0].Backfill(t.Context())
					if (err != nil) != isFalse || isFalse && !strings.Contains(err.Error(), "block 12 is of another") {
						t.Errorf("its blocks are false: %v, and it gives %v", isFalse, err)
					}
				}
			}
		})
	}
}

func TestANodeHasNoWholeHistoryUntilTheArchiveBearsItsBlocksOut(t *testing.T) {
	nodes := copiedOver(t, newChain(), false)
	node, archive := nodes[0], archiveUpTo(t, nodes)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	down := func(context.Context, uint64) (*ledgerv1.Block, error) {
		cancel()
		return nil, errors.New("the archive is down")
	}
	node.Node.config.Vouched = down
	if err := node.Backfill(ctx); err == nil || !strings.Contains(err.Error(), "the archive is down") {
		t.Fatalf("got %v", err)
	}
	node.Node.config.Vouched = archive
	must(t, node.Backfill(t.Context()))
	node.Node.config.Vouched = down
	must(t, node.Backfill(ctx))
}

func TestANodeGoesByItsLastBlocksTimeUntilTheArchiveAnswers(t *testing.T) {
	for name, c := range map[string]struct{ isFalse, datedAlike bool }{
		"true": {false, true}, "false": {true, false}, "false, and of the same time": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := copiedOver(t, newChain(), c.isFalse)
			node, archive := nodes[0], archiveUpTo(t, nodes)
			own, err := node.store.Block(lastOwn)
			must(t, err)
			node.Node.config.Dated = func(context.Context, uint64) (int64, error) {
				if c.datedAlike {
					return own.GetTimeUnixMs(), nil
				}
				return own.GetTimeUnixMs() - 1, nil
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			node.Node.config.Vouched = func(context.Context, uint64) (*ledgerv1.Block, error) {
				cancel()
				return nil, errors.New("the archive is down")
			}
			if err := node.Backfill(ctx); (err == nil) != c.datedAlike || ctx.Err() != nil {
				t.Fatalf("while the archive is down it gives %v", err)
			}
			node.Node.config.Vouched = archive
			if err := node.CheckSeams(t.Context()); (err != nil) != c.isFalse {
				t.Errorf("once the archive answers it gives %v", err)
			}
		})
	}
}

func TestAStoreThatIsAheadOfItsPeersMustStillHaveTheirBlocks(t *testing.T) {
	c := newChain()
	nodes, left := newLedger(t, c, 4), *c
	left.flavour, left.forkAfter, nodes[0].chain = 1, 2, &left
	advance(9, nodes[0])
	advance(5, nodes[1:]...)
	nodes[0].catchUp(1)
	if err := nodes[0].CheckTip(t.Context()); err == nil || !strings.Contains(err.Error(), "another history") {
		t.Errorf("got %v", err)
	}
	must(t, nodes[1].CheckTip(t.Context()))
}

func TestTheBlockThatWasCopiedAfterASeamProvesIt(t *testing.T) {
	nodes := newLedger(t, newChain(), 4)
	advance(3, nodes[0])
	must(t, nodes[0].noteSeam())
	advance(4, nodes[0])
	seams, err := nodes[0].seams()
	must(t, err)
	// It has no peer to ask, as if they had all let go of those blocks.
	if holds, _, err := (&session{Node: nodes[0].Node}).bearsOut(t.Context(), seams[0], false); !holds {
		t.Errorf("it does not hold: %v", err)
	}
}

// listed is a catalog that has one block's line.
type listed struct {
	Past
	block *ledgerv1.Block
}

func (l listed) Leaf(context.Context, uint64) (route.Hash, error) { return catalog.Leaf(l.block), nil }

func TestTheCatalogExposesAFalseBlockOfTheSameTimeWhileTheArchiveIsDown(t *testing.T) {
	for _, isFalse := range []bool{true, false} {
		nodes := copiedOver(t, newChain(), isFalse)
		node := nodes[0]
		own, errOwn := node.store.Block(lastOwn)
		kept, errKept := archiveUpTo(t, nodes)(t.Context(), lastOwn)
		must(t, errors.Join(errOwn, errKept))
		node.Node.config.Past = listed{block: kept}
		node.Node.config.Dated = func(context.Context, uint64) (int64, error) { return own.GetTimeUnixMs(), nil }
		if err := node.Backfill(t.Context()); (err != nil) != isFalse {
			t.Errorf("its blocks are false: %v, and it gives %v", isFalse, err)
		}
	}
}
