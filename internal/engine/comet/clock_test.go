package comet_test

import (
	"fmt"
	"testing"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/api/ferry/sim/v1/simv1connect"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

func (c *cluster) skew(node int, by time.Duration) {
	c.firstAnswer(node)
	n := c.ledger.Nodes[node]
	link, err := rpc.NewClient(rpc.ClientConfig{
		Address: n.Address, Server: n.Key, Key: c.key(c.layout.AdminKey(c.ledger.Name)),
	})
	c.check(err)
	defer link.Close()
	c.until("a clock is moved", func() bool {
		_, err := simv1connect.NewControlServiceClient(link.Client).SkewClock(c.ctx,
			&simv1.SkewClockRequest{OffsetMs: by.Milliseconds()})
		return err == nil
	})
}

// R3: block time decides deadlines, so it must stay among the clocks that are right.
func TestOneWrongClockMovesNeitherThePaceNorBlockTime(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			const interval, count = 250 * time.Millisecond, 24
			c := newCluster(t, 4, func(node int, cfg *comet.Config) {
				if cfg.AllowFaults, cfg.Interval = true, interval; node == 3 {
					cfg.MoveClock(skew)
				}
			})
			c.skew(3, skew)
			began := time.Now()
			first := c.save(0)
			blocks := c.blocks(0, first, first+count)
			// A busy machine only makes blocks slower.
			if took := time.Since(began); took < (count-1)*interval {
				t.Errorf("%d blocks of %v came in %v", count, interval, took)
			}
			for i, block := range blocks[2:] {
				// A block's time is when the one before it was agreed.
				if at := time.UnixMilli(block.GetTimeUnixMs()); at.Before(began.Add(time.Duration(i-1)*interval)) ||
					at.After(time.Now()) {
					t.Errorf("block %d has the time %v, and block %d came after %v", block.GetHeight(), at,
						first, began)
				}
			}
		})
	}
}

// R3: a proposer whose clock is behind cannot see that block time is stale, so the others must.
func TestAProposerWithASlowClockSavesNoCallAtAStaleTime(t *testing.T) {
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) { cfg.AllowFaults, cfg.EmptyBlocks = true, false })
	c.save(0)
	// A call takes four blocks, so the same validator has the first turn after each idle spell.
	for _, slow := range c.all() {
		c.skew(slow, -time.Hour)
		c.awaitStuckVote(0)
		idle := time.Now()
		c.until("the ledger's time is stale", func() bool { return time.Since(idle) > 2*time.Second })
		sent := time.Now()
		height := c.save(0)
		if saved := c.blocks(0, height, height)[0].GetTimeUnixMs(); saved < sent.UnixMilli() {
			t.Fatalf("a call sent at %d was saved at %d", sent.UnixMilli(), saved)
		}
		c.skew(slow, 0)
	}
}

// R24
func TestBlockTimeMovesOnAfterEveryClockWasAhead(t *testing.T) {
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) {
		cfg.AllowFaults, cfg.Genesis.Versions.Rules = true, broker.NewestRules
	})
	height := c.save(0)
	rise := func(blocks uint64) int64 {
		span := c.blocks(0, height, height+blocks)
		height += blocks
		return span[blocks].GetTimeUnixMs() - span[0].GetTimeUnixMs()
	}
	setClocks := func(skew time.Duration) {
		for _, node := range c.all() {
			c.skew(node, skew)
		}
	}
	setClocks(8 * time.Hour)
	c.until("block time jumps", func() bool { return rise(1) > (7 * time.Hour).Milliseconds() })
	setClocks(0)
	c.until("a block has the clock that fell", func() bool { return rise(1) == 1 })
	// Without the rule each block would go on adding a millisecond.
	if got := rise(10); got < 500 {
		t.Errorf("block time rose by %d ms in ten blocks of 100 ms", got)
	}
	for _, node := range c.all() {
		c.audit(node, height)
	}
}

func TestR24ClocksThatArePutRightInStepsPushNoLedgerAhead(t *testing.T) {
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) {
		cfg.AllowFaults, cfg.Genesis.Versions.Rules = true, broker.NewestRules
	})
	height := c.save(0)
	for skew := -40 * time.Second; skew <= 0; skew += 2 * time.Second {
		for _, node := range c.all() {
			c.skew(node, skew)
		}
		// The nodes agree on each setting before the next.
		set := time.Now().UnixMicro()
		c.until("a block follows the setting", func() bool {
			height++
			return c.blocks(0, height, height)[0].GetCutUnixUs() > set
		})
		height += 2
		if lead := time.Until(time.UnixMilli(c.blocks(0, height, height)[0].GetTimeUnixMs())); lead > time.Second {
			t.Fatalf("with %v to go, the ledger is %v ahead", -skew, lead)
		}
	}
	for _, node := range c.all() {
		c.audit(node, height)
	}
}

func TestALedgerGoesOnWithHalfOfItsClocksAhead(t *testing.T) {
	c := newCluster(t, 4, func(node int, cfg *comet.Config) { cfg.MoveClock(time.Duration(node/2) * time.Hour) })
	c.settle()
	for _, block := range c.blocks(3, 2, c.save(3)+8) {
		if at := time.UnixMilli(block.GetTimeUnixMs()); at.After(time.Now()) {
			t.Fatalf("block %d has the time %v", block.GetHeight(), at)
		}
	}
}

func TestR24NoLeapOfEveryClockForgetsAKey(t *testing.T) {
	for _, validators := range []int{1, 4} {
		t.Run(fmt.Sprint(validators), func(t *testing.T) { keepsAKeyThroughALeap(t, validators) })
	}
}

func keepsAKeyThroughALeap(t *testing.T, validators int) {
	c := newCluster(t, validators, func(_ int, cfg *comet.Config) {
		cfg.AllowFaults, cfg.Genesis.Versions.Rules = true, broker.NewestRules
	})
	client := c.gateway(0)
	withdrawal := txn.Op{Kind: txn.Withdraw, Service: "pay", Key: txn.NewDatedKey(time.Now())}
	withdraw := func() (lead time.Duration) {
		height, results, err := client.Transact(c.ctx, withdrawal)
		if err != nil {
			return 0
		} else if results[0].Code != event.Done {
			t.Fatalf("the key gets %d", results[0].Code)
		}
		return time.Until(time.UnixMilli(c.blocks(0, height, height)[0].GetTimeUnixMs()))
	}
	c.save(0)
	withdraw()
	for _, node := range c.all() {
		c.skew(node, 48*time.Hour)
	}
	for range 2 { // A block forgets at its end.
		c.until("a block has the new time", func() bool { return withdraw() > time.Hour })
	}
}
