package history

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Of a chain this long, a node forgets the blocks up to forgettable.
const (
	chainBlocks = 5*SpanBlocks + 8
	forgettable = chainBlocks - keptBlocks
)

func awaitForgotten(t *testing.T, n *node, d *disk) {
	t.Helper()
	until(t, "all is archived", func() bool {
		return d.gone() == forgettable && n.archived.Load() == chainBlocks/SpanBlocks
	})
}

func checkReads(t *testing.T, n *node, blocks []*ledgerv1.Block) {
	t.Helper()
	for _, want := range blocks[1:] {
		if got, err := n.Block(t.Context(), want.Height); err != nil || !alike(got, want) || got.Attestation == nil {
			t.Fatalf("block %d came back as %v: %v", want.Height, got, err)
		}
	}
}

func objects(dir, kind string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, "port", "*", "*."+kind))
	return paths
}

func TestOneCopyServesEveryNodeAndOneThatComesEmpty(t *testing.T) {
	blocks, topics := drawChain(chainBlocks)
	dir := t.TempDir()
	// The first is not the first in rank, which is down. The last has only the blocks since it came back.
	for rank, d := range []*disk{{blocks: blocks}, {blocks: blocks}, {blocks: blocks, forgotten: 2*SpanBlocks + 5}} {
		n := start(t, Config{Archive: openArchive(t, dir), Rank: 1 - min(rank, 1)}, d)
		awaitForgotten(t, n, d)
		n.awaitIndex(t)
		checkReads(t, n, blocks)
		checkFind(t, n, blocks, topics)
	}
	if parts := objects(dir, "blocks"); len(parts) != chainBlocks/SpanBlocks {
		t.Errorf("the parts are %q", parts)
	}
}

func TestNothingLeavesANodeWhileTheArchiveIsDown(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	dir, d := filepath.Join(t.TempDir(), "unmounted"), &disk{blocks: blocks}
	n := start(t, Config{Archive: openArchive(t, dir)}, d)
	if warning := <-n.warnings; !strings.Contains(warning, "blocks stay on this node") || d.gone() != 0 {
		t.Fatalf("it forgot %d blocks, and said %s", d.gone(), warning)
	}
	must(t, os.Mkdir(dir, 0o700))
	awaitForgotten(t, n, d)
	checkReads(t, n, blocks)
}

func TestANodeKeepsWhatTheArchiveHasWrong(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	verify := func(block *ledgerv1.Block) error {
		if string(block.Attestation) == "spoiled" {
			return errors.New("no quorum")
		}
		return nil
	}
	for name, forge := range map[string]func(forged []*ledgerv1.Block, whole *summary){
		"block":       func(forged []*ledgerv1.Block, _ *summary) { forged[9].Results = []byte("other") },
		"block 11":    func(forged []*ledgerv1.Block, _ *summary) { forged[10].Seed = []byte("other") },
		"attestation": func(forged []*ledgerv1.Block, _ *summary) { forged[9].Attestation = []byte("spoiled") },
		"summary":     func(_ []*ledgerv1.Block, whole *summary) { clear(whole.blocks) },
	} {
		forged, whole := slices.Clone(blocks[1:1+SpanBlocks]), newSummary()
		for i, block := range forged {
			forged[i] = proto.CloneOf(block)
			must(t, whole.add(block))
		}
		forge(forged, whole)
		a, d := openArchive(t, t.TempDir()), &disk{blocks: blocks}
		writer := a.Begin(1)
		for _, block := range forged {
			must(t, writer.Add(t.Context(), block))
		}
		must(t, writer.Finish(t.Context(), whole.encode()))
		if warning := <-start(t, Config{Archive: a, Verify: verify}, d).warnings; !strings.Contains(warning,
			"another "+name) || d.gone() != 0 {
			t.Errorf("it forgot %d blocks, and said %s", d.gone(), warning)
		}
	}
}

func TestAfterArchiving(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	dir, d, config := t.TempDir(), &disk{blocks: blocks}, Config{IndexDir: t.TempDir()}
	config.Archive = openArchive(t, dir)
	n := start(t, config, d)
	awaitForgotten(t, n, d)
	until(t, "an archived block is kept", func() bool { _, err := n.Keep(3); return err == nil })
	n.stop()

	if _, err := Open(Config{IndexDir: config.IndexDir}, d, slog.Default(), nil); err == nil {
		t.Error("a node started without the archive that has its blocks")
	}
	config.Archive = openArchive(t, dir)
	n = start(t, config, d)
	must(t, os.Remove(objects(dir, "blocks")[1]))
	if _, err := n.Block(t.Context(), SpanBlocks+1); !errors.Is(err, ErrLost) {
		t.Errorf("a missing object gave %v", err)
	}
	must(t, os.RemoveAll(dir))
	if _, err := n.Block(t.Context(), 1); !errors.Is(err, ErrOutOfReach) {
		t.Errorf("an archive that is down gave %v", err)
	}
	if kept, err := n.Keep(3); err != nil || kept.Statements[0][0] != 3 || kept.Attestation == nil {
		t.Errorf("with the archive down, the kept block is %v: %v", kept, err)
	}
}
