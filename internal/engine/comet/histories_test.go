package comet_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/wire/attest"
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

// stopped describes nodes as an operator's command does.
func (c *cluster) stopped(nodes ...int) (all []comet.Stopped) {
	for _, node := range nodes {
		signed, err := watermark.Open(vfs.Default, c.watermark(node), true)
		c.check(err)
		l := c.ledger
		all = append(all, comet.Stopped{Name: l.Nodes[node].Name, Mark: signed.Mark(), Config: comet.Config{
			Network: c.network.Name, Ledger: l.Name, Genesis: c.network.Genesis(l), Verifiers: attest.NewVerifiers(),
			Interval: l.Interval(), BlockSteps: l.BlockSteps, BlockBytes: l.BlockBytes(),
			Watermark: c.watermark(node), DataDir: c.data(node), Disk: vfs.Default,
		}})
		c.check(signed.Close())
	}
	return all
}

// vouch does what `ferry vouch` does on a machine with these stopped nodes.
func (c *cluster) vouch(nodes ...int) generation.Generation {
	c.t.Helper()
	g, err := comet.AfterVouch(c.stopped(nodes...), generation.Generation{}, time.Now().UnixMilli())
	c.check(err)
	for _, node := range c.stopped(nodes...) {
		c.check(comet.Enter(node.Config, g, node.Mark.Height))
		c.check(hindsight.Vouch(vfs.Default, filepath.Dir(node.Config.Watermark),
			watermark.Word{TimeMs: g.VouchedMs, Marked: node.Mark.Height}, traceOf(node.Config.DataDir)))
	}
	return g
}

// restore does what `ferry restore` does on a machine with these stopped nodes, from the data of the first.
func (c *cluster) restore(nodes ...int) generation.Generation {
	c.t.Helper()
	stopped := c.stopped(nodes...)
	end, err := comet.EndOf(stopped[0].Config)
	c.check(err)
	g, err := comet.AfterRestore(stopped, end.Place, generation.Generation{})
	c.check(err)
	for _, node := range nodes[1:] {
		c.check(os.RemoveAll(c.data(node)))
		c.check(os.CopyFS(c.data(node), os.DirFS(c.data(nodes[0]))))
	}
	for _, node := range stopped {
		c.check(comet.Enter(node.Config, g, node.Mark.Height))
	}
	return g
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
	saved := c.save(0)
	// A node that lacked this block might have only what both histories share.
	for _, node := range c.all() {
		c.firstAnswer(node)
		c.blocks(node, saved, saved)
	}
	top = saved + longer
	c.stop(c.all()...)
	for _, node := range c.all() {
		putBack = append(putBack, backUp(node))
		goBack[node]()
	}
	c.vouch(c.all()...)
	c.start(c.all()...)
	c.blocks(0, top, top)
	c.stop(c.all()...)
	return top, putBack
}

// wantHeld waits for a node to refuse a client, with a reason that has these words.
func (c *cluster) wantHeld(node int, words string) {
	c.t.Helper()
	client := c.gateway(node)
	c.until("the node says: "+words, func() bool {
		_, err := client.Info(c.ctx, &ledgerv1.InfoRequest{})
		return err != nil && strings.Contains(err.Error(), words)
	})
}

func TestR15ANodeThatReturnsWithAFalseHistoryStopsNoOther(t *testing.T) {
	t.Parallel()
	// It still offers the very next block of a short history, and only the last blocks of a long one.
	for name, longer := range map[string]uint64{"short": 3, "long": 50} {
		t.Run(name, func(t *testing.T) {
			c := tracedCluster(t)
			top, putBack := c.runFalseHistory(longer, c.snapshot)
			for node := 1; node < 4; node++ {
				putBack[node]()
			}
			g := c.vouch(1, 2, 3)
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
			c.wantHeld(0, "another history than this node's, in generation "+g.String())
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
	}
	c.vouch(1, 2, 3)
	c.start(1, 2, 3)
	c.audit(1, c.save(1))
	c.wantHeld(0, "gone on with another history")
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
	if err := c.tryStart(0); err == nil || !strings.Contains(err.Error(), "`ferry vouch`") {
		t.Fatalf("before the vouch, the node says: %v", err)
	}
	c.vouch(c.all()...)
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
			}
			c.vouch(c.all()...)
			c.sent -= longer
			c.start(c.all()...)
			c.audit(1, c.save(1))
		})
	}
}
