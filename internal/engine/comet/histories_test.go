package comet_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// traceOf stands for a place in the memory of a node's machine.
func traceOf(dataDir string) string { return filepath.Join(dataDir+".memory", "trace") }

func giveMemory(t *testing.T, cfg *comet.Config) {
	cfg.Trace = traceOf(cfg.DataDir)
	if err := os.MkdirAll(filepath.Dir(cfg.Trace), 0o700); err != nil {
		t.Error(err)
	}
}

// tracedCluster has machines with a memory, whose validators are allowed to sign two histories.
func tracedCluster(t *testing.T, edits ...func(int, *comet.Config)) *cluster {
	c := newCluster(t, 4, func(node int, cfg *comet.Config) {
		for _, edit := range edits {
			edit(node, cfg)
		}
		giveMemory(t, cfg)
	})
	c.twins = true
	return c
}

// vouch does for a stopped node what `ferry vouch` does.
func (c *cluster) vouch(node int) {
	signed, err := watermark.Open(vfs.Default, c.watermark(node), false)
	c.check(err)
	c.check(hindsight.Vouch(vfs.Default, filepath.Dir(c.watermark(node)), signed.Mark().Height, traceOf(c.data(node))))
	c.check(signed.Close())
}

// runFalseHistory leaves every node stopped on a second history, which is some blocks longer than the true one and
// lacks its last call. Each node's copy of the true one is put back by its function.
func (c *cluster) runFalseHistory(longer uint64, backUp func(node int) func()) (top uint64, putBack []func()) {
	c.settle()
	c.stop(c.all()...)
	var goBack []func()
	for _, node := range c.all() {
		goBack = append(goBack, c.snapshot(node))
	}
	c.start(c.all()...)
	top = c.save(0) + longer
	c.stop(c.all()...)
	for _, node := range c.all() {
		putBack = append(putBack, backUp(node))
		goBack[node]()
		c.vouch(node)
	}
	c.start(c.all()...)
	c.blocks(0, top, top)
	c.stop(c.all()...)
	return top, putBack
}

// holdsQuorum reports whether a stopped node may have a quorum's precommits for a block that it has not stored.
// Its own need not be in its log, since it signs that again at its start.
func (c *cluster) holdsQuorum(node int) bool {
	blocks, err := store.Open(filepath.Join(c.data(node), "ledger"), store.Options{})
	c.check(err)
	log := bft.Log{Disk: vfs.Default, Path: filepath.Join(c.data(node), "consensus", "log")}
	votes, err := log.Votes(int64(blocks.Height()) + 1)
	c.check(errors.Join(err, blocks.Close()))
	precommitted := map[decide.Address]bool{bft.AddressOf(c.ledger.Validators[node][:]): true}
	for _, vote := range votes {
		if vote.Kind == decide.Precommit && vote.Block != (decide.BlockID{}) {
			precommitted[vote.Validator] = true
		}
	}
	return len(precommitted) >= quorum.Threshold(len(c.all()))
}

// wantParted waits for a node to end because the others have another history.
func (c *cluster) wantParted(node int) {
	c.until("the node ends", c.ended[node].Load)
	if err := c.tryStop(node); err == nil || !strings.Contains(err.Error(), "of another history") {
		c.t.Errorf("node %d ended with: %v", node, err)
	}
}

