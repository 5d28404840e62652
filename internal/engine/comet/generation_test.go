package comet_test

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/storage/store"
)

// follow does for a node that takes its siblings' generation what its process does.
func (c *cluster) follow(node int) {
	c.t.Helper()
	c.until("the node takes the generation", c.ended[node].Load)
	if err := c.tryStop(node); !errors.Is(err, comet.ErrNewGeneration) {
		c.t.Fatalf("node %d ended with: %v", node, err)
	}
	c.start(node)
}

// Promise 1: node 0 is the first that a copy would ask, and its history is the longer.
func TestEmptyNodesCopyTheHistoryThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	for name, empty := range map[string][]int{"two of them": {1, 2}, "one": {1}} {
		t.Run(name, func(t *testing.T) {
			c := tracedCluster(t)
			_, putBack := c.runFalseHistory(20, c.snapshot)
			for node := 1; node < 4; node++ {
				if putBack[node](); slices.Contains(empty, node) {
					c.wipe(node)
				}
			}
			c.vouch(1, 2, 3)
			c.start(c.all()...)
			c.audit(1, c.save(1))

			// The false node needs no command, though it has voted and its machine remembers later blocks.
			c.wantHeld(0, "move its data directory and its watermark aside")
			c.stop(0)
			c.check(errors.Join(os.RemoveAll(c.data(0)), os.Remove(c.watermark(0))))
			c.start(0)
			c.follow(0)
			c.firstAnswer(0)
			c.stop(3)
			c.audit(0, c.save(0))
		})
	}
}

func TestANodeThatMissedARestoreFollowsIt(t *testing.T) {
	c := tracedCluster(t, whenIdle)
	c.settle()
	c.stop(3)
	last := c.save(0)
	c.blocks(2, last, last)
	c.stop(1, 2, 0)
	putBack := c.backUp(1)
	g := c.restore(0, 1)
	c.start(c.all()...)
	c.follow(2)
	c.follow(3)
	c.audit(3, c.save(3))
	first := c.blocks(3, g.Height+1, g.Height+1)[0]
	if !slices.ContainsFunc(first.Statements, generation.Topic.Matches) {
		t.Error("the history does not record the recovery")
	}

	// Data from before the recovery is only old.
	c.stop(1)
	putBack()
	c.start(1)
	c.save(1)
}

// Promise 1: the only copy of the last block has lost its attestation, so nothing proves it.
func TestARestoredLedgerWaitsBesideANodeThatHasALaterBlock(t *testing.T) {
	c := tracedCluster(t, whenIdle)
	c.settle()
	c.stop(0)
	c.save(3)
	c.stop(1, 2, 3)
	c.wipe(1)
	c.wipe(2)
	c.restore(0, 1, 2)
	c.start(3)
	for node := range 3 {
		c.start(node)
		c.wantHeld(node, "node bank.node3, of generation 0, has a later block")
	}
	c.stop(c.all()...)
	c.restore(3, 0, 1, 2)
	c.start(c.all()...)
	c.audit(0, c.save(0))
}

func TestANodeThatWasVouchedForAloneSaysSo(t *testing.T) {
	c := tracedCluster(t, whenIdle)
	c.settle()
	c.stop(0)
	g := c.vouch(0)
	c.save(1)
	c.start(0)
	c.wantHeld(0, "ferry vouch bank --generation "+g.String())
}

func TestAVouchChoosesNoHistoryForItsOperator(t *testing.T) {
	c := tracedCluster(t)
	_, putBack := c.runFalseHistory(3, c.snapshot)
	putFalseBack := c.backUp(1)
	putBack[1]()
	refuses := func(named generation.Generation, words string) {
		t.Helper()
		_, err := comet.AfterVouch(c.stopped(0, 1), named, time.Now().UnixMilli())
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("want %q, and got: %v", words, err)
		}
	}
	refuses(generation.Generation{}, "bank.node0 and bank.node1 have two histories")
	g := c.vouch(1)
	refuses(g, "the data of bank.node0")
	c.check(os.RemoveAll(c.data(0)))
	refuses(g, "the watermark of bank.node0")

	putFalseBack()
	if err := c.tryStart(1); err == nil || !strings.Contains(err.Error(), "of another history than generation") {
		t.Errorf("false data beside a true watermark: %v", err)
	}
}

