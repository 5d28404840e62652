package history

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// unchained stands for a simulated ledger's check, which any two blocks pass.
func unchained(_, _ *ledgerv1.Block) error { return nil }

// remade returns a chain whose blocks after a height are made anew, so many hours later.
func remade(blocks []*ledgerv1.Block, after uint64, hours int64) []*ledgerv1.Block {
	blocks = slices.Clone(blocks)
	for height := after + 1; height < uint64(len(blocks)); height++ {
		blocks[height] = proto.CloneOf(blocks[height])
		blocks[height].TimeUnixMs += hours * 3_600_000
		blocks[height].Seed = fmt.Append(nil, hours)
	}
	return blocks
}

func TestALoneNodeWithNoPinsServesNothingOfAFalseHistory(t *testing.T) {
	const putBackTo = 10
	for name, ends := range map[string]struct{ truth, falsehood uint64 }{
		"the false one is shorter":      {2*SpanBlocks + 20, SpanBlocks + 20},
		"the false one is longer":       {SpanBlocks + 20, 4*SpanBlocks + 20},
		"the true one ends with a span": {2 * SpanBlocks, 3 * SpanBlocks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, truePins := t.TempDir(), t.TempDir()
			run := func(pins string, blocks []*ledgerv1.Block, end uint64) (*node, *disk) {
				d := &disk{blocks: blocks}
				n := startOn(t, Config{Archive: openArchive(t, dir), PinDir: pins, Follows: unchained}, d, blocks[end])
				until(t, "it has archived", func() bool { return n.archived.Load() == end/SpanBlocks })
				return n, d
			}
			blocks, _ := drawChain(chainBlocks)
			n, _ := run(truePins, blocks, ends.truth)
			n.stop()
			n, _ = run("", remade(blocks, putBackTo, 1), ends.falsehood)
			n.stop()
			blocks = remade(blocks, ends.truth, 2)
			n, d := run(truePins, blocks, chainBlocks)
			awaitForgotten(t, n, d)
			n.stop()
			checkReads(t, start(t, Config{Archive: openArchive(t, dir), Follows: unchained}, d), blocks)
		})
	}
}

func TestALostObjectCostsALoneNodeWithNoPinsOnlyItsBlocks(t *testing.T) {
	dir := t.TempDir()
	_, d := archivedIn(t, dir)
	must(t, os.Remove(objects(dir, "blocks")[1]))
	n := start(t, Config{Archive: openArchive(t, dir), Follows: unchained}, d)
	if block, err := n.Block(t.Context(), 1); err != nil || !alike(block, d.blocks[1]) {
		t.Fatalf("an earlier block is %v: %v", block, err)
	}
	if _, err := n.Block(t.Context(), firstOf(1)); !errors.Is(err, ErrLost) {
		t.Errorf("a lost block gave %v", err)
	}
	awaitForgotten(t, n, d)
}