func TestR15ANodeThatReturnsWithAFalseHistoryStopsNoOther(t *testing.T) {
	t.Parallel()
	// It still offers the very next block of a short history, and only the last blocks of a long one.
	for name, longer := range map[string]uint64{"short": 3, "long": 50} {
		t.Run(name, func(t *testing.T) {
			c := tracedCluster(t)
			top, putBack := c.runFalseHistory(longer, c.snapshot)
			// That is the case of TestR15ANodeThatReturnsWithFalsePrecommitsStopsNoOther, a known issue.
			for c.holdsQuorum(0) {
				c.start(c.all()...)
				top = c.firstAnswer(0) + 1
				c.blocks(0, top, top)
				c.stop(c.all()...)
			}
			for node := 1; node < 4; node++ {
				putBack[node]()
				c.vouch(node)
			}
			c.start(c.all()...)
			client := c.gateway(1)
			c.until("the true history has passed the false", func() bool {
				for node := 1; node < 4; node++ {
					if c.ended[node].Load() {
						t.Fatalf("node %d ended: %v", node, c.tryStop(node))
					}
				}
				info, _ := client.Info(c.ctx, &ledgerv1.InfoRequest{})
				return info.GetHeight() > top+2
			})
			c.audit(1, c.save(1))
			c.wantParted(0)
		})
	}
}

// The true history is idle, so it never passes the false one.
func TestR15ANodeThatRunsOnWithAFalseHistoryStopsAnswering(t *testing.T) {
	idle := false
	c := tracedCluster(t, func(_ int, cfg *comet.Config) { cfg.EmptyBlocks = !idle })
	_, putBack := c.runFalseHistory(20, c.snapshot)
	idle = true
	c.start(c.all()...)
	c.firstAnswer(0)
	c.stop(1, 2, 3)
	for node := 1; node < 4; node++ {
		putBack[node]()
		c.vouch(node)
	}
	c.start(1, 2, 3)
	c.audit(1, c.save(1))
	client := c.gateway(0)
	c.until("node 0 says why it does not answer", func() bool {
		_, err := client.Info(c.ctx, &ledgerv1.InfoRequest{})
		return err != nil && strings.Contains(err.Error(), "gone on with another history")
	})
}

// backUpWithWatermark covers what the runbook has put back, and nothing else.
func (c *cluster) backUpWithWatermark(node int) (putBack func()) {
	putDataBack := c.backUp(node)
	mark, err := os.ReadFile(c.watermark(node))
	c.check(err)
	return func() {
		putDataBack()
		c.check(os.WriteFile(c.watermark(node), mark, 0o600))
	}
}

func TestR15ValidatorsVoteAgainOnceTheirTrueDataIsVouchedFor(t *testing.T) {
	c := tracedCluster(t)
	_, putBack := c.runFalseHistory(20, c.backUpWithWatermark)
	for _, node := range c.all() {
		putBack[node]()
	}
	// A vouch that is only on the disk may have come with a backup.
	c.vouch(0)
	c.check(os.RemoveAll(filepath.Dir(traceOf(c.data(0)))))
	c.start(0)
	c.stop(0)
	if !strings.Contains(c.log.String(), "has voted on a later block") {
		t.Fatal("the node has forgotten its votes, or does not say what they hold up")
	}
	for _, node := range c.all() {
		c.vouch(node)
	}
	c.start(c.all()...)
	c.audit(1, c.save(1))
}

// By their heights alone, these votes might have been cast on the true data.
func TestR15ValidatorsForgetAFalseHistoryThatEndsJustPastTheTrueOne(t *testing.T) {
	t.Parallel()
	for name, longer := range map[string]int{"one block": 1, "two blocks": 2} {
		t.Run(name, func(t *testing.T) {
			c := tracedCluster(t, whenIdle)
			stopLevelAt := func(height uint64) {
				for _, node := range c.all() {
					c.blocks(node, height, height)
				}
				c.stop(c.all()...)
			}
			c.settle()
			last := c.save(0)
			stopLevelAt(last)
			var putBack []func()
			for _, node := range c.all() {
				putBack = append(putBack, c.backUpWithWatermark(node))
			}
			c.start(c.all()...)
			for range longer {
				last = c.save(0)
			}
			stopLevelAt(last)
			for _, node := range c.all() {
				putBack[node]()
				c.vouch(node)
			}
			c.sent -= longer
			c.start(c.all()...)
			c.audit(1, c.save(1))
		})
	}
}