// A restore fills gaps from such a log.
func TestTheLogOfANodeThatCaughtUpHasEveryAttestationButTheLast(t *testing.T) {
	c := newCluster(t, 4, nil)
	c.settle()
	c.stop(0)
	far := c.save(1) + 20
	c.blocks(1, far, far)
	c.start(0)
	c.firstAnswer(0)
	c.stop(0)
	c.check(os.Truncate(filepath.Join(c.data(0), "ledger", "history"), 0))

	blocks, err := store.Open(filepath.Join(c.data(0), "ledger"), store.Options{})
	c.check(err)
	defer blocks.Close()
	attested := comet.AttestedInLog(blocks)
	for height := uint64(1); height < blocks.Height(); height++ {
		if attested[height] == nil {
			t.Errorf("it lacks that of block %d, of %d", height, blocks.Height())
		}
	}
}

// Otherwise the search for later blocks would pass over true ones.
func TestEveryBlockOfAGenerationIsDatedAfterItsVouch(t *testing.T) {
	c := newCluster(t, 1, whenIdle)
	c.save(0)
	c.stop(0)
	node := c.stopped(0)
	g, err := comet.AfterVouch(node, generation.Generation{}, time.Now().Add(time.Hour).UnixMilli())
	c.check(errors.Join(err, comet.Enter(node[0].Config, g, node[0].Mark.Height)))
	// The votes for the base are not needed, and the data alone is enough to name the generation.
	c.check(os.RemoveAll(filepath.Join(c.data(0), "consensus")))
	c.check(os.Remove(filepath.Join(filepath.Dir(c.watermark(0)), generation.File)))
	c.start(0)
	c.save(0)
	if first := c.blocks(0, g.Height+1, g.Height+1)[0]; first.GetTimeUnixMs() <= g.VouchedMs {
		t.Errorf("its first block is dated %d ms before", g.VouchedMs-first.GetTimeUnixMs())
	}
}

func TestAClaimHoldsNoEmptiedNodeOnceTheGenerationHasGoneOn(t *testing.T) {
	c := tracedCluster(t, whenIdle)
	c.settle()
	c.stop(c.all()...)
	c.restore(c.latestFirst()...)
	c.start(c.all()...)
	c.save(0)
	c.settle()
	c.stop(2, 3)
	c.wipe(3)
	c.check(os.Remove(filepath.Join(filepath.Dir(c.watermark(3)), generation.File)))
	claim, err := watermark.Open(vfs.Default, c.watermark(3), true)
	c.check(err)
	c.check(errors.Join(claim.Advance(watermark.Mark{Height: 1_000_000}), claim.Close(), os.RemoveAll(c.data(2))))
	// The emptied node hears the claim before it meets the others.
	c.stop(0, 1)
	c.start(2, 3)
	c.until("it has heard the claim", func() bool {
		return strings.Contains(c.log.String(), `another generation: see docs/on-call/recovery.md" node=2`)
	})
	c.start(0, 1)
	c.audit(2, c.save(2))
}

func TestALaterBlockHoldsNoEmptiedNodeOnceTheGenerationHasGoneOn(t *testing.T) {
	c := newCluster(t, 4, whenIdle)
	c.twins = true
	c.settle()
	c.stop(c.all()...)
	early := []func(){c.snapshot(0), c.snapshot(1), c.snapshot(2)}
	c.start(c.all()...)
	c.save(3)
	c.stop(c.all()...)
	for _, putBack := range early {
		putBack()
	}
	c.sent-- // That call is given up.
	c.restore(slices.DeleteFunc(c.latestFirst(), func(node int) bool { return node == 3 })...)
	c.start(0, 1, 2)
	c.save(0)
	c.stop(0, 1, 2)
	c.check(os.RemoveAll(c.data(2)))
	c.start(2, 3)
	c.wantHeld(2, "has a later block")
	c.start(0, 1)
	c.audit(2, c.save(2))
}

// latestFirst lists the stopped nodes, beginning with one that has the most blocks.
func (c *cluster) latestFirst() []int {
	reach := func(node int) uint64 {
		height, err := comet.ReachOf(c.stopped(node)[0].Config)
		c.check(err)
		return height
	}
	return slices.SortedFunc(slices.Values(c.all()), func(a, b int) int { return cmp.Compare(reach(b), reach(a)) })
}
