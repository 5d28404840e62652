package comet_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/wire/registry"
)

// onSend has a node tell of each run of a call's Send handler.
func onSend(cfg *comet.Config, tell func(key string)) {
	cfg.Contracts = map[string]contract.Contract{"told": {Send: func(_ contract.Context, call contract.Call) error {
		tell(call.Key)
		return nil
	}}}
	cfg.Genesis.Services = []registry.Service{{Name: "pay", Contract: "told"}}
	cfg.Genesis.Versions.Contracts = map[string]uint32{"told": 1}
}

// costly makes each call take long enough to be worth a part, and counts the runs of each node.
func costly(runs *[4]atomic.Int64) func(int, *comet.Config) {
	return func(node int, cfg *comet.Config) {
		onSend(cfg, func(string) {
			runs[node].Add(1)
			time.Sleep(8 * time.Millisecond)
		})
	}
}

func TestPartsRunBeforeTheirBlockAndANodeThatMissesThemAgrees(t *testing.T) {
	var runs [4]atomic.Int64
	s := newSwitchboard(t, 4, costly(&runs))
	s.settle()
	// Node 3 sees no part. ranAhead counts the blocks for which another had run a call before the whole draft came.
	ranAhead, runsAtPart := 0, map[[2]int64]int64{}
	s.drop(func(p *comet.Packet) bool {
		if p.Kind() != "draft" {
			return false
		}
		place := [2]int64{p.Height(), int64(p.To)}
		_, partial := p.Parts()
		if before, hadPart := runsAtPart[place]; partial && !hadPart {
			runsAtPart[place] = runs[p.To].Load()
		} else if !partial && hadPart && p.To != 3 && runs[p.To].Load() > before {
			ranAhead++
		}
		return partial && p.To == 3
	})
	for enough := false; !enough; s.locked(func() { enough = ranAhead >= 8 }) {
		s.save(0)
	}
	last := s.save(3)
	for _, node := range s.all() {
		s.audit(node, last)
	}
}

// R11: a block is shown before the stores have it, so the recent blocks must be enough to make it again.
func TestAShownBlockThatNoStoreHadIsMadeAgain(t *testing.T) {
	for name, validators := range map[string]int{"alone": 1, "four": 4} {
		t.Run(name, func(t *testing.T) {
			// A node's store takes no block once the node has run the second call and then signed. It may still be
			// writing the block before while that call runs.
			ran, failing := make([]atomic.Bool, validators), make([]atomic.Bool, validators)
			var mended atomic.Bool
			errDisk := errors.New("the disk has failed")
			c := newCluster(t, validators, func(node int, cfg *comet.Config) {
				cfg.EmptyBlocks, cfg.Interval = false, time.Second
				onSend(cfg, func(key string) {
					if key == "call-2" {
						ran[node].Store(true)
					}
				})
				cfg.Disk = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
					switch {
					case op.Kind != errorfs.OpFileWriteAt || mended.Load():
					case op.Path == cfg.Watermark && ran[node].Load():
						failing[node].Store(true)
					case strings.Contains(op.Path, "ledger/log-") && failing[node].Load():
						return errDisk
					}
					return nil
				}))
			})
			c.settle()
			stored := c.firstAnswer(0)

			var caller sync.WaitGroup
			ctx, giveUp := context.WithCancel(c.ctx)
			client, call := c.gateway(0), c.nextCall()
			caller.Go(func() { _, _, _ = client.Transact(ctx, call) })
			for _, node := range c.all() {
				c.until("the node fails", c.ended[node].Load)
				if err := c.tryStop(node); !errors.Is(err, errDisk) {
					t.Errorf("node %d ended with %v", node, err)
				}
			}
			giveUp()
			caller.Wait()

			mended.Store(true)
			c.start(c.all()...)
			for _, node := range c.all() {
				if got := c.firstAnswer(node); got <= stored {
					t.Fatalf("node %d answers from block %d, though it signed a later one", node, got)
				}
			}
			c.audit(0, c.save(0)) // Its index shows that the second call is there.
		})
	}
}
