package history

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
)

// group is a ledger's four nodes, which share an archive and no secret.
type group struct {
	t      *testing.T
	dir    string
	blocks []*ledgerv1.Block
	topics [][]topic
	keys   []ed25519.PrivateKey
	// places are the nodes' addresses, where they listen from when they start.
	places    []ledger.Node
	listeners []net.Listener
	needed    atomic.Pointer[[]uint64]
	// secret is given to the nodes that start from now on.
	secret string
	// unversioned says that any node could destroy what the archive has.
	unversioned bool
	follows     func(previous, block *ledgerv1.Block) error
}

func newGroup(t *testing.T) *group {
	g := &group{t: t, dir: t.TempDir()}
	g.blocks, g.topics = drawChain(chainBlocks)
	g.follows = g.isAsDrawn
	g.needed.Store(&[]uint64{3})
	for range 4 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		key := identity.NewKey()
		g.keys, g.listeners = append(g.keys, key), append(g.listeners, listener)
		g.places = append(g.places, ledger.Node{Address: listener.Addr().String(), Key: identity.Public(key)})
	}
	return g
}

func (g *group) archiveOf(rank int) *archive.Archive {
	config := archive.Config{Dir: g.dir, Network: "harbour", Ledger: "port", Key: g.keys[rank], Secret: g.secret}
	for _, place := range g.places {
		config.Nodes = append(config.Nodes, place.Key)
	}
	a, err := archive.Open(config)
	must(g.t, err)
	return a
}

func (g *group) isAsDrawn(previous, block *ledgerv1.Block) error {
	if previous.GetHeight()+1 != block.Height || !alike(block, g.blocks[block.Height]) {
		return errors.New("not what was stated")
	}
	return nil
}

// start runs a node that lacks the blocks up to a height.
func (g *group) start(rank int, forgotten uint64) (*node, *disk) {
	d := &disk{blocks: g.blocks, forgotten: forgotten}
	return g.startOn(rank, d), d
}

func (g *group) startOn(rank int, d Local) *node { return g.startWithPins(rank, d, g.t.TempDir()) }

func (g *group) startWithPins(rank int, d Local, pinDir string) *node {
	n := startOn(g.t, Config{
		PinDir: pinDir, Archive: g.archiveOf(rank), Rank: rank, Key: g.keys[rank], Verify: verifyUnspoiled,
		Versioned: !g.unversioned,
		Siblings:  slices.Delete(slices.Clone(g.places), rank, rank+1),
		Needed:    func() ([]uint64, error) { return slices.Clone(*g.needed.Load()), nil },
		Follows:   g.follows,
	}, d, g.blocks[chainBlocks])
	server := connect.NewServer()
	n.Register(server)
	ctx, stop := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = rpcserver.Serve(ctx, g.listeners[rank], server, rpcserver.ServerConfig{Key: g.keys[rank]})
	})
	g.t.Cleanup(func() { stop(); serving.Wait() })
	return n
}

// startThree returns once three nodes have archived all that they can.
func (g *group) startThree() (nodes []*node) {
	for rank := range 3 {
		n, d := g.start(rank, 0)
		awaitForgotten(g.t, n, d)
		nodes = append(nodes, n)
	}
	return nodes
}

func (g *group) checkServes(n *node) {
	g.t.Helper()
	n.awaitIndex(g.t)
	checkReads(g.t, n, g.blocks)
	checkFind(g.t, n, g.blocks, g.topics)
}

func TestP3AnEmptyNodeBelievesNeitherTheArchiveNorOneSibling(t *testing.T) {
	for name, forge := range forgeries {
		for _, copies := range []string{"one true copy", "two true copies"} {
			t.Run(name+", "+copies, func(t *testing.T) {
				t.Parallel()
				g := newGroup(t)
				nodes := g.startThree()
				if copies == "two true copies" {
					second := forgeFirstSpan(t, g.archiveOf(1), g.blocks, func([]*ledgerv1.Block, *summary) {})
					must(t, nodes[1].pins.pin(0, second))
				}
				must(t, nodes[0].pins.pin(0, forgeFirstSpan(t, g.archiveOf(0), g.blocks, forge)))
				empty, _ := g.start(3, 2*SpanBlocks)
				g.checkServes(empty)
			})
		}
	}
}

func TestNodesThatAllLostTheirIndexesGoByTheBlocksOwnProofs(t *testing.T) {
	g := newGroup(t)
	d := &disk{blocks: g.blocks}
	writer := start(t, Config{Archive: g.archiveOf(0)}, d)
	awaitForgotten(t, writer, d)
	writer.stop()
	sound, err := offered(t.Context(), g.archiveOf(0), 0)
	must(t, err)
	forgeFirstSpan(t, g.archiveOf(3), g.blocks, forgeries["block"])
	must(t, g.archiveOf(0).Publish(t.Context(), sound[0]))

	var nodes []*node
	for rank := range 4 {
		n, _ := g.start(rank, forgettable)
		nodes = append(nodes, n)
	}
	for _, n := range nodes {
		g.checkServes(n)
	}
}

