package history

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
)

// underNewKey opens an archive for a lone node whose identity it has not seen.
func underNewKey(t *testing.T, dir string) *archive.Archive {
	key := identity.NewKey()
	a, err := archive.Open(archive.Config{
		Dir: dir, Network: "harbour", Ledger: "port", Key: key, Nodes: []identity.PublicKey{identity.Public(key)},
	})
	must(t, err)
	return a
}

func TestDeletingTheIndexLosesNoKeyProofOrPlace(t *testing.T) {
	blocks, topics := drawChain(chainBlocks)
	for _, writer := range []string{"this release", "an earlier release"} {
		t.Run(writer, func(t *testing.T) {
			dir, d := t.TempDir(), &disk{blocks: blocks}
			config := Config{
				IndexDir: t.TempDir(), PinDir: t.TempDir(), Archive: underNewKey(t, dir),
				Needed: func() ([]uint64, error) { return []uint64{3}, nil },
			}
			n := start(t, config, d)
			awaitForgotten(t, n, d)
			n.stop()
			if writer == "an earlier release" {
				// It kept the same keys in the index.
				config.IndexDir, config.PinDir = config.PinDir, t.TempDir()
				startOn(t, config, d, nil).stop()
			}

			must(t, os.RemoveAll(config.IndexDir))
			bare := Config{IndexDir: config.IndexDir, PinDir: config.PinDir}
			if h, err := Open(bare, d, slog.Default(), nil); err == nil {
				h.Close()
				t.Error("a node started without the archive that has its blocks")
			}
			config.Archive = underNewKey(t, t.TempDir())
			n = startOn(t, config, d, nil)
			if kept, err := n.Keep(3); err != nil || kept.GetHeight() != 3 {
				t.Fatalf("the kept proof is %v: %v", kept, err)
			}
			n.Published(blocks[chainBlocks])
			until(t, "it has moved", func() bool { return !n.moving.Load() })
			n.awaitIndex(t)
			checkReads(t, n, blocks)
			checkFind(t, n, blocks, topics)
		})
	}
}

func TestADamagedIndexHidesNoCallAndIsMadeAgain(t *testing.T) {
	blocks, topics := drawChain(100 * SpanBlocks)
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
	for height, its := range topics[:10*SpanBlocks] {
		for _, topic := range its {
			for _, q := range topic.questions() {
				found := n.Find(&ledgerv1.FindRequest{
					From: uint64(height), To: uint64(height), Incoming: q.incoming, RolledBack: q.rolledBack,
					Services: []string{q.service}, Peer: q.peer,
				})
				if len(found.GetHeights()) != 1 {
					t.Fatalf("asked for %v, it leaves out block %d", q, height)
				}
			}
		}
		if len(n.warnings) > 0 {
			break
		}
	}
	n.awaitLog(t, "is failing")
	n.stop()
	n = start(t, config, d)
	n.awaitIndex(t)
	checkFind(t, n, blocks, topics)
}

func TestThreeNodesWithNoPinsDoNotWaitForTheFourth(t *testing.T) {
	g := newGroup(t)
	d := &disk{blocks: g.blocks}
	awaitForgotten(t, start(t, Config{Archive: g.archiveOf(0)}, d), d)
	must(t, g.listeners[3].Close())
	var nodes []*node
	for rank := range 3 {
		n, _ := g.start(rank, forgettable)
		nodes = append(nodes, n)
	}
	for _, n := range nodes {
		g.checkServes(n)
	}
}

// A drill's blocks follow each other as well as the ledger's do.
func TestANodeWithNoPinsBelievesNoOtherHistory(t *testing.T) {
	history := func(name string) []*ledgerv1.Block {
		blocks, _ := drawChain(chainBlocks)
		for _, block := range blocks[1:] {
			block.Seed = []byte(name)
		}
		return blocks
	}
	config := Config{Follows: func(previous, block *ledgerv1.Block) error {
		if previous != nil && string(previous.GetSeed()) != string(block.GetSeed()) {
			return errors.New("it follows another")
		}
		return nil
	}}
	dir, own := t.TempDir(), history("own")
	for _, blocks := range [][]*ledgerv1.Block{own, history("drill")} {
		d := &disk{blocks: blocks}
		awaitForgotten(t, start(t, Config{Archive: openArchive(t, dir)}, d), d)
	}
	config.Archive = openArchive(t, dir)
	checkReads(t, start(t, config, &disk{blocks: own, forgotten: forgettable}), own)

	stranger := start(t, config, &disk{blocks: history("refounded"), forgotten: forgettable})
	if block, err := stranger.Block(t.Context(), 1); !errors.Is(err, ErrLost) {
		t.Errorf("with only other histories in the archive, block 1 is %v: %v", block, err)
	}
}
