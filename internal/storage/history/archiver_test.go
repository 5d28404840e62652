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
	"tidewater.example/ferry/internal/storage/archive"
)

// Of a chain this long, a node forgets the blocks up to forgettable.
const (
	chainBlocks = 5*SpanBlocks + 8
	forgettable = (chainBlocks + SpanBlocks - keptBlocks) / SpanBlocks * SpanBlocks
)

func awaitForgotten(t *testing.T, n *node, d *disk) {
	t.Helper()
	until(t, "all is archived", func() bool {
		return d.gone() == forgettable && n.archived.Load() == chainBlocks/SpanBlocks
	})
}

// archivedAlone returns the archive's directory and the disk that a lone node leaves once it has archived all.
func archivedAlone(t *testing.T, blocks []*ledgerv1.Block) (string, *disk) {
	dir, d := t.TempDir(), &disk{blocks: blocks}
	n := start(t, Config{Archive: openArchive(t, dir)}, d)
	awaitForgotten(t, n, d)
	n.stop()
	return dir, d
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

func verifyUnspoiled(block *ledgerv1.Block) error {
	if string(block.Attestation) == "spoiled" {
		return errors.New("no quorum")
	}
	return nil
}

// forgeFirstSpan puts a changed copy of the first span where every node looks first.
func forgeFirstSpan(
	t *testing.T, a *archive.Archive, blocks []*ledgerv1.Block, forge func([]*ledgerv1.Block, *summary),
) archive.Manifest {
	forged, whole := slices.Clone(blocks[1:1+SpanBlocks]), newSummary()
	for i, block := range forged {
		forged[i] = proto.CloneOf(block)
		forged[i].Attestation = []byte("sound")
		must(t, whole.add(block))
	}
	forge(forged, whole)
	writer := a.Begin(1)
	for _, block := range forged {
		must(t, writer.Add(t.Context(), block))
	}
	must(t, writer.Finish(t.Context(), whole.encode()))
	must(t, a.Put(t.Context(), writer.Manifest(), 0))
	return writer.Manifest()
}

var forgeries = map[string]func(forged []*ledgerv1.Block, whole *summary){
	"block":       func(forged []*ledgerv1.Block, _ *summary) { forged[9].Results = []byte("other") },
	"block 11":    func(forged []*ledgerv1.Block, _ *summary) { forged[10].Seed = []byte("other") },
	"attestation": func(forged []*ledgerv1.Block, _ *summary) { forged[9].Attestation = []byte("spoiled") },
	"summary":     func(_ []*ledgerv1.Block, whole *summary) { clear(whole.blocks) },
}

func TestANodeWritesAgainWhatTheArchiveHasWrong(t *testing.T) {
	blocks, topics := drawChain(chainBlocks)
	for name, forge := range forgeries {
		a, d := openArchive(t, t.TempDir()), &disk{blocks: blocks}
		forgeFirstSpan(t, a, blocks, forge)
		config := Config{Archive: a, Verify: verifyUnspoiled}
		n := start(t, config, d)
		if warning := <-n.warnings; !strings.Contains(warning, "another "+name) {
			t.Errorf("it said %s", warning)
		}
		awaitForgotten(t, n, d)
		n.awaitIndex(t)
		checkReads(t, n, blocks)
		checkFind(t, n, blocks, topics)
		var copies []*ledgerv1.Block
		for block, err := range config.Archived(t.Context(), 10) {
			if err == nil && block.GetHeight() == 10 {
				copies = append(copies, block)
			}
		}
		if len(copies) != 2 || !alike(copies[1], blocks[10]) {
			t.Errorf("the archive has the copies %v", copies)
		}
	}
}

func TestANodeKeepsWhatTheArchiveHasWrongUntilItCanWrite(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	for name, forge := range forgeries {
		dir, d := t.TempDir(), &disk{blocks: blocks}
		a := openArchive(t, dir)
		forgeFirstSpan(t, a, blocks, forge)
		// This takes the place of the node's own manifest.
		inTheWay := strings.TrimSuffix(objects(dir, "manifest")[0], "manifest") + "1.manifest"
		must(t, os.Mkdir(inTheWay, 0o700))
		n := start(t, Config{Archive: a, Verify: verifyUnspoiled}, d)
		until(t, "it fails to write", func() bool { return strings.Contains(<-n.warnings, "blocks stay on this node") })
		if d.gone() != 0 {
			t.Errorf("with another %s in the archive, it forgot %d blocks", name, d.gone())
		}
		must(t, os.Remove(inTheWay))
		awaitForgotten(t, n, d)
		checkReads(t, n, blocks)
	}
}

func TestAnEmptyNodeNamesAManifestThatIsLost(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	dir, d := archivedAlone(t, blocks)
	must(t, os.Remove(objects(dir, "manifest")[1]))
	_, err := start(t, Config{Archive: openArchive(t, dir)}, d).Block(t.Context(), SpanBlocks+1)
	if !errors.Is(err, ErrLost) || !strings.Contains(err.Error(), "the manifest of blocks 65 to 128") {
		t.Errorf("a missing manifest gave %v", err)
	}
}

func TestANodeDeletesNothingThatTheArchiveHasLost(t *testing.T) {
	blocks, _ := drawChain(chainBlocks)
	for name, forgotten := range map[string]uint64{"it writes a whole span again": 0, "it keeps part of one": 8} {
		t.Run(name, func(t *testing.T) {
			dir, d := t.TempDir(), &disk{blocks: blocks, firstFileEnd: &forgotten}
			n := startOn(t, Config{Archive: openArchive(t, dir)}, d, blocks[keptBlocks])
			until(t, "three spans are archived", func() bool {
				return n.archived.Load() == 3 && d.covered.Load() > 0 && d.gone() == forgotten
			})
			backup := filepath.Join(t.TempDir(), "backup")
			must(t, os.Rename(filepath.Join(dir, "port"), backup))
			n.Published(blocks[chainBlocks])
			if forgotten > 0 {
				until(t, "it warns", func() bool { return strings.Contains(<-n.warnings, "restore its objects") })
				if d.gone() != forgotten || n.lostFrom.Load() != 1 {
					t.Fatalf("it let go of %d blocks", d.gone())
				}
				lost, _ := filepath.Glob(filepath.Join(backup, "*", "*.blocks"))
				must(t, os.Rename(lost[0], filepath.Join(dir, "port", lost[0][len(backup):])))
			}
			awaitForgotten(t, n, d)
			checkReads(t, start(t, Config{Archive: openArchive(t, dir)}, d), blocks)
		})
	}
}

// withAndWithoutIndex runs a test whose node keeps its index over a restart, and one whose node loses it.
func withAndWithoutIndex(t *testing.T, test func(t *testing.T, index string)) {
	t.Run("index kept", func(t *testing.T) { test(t, t.TempDir()) })
	t.Run("index lost", func(t *testing.T) { test(t, "") })
}

func TestAnArchiveMovesWhileItGrows(t *testing.T) { withAndWithoutIndex(t, moveWhileGrowing) }

func moveWhileGrowing(t *testing.T, index string) {
	blocks, _ := drawChain(chainBlocks)
	old, next, d, pins := filepath.Join(t.TempDir(), "old"), t.TempDir(), &disk{blocks: blocks}, t.TempDir()
	must(t, os.Mkdir(old, 0o700))
	n := start(t, Config{IndexDir: index, PinDir: pins, Archive: openArchive(t, old)}, d)
	awaitForgotten(t, n, d)
	n.stop()

	must(t, os.Rename(old, old+".down"))
	n = start(t, Config{IndexDir: index, PinDir: pins, Archive: openArchive(t, next)}, d)
	if _, err := n.Block(t.Context(), 1); !errors.Is(err, ErrOutOfReach) {
		t.Errorf("a block that is yet to move gave %v", err)
	}
	must(t, os.Rename(old+".down", old))
	until(t, "it has moved", func() bool { return !n.moving.Load() })
	must(t, os.RemoveAll(old))
	checkReads(t, n, blocks)
	checkReads(t, start(t, Config{Archive: openArchive(t, next)}, d), blocks)
}

func TestAfterArchiving(t *testing.T) { withAndWithoutIndex(t, restartAfterArchiving) }

func restartAfterArchiving(t *testing.T, index string) {
	blocks, _ := drawChain(chainBlocks)
	dir, d, config := t.TempDir(), &disk{blocks: blocks}, Config{IndexDir: index, PinDir: t.TempDir()}
	config.Archive, config.Needed = openArchive(t, dir), func() ([]uint64, error) { return []uint64{3}, nil }
	n := start(t, config, d)
	awaitForgotten(t, n, d)
	n.stop()

	if _, err := Open(Config{IndexDir: index, PinDir: config.PinDir}, d, slog.Default(), nil); err == nil {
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

// The second release pinned no summaries, and a node publishes what it has pinned.
func TestATrueCopyWithNoSummaryIsNotWrittenAgain(t *testing.T) {
	blocks, topics := drawChain(chainBlocks)
	a, d := openArchive(t, t.TempDir()), &disk{blocks: blocks}
	bare := forgeFirstSpan(t, a, blocks, func([]*ledgerv1.Block, *summary) {})
	bare.Note = nil
	must(t, a.Put(t.Context(), bare, 0))
	n := start(t, Config{Archive: a, Verify: verifyUnspoiled}, d)
	awaitForgotten(t, n, d)
	n.awaitIndex(t)
	checkReads(t, n, blocks)
	checkFind(t, n, blocks, topics)
	copies, err := offered(t.Context(), a, 0)
	must(t, err)
	if len(copies) != 1 || len(n.warnings) > 0 {
		t.Errorf("the archive has %d copies, and the node gave %d warnings", len(copies), len(n.warnings))
	}
}
