package comet_test

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestAnIdleLedgerReachesAPlannedHeight(t *testing.T) {
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) {
		cfg.EmptyBlocks, cfg.Contracts = false, map[string]contract.Contract{"note": {}}
	})
	planned := c.save(0) + 20
	c.change(registry.Change{Upgrade: &registry.Upgrade{
		Height: planned, Versions: registry.Versions{Contracts: map[string]uint32{"note": 1}},
	}})
	c.until("the height is reached", func() bool { return c.firstAnswer(0) >= planned })
}

func TestARestedLedgerMakesMoreThanOneBlockInASlot(t *testing.T) {
	const interval = 3 * time.Second
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) {
		cfg.EmptyBlocks, cfg.Interval, cfg.Phase = false, interval, new(time.Duration)
	})
	slotOf := func(height uint64) int64 {
		return c.blocks(0, height, height)[0].GetTimeUnixMs() / interval.Milliseconds()
	}
	c.until("two blocks share a slot", func() bool {
		rested := slotOf(c.save(0)) + 3
		c.until("slots are saved", func() bool { return time.Now().UnixMilli()/interval.Milliseconds() >= rested })
		first, second := c.save(0), c.save(0)
		return slotOf(first) == slotOf(second)
	})
}

func TestEveryNodeTakesUpANewPaceAtItsHeight(t *testing.T) {
	c := newCluster(t, 4, func(_ int, cfg *comet.Config) { cfg.BlockSteps = 16 })
	c.save(3)
	c.stop(3)
	plan := registry.PacePlan{Pace: registry.Pace{BlockMS: 700, BlockSteps: 8000, BlockBytes: 8 << 20}}
	c.change(registry.Change{SetPace: &plan})
	from := c.save(0)
	c.start(3)
	c.until("the node that was away has the block", func() bool { return c.firstAnswer(3) >= from })

	calls := make([]txn.Op, 100)
	for i := range calls {
		calls[i] = c.nextCall()
	}
	key := c.key(c.gatewayKey())
	batch := txn.Batch{Session: txn.NewSession(identity.Public(key), time.Now()), Sequence: 1, Ops: calls}
	raw := batch.Sign(txn.Target{Network: c.network.Name, Ledger: c.ledger.Name}, key)
	c.until("a block has held the batch", func() bool {
		answer, err := c.gateway(3).Submit(c.ctx, &ledgerv1.SubmitRequest{Transactions: [][]byte{raw}})
		if answer.GetAdmission() == ledgerv1.Admission_ADMISSION_INVALID {
			t.Fatal(answer.GetDetail())
		}
		return err == nil && answer.GetWaitingSequence() > 1
	})
	c.awaitBlocks(3, 6)
	blocks := c.blocks(3, from, from+6)
	if took := blocks[6].GetTimeUnixMs() - blocks[0].GetTimeUnixMs(); took < 4*700 {
		t.Errorf("six blocks took %d ms", took)
	}
}
