package history

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// archivedIn returns a stopped node's configuration and disk, once its old blocks are only in a directory.
func archivedIn(t *testing.T, dir string) (Config, *disk) {
	blocks, _ := drawChain(chainBlocks)
	config, d := Config{PinDir: t.TempDir(), Archive: openArchive(t, dir)}, &disk{blocks: blocks}
	n := start(t, config, d)
	awaitForgotten(t, n, d)
	n.stop()
	return config, d
}

func (n *node) awaitLog(t *testing.T, words string) (line string) {
	t.Helper()
	until(t, "it logs "+words, func() bool {
		select {
		case line = <-n.warnings:
		default:
		}
		return strings.Contains(line, words)
	})
	return line
}

func TestAMoveReplacesAnObjectThatWasCopiedInPart(t *testing.T) {
	old, next := t.TempDir(), t.TempDir()
	config, d := archivedIn(t, old)
	must(t, os.CopyFS(next, os.DirFS(old)))
	must(t, os.Truncate(objects(next, "blocks")[0], 100))
	config.Archive = openArchive(t, next)
	n := start(t, config, d)
	n.awaitLog(t, "the archive has moved")
	must(t, os.RemoveAll(old))
	checkReads(t, n, d.blocks)
}

func TestAMoveIsNotOverWhileAnObjectIsLost(t *testing.T) {
	old, next := t.TempDir(), t.TempDir()
	config, d := archivedIn(t, old)
	lost := objects(old, "blocks")[0]
	must(t, os.Rename(lost, lost+".version"))
	config.Archive = openArchive(t, next)
	n := start(t, config, d)
	if line := n.awaitLog(t, "former place"); !strings.Contains(line, filepath.Base(lost)) {
		t.Fatalf("it said %s", line)
	}
	until(t, "it has moved the rest", func() bool { return n.unmovedFrom.Load() == 1 })
	if _, err := n.Block(t.Context(), 1); !errors.Is(err, ErrLost) {
		t.Errorf("a lost block gave %v", err)
	}
	if _, err := n.Block(t.Context(), firstOf(1)); err != nil {
		t.Errorf("a later block gave %v", err)
	}
	n.stop()

	must(t, os.Rename(lost+".version", lost))
	n = start(t, config, d)
	n.awaitLog(t, "the archive has moved")
	must(t, os.RemoveAll(old))
	checkReads(t, n, d.blocks)
}

func TestABlockThatIsYetToMoveIsReadFromTheFormerPlace(t *testing.T) {
	config, d := archivedIn(t, t.TempDir())
	next := t.TempDir()
	config.Archive = openArchive(t, next)
	// The new place answers, and takes no object.
	must(t, os.Symlink("absent", filepath.Join(next, "port")))
	checkReads(t, start(t, config, d), d.blocks)
}

// hoarding is a disk that frees nothing.
type hoarding struct{ *disk }

func (hoarding) Cover(uint64) (uint64, error) { return 0, nil }

func TestAMoveFromAPlaceThatIsGoneEndsIfTheNodeHasEveryBlock(t *testing.T) {
	old, next := t.TempDir(), t.TempDir()
	config, d := archivedIn(t, old)
	must(t, os.RemoveAll(old))
	config.Archive = openArchive(t, next)
	n := startOn(t, config, hoarding{&disk{blocks: d.blocks}}, d.blocks[chainBlocks])
	n.awaitLog(t, "the archive has moved")
	n.stop()
	checkReads(t, start(t, Config{Archive: config.Archive}, d), d.blocks)
}