func TestAReturningNodeNeedsNoArchive(t *testing.T) {
	for name, forgotten := range map[string]uint64{"empty": 2*SpanBlocks + 5, "old": 0} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			nodes := g.startThree()
			must(t, nodes[0].keep(&ledgerv1.Block{Height: 3, Statements: [][]byte{[]byte("forged")}}))
			must(t, os.Rename(g.dir, g.dir+".down"))
			n, d := g.start(3, forgotten)
			until(t, "it has covered the gap", func() bool { return d.covered.Load() == forgettable })
			if kept, err := n.Keep(3); err != nil || !slices.Equal(kept.Statements[0], g.blocks[3].Statements[0]) {
				t.Errorf("the needed proof is %v: %v", kept, err)
			}
			n.awaitIndex(t)
			checkFind(t, n, g.blocks, g.topics)
			if d.gone() != forgotten {
				t.Errorf("with the archive down, it let go of %d blocks", d.gone())
			}
			must(t, os.Rename(g.dir+".down", g.dir))
			g.checkServes(n)
		})
	}
}

func TestANodeWithoutTheSharedSecretFindsNothingWrong(t *testing.T) {
	g := newGroup(t)
	g.secret = "a secret of more than 26 characters"
	g.startThree()
	written := objects(g.dir, "blocks")
	g.secret = ""
	n, d := g.start(3, 0)
	awaitForgotten(t, n, d)
	g.checkServes(n)
	for len(n.warnings) > 0 {
		if warning := <-n.warnings; strings.Contains(warning, "wrong copy") {
			t.Errorf("it said %s", warning)
		}
	}
	if now := objects(g.dir, "blocks"); !slices.Equal(now, written) {
		t.Errorf("the archive had %q, and has %q", written, now)
	}
}

func TestSparesThatNeverRanDoNotShutOutAnEmptyNode(t *testing.T) {
	g := newGroup(t)
	g.startThree()
	spare := g.places[3]
	must(t, g.listeners[3].Close())
	g.checkServes(start(t, Config{
		Archive: g.archiveOf(3), Key: g.keys[3], Witnesses: func() int { return 3 }, Versioned: true,
		Siblings: slices.Concat(g.places[:3], slices.Repeat([]ledger.Node{spare}, 6)),
	}, &disk{blocks: g.blocks, forgotten: 2 * SpanBlocks}))
}

func TestAProofIsKeptOnlyWhileItIsNeeded(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	d, needed := &disk{blocks: blocks}, new(atomic.Uint64)
	needed.Store(3)
	n := startOn(t, Config{
		Archive: openArchive(t, t.TempDir()), Needed: func() ([]uint64, error) { return []uint64{needed.Load()}, nil },
	}, d, blocks[keptBlocks])
	until(t, "the first blocks have left", func() bool { return d.gone() == SpanBlocks })
	needed.Store(SpanBlocks + 1)
	n.Published(blocks[chainBlocks])
	awaitForgotten(t, n, d)
	if kept, err := n.pins.numbers(keptKind); len(kept) != 1 || !kept[SpanBlocks+1] {
		t.Errorf("it keeps the proofs of %v: %v", kept, err)
	}
}

func TestP7AStrangerIsToldNoKey(t *testing.T) {
	g := newGroup(t)
	n, d := g.start(0, 0)
	awaitForgotten(t, n, d)
	for key, allowed := range map[*ed25519.PrivateKey]bool{&g.keys[1]: true, new(identity.NewKey()): false} {
		asker := startOn(t, Config{Siblings: g.places[:1], Key: *key}, d, nil)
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

func TestAnyPresentNodesKeyOpensWhatTheFoundersArchived(t *testing.T) {
	g := newGroup(t)
	g.startThree()
	heir, _ := g.start(3, 2*SpanBlocks)
	g.checkServes(heir)
	heir.stop()

	// The heir's pins outlive the founders, and then its own key changes too.
	key, pins, d := identity.NewKey(), heir.config.PinDir, &disk{blocks: g.blocks, forgotten: forgettable}
	alone, err := archive.Open(archive.Config{
		Dir: g.dir, Network: "harbour", Ledger: "port", Key: key, Nodes: []identity.PublicKey{identity.Public(key)},
	})
	must(t, err)
	n := start(t, Config{PinDir: pins, Archive: alone}, d)
	until(t, "the last span has a manifest for the new key", func() bool {
		manifests, err := offered(t.Context(), alone, chainBlocks/SpanBlocks-1)
		return err == nil && len(manifests) > 0
	})
	n.stop()
	g.checkServes(start(t, Config{Archive: alone}, d))
}
