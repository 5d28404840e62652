package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// R11.
func TestBlocksKeepToThePlanAndAreShownOnlyWhenFinal(t *testing.T) {
	f := newFixture(t)
	s := f.serve()
	var previous time.Time
	s.follow(t, 2, func(record *ledgerv1.Block) bool {
		cut := time.UnixMicro(record.GetCutUnixUs())
		if planned := f.Schedule.Next(cut.Add(-time.Microsecond)); !cut.Equal(planned) || !cut.After(previous) {
			t.Errorf("block %d was cut at %v, after one at %v; the plan has %v", record.GetHeight(), cut,
				previous, planned)
		}
		if early := time.Until(cut.Add(f.Finality)); early > 0 {
			t.Errorf("block %d was shown %v early", record.GetHeight(), early)
		}
		if !attests(f.Genesis.Root, record) {
			t.Errorf("block %d is not attested", record.GetHeight())
		}
		previous = cut
		return record.GetHeight() == 15
	})
	must(t, s.stop())
}

func TestAClockSetBackDuringABlockCostsAtMostOneSlot(t *testing.T) {
	c := &chain{Config: newFixture(t).Config}
	now := time.Now()
	ahead := c.Schedule.After(now.Add(time.Minute))
	if slot, due := c.nextSlot(ahead, now); slot != c.Schedule.After(now) || !due.Equal(c.Schedule.At(slot)) {
		t.Errorf("it waits %v for its next block", due.Sub(now))
	}
	missed := c.Schedule.After(now.Add(-time.Minute))
	if slot, _ := c.nextSlot(missed, now); slot != missed {
		t.Error("a process that is behind does not cut at once")
	}
}

func TestLateProcessSkipsToThePresent(t *testing.T) {
	f := newFixture(t)
	c := f.mustOpen()
	ctx, cancel := context.WithCancel(t.Context())
	var cutter sync.WaitGroup
	cutter.Go(func() { _ = c.cutBlocks(ctx) })
	finalize(t, c)

	c.making.Lock()
	tip := c.store.Tip()
	stuckAt := tip.Height()
	tip.Release()
	resumed := f.Schedule.After(time.Now()) + 10
	wake.Sleep(ctx, time.Until(f.Schedule.At(resumed)))
	c.making.Unlock()

	// One block was waiting for the lock, with the slot that it had drawn.
	record := finalize(t, c)
	for record.GetHeight() < stuckAt+2 {
		record = finalize(t, c)
	}
	if cut := time.UnixMicro(record.GetCutUnixUs()); cut.Before(f.Schedule.At(resumed)) {
		t.Errorf("it went on with the slot of %v, not %v", cut, f.Schedule.At(resumed))
	}
	cancel()
	cutter.Wait()
	must(t, c.close())
}

func TestCuttingWaitsForAStuckDisk(t *testing.T) {
	c := newFixture(t).mustOpen()
	defer c.close()
	for range 3 * c.waiting.limit {
		c.cut(time.Now())
	}
	if unfinalized := len(c.waiting.takeNewest(1000)); unfinalized != c.waiting.limit {
		t.Fatalf("%d blocks are unfinalized, and the limit is %d", unfinalized, c.waiting.limit)
	}
}

func TestWithoutEmptyBlocksOnlyWorkMakesOne(t *testing.T) {
	f := newFixture(t)
	f.EmptyBlocks = false
	f.Genesis.Peers[0].Send.IntakeMessages = 500 // ten in a block, so the rest stay due (R9)
	c := f.mustOpen()
	if !c.cut(time.Now()) {
		t.Fatal("a new ledger is not idle")
	}
	f.offer(c, f.gateway, sends("key", 100)...)
	advance(t, c)
	must(t, c.close())

	c = f.mustOpen()
	defer c.close()
	for !c.cut(time.Now()) {
		finalize(t, c)
	}
	if c.store.Height() < 3 {
		t.Fatalf("the ledger went idle at block %d with calls unsealed", c.store.Height())
	}
}

func TestIdleLedgerWakesForATransaction(t *testing.T) {
	f := newFixture(t)
	f.EmptyBlocks = false
	s := f.serve()
	for i, op := range sends("key", 3) {
		height, results, err := s.Transact(t.Context(), op)
		must(t, err)
		if height != uint64(i)+2 || results[0].Code != event.Saved {
			t.Fatalf("call %d got %v in block %d", i, results, height)
		}
	}
}

func TestBlockHoldsItsCapacityAndTheRestWaits(t *testing.T) {
	f := newFixture(t)
	f.BlockSteps = 100
	c := f.mustOpen()
	defer c.close()
	for _, prefix := range "abcdefghij" {
		f.offer(c, f.gateway, sends(string(prefix), 12)...)
	}
	if first, second := advance(t, c).GetSteps(), advance(t, c).GetSteps(); first != 96 || second != 24 {
		t.Fatalf("the blocks took %d and %d steps", first, second)
	}
}

func TestBlockTimeNeverRunsBackwards(t *testing.T) {
	f := newFixture(t)
	c := f.mustOpen()
	c.skew = time.Hour
	ahead := advance(t, c).GetTimeUnixMs()
	if time.Until(time.UnixMilli(ahead)) < 30*time.Minute {
		t.Fatal("the skew had no effect")
	}
	c.skew = -time.Hour
	afterSkew := advance(t, c).GetTimeUnixMs()
	must(t, c.close())
	c = f.mustOpen()
	defer c.close()
	// The restart moves the clock on by an hour, and a ledger that is ahead takes no more than a block of that (R24).
	afterRestart := advance(t, c).GetTimeUnixMs()
	if afterSkew != ahead || afterRestart < ahead || afterRestart > ahead+c.Schedule.Interval.Milliseconds() {
		t.Fatalf("block time went from %d to %d to %d", ahead, afterSkew, afterRestart)
	}
}

// R11: a reorg reaches only blocks that were never signed.
func TestReorgReturnsSurvivorsToTheMempool(t *testing.T) {
	for drop, want := range map[float64]uint64{0: 4, 1: 0} {
		f := newFixture(t)
		c := f.mustOpen()
		for _, key := range []string{"final", "kept", "second", "third"} {
			f.offer(c, f.gateway, send(key))
			c.cut(time.Now())
		}
		finalize(t, c)
		blocks, dropped := c.reorg(2, drop, rand.New(rand.NewPCG(1, 0)))
		if blocks != 2 || dropped != int(2*drop) || savedAt(c, "second") != 0 || savedAt(c, "kept") != 3 {
			t.Fatalf("drop %v: %d blocks and %d transactions went", drop, blocks, dropped)
		}
		c.cut(time.Now())
		if second, third := savedAt(c, "second"), savedAt(c, "third"); second != want || third != want {
			t.Errorf("drop %v: the calls are in blocks %d and %d", drop, second, third)
		}
		if blocks, _ := c.reorg(100, 1, rand.New(rand.NewPCG(1, 0))); blocks != 2 || savedAt(c, "final") != 2 {
			t.Errorf("a deep reorg took %d blocks", blocks)
		}
		must(t, c.close())
	}
}

func rotate(root route.TrustRoot) txn.Op {
	return txn.Op{Kind: txn.Admin, Body: registry.Change{Rotate: &root}.Encode()}
}

// R14.
func TestOldValidatorsSignTheRotationAndNewOnesTheRest(t *testing.T) {
	f := newFixture(t)
	c := f.mustOpen()
	root := f.addValidators(7, 7)

	f.offer(c, f.admin, rotate(root))
	c.cut(time.Now())
	c.reorg(1, 1, rand.New(rand.NewPCG(1, 0)))
	if !attests(f.Genesis.Root, advance(t, c)) {
		t.Error("a rotation outlived the reorg that lost it")
	}

	f.offer(c, f.admin, rotate(root))
	c.cut(time.Now())
	c.cut(time.Now())
	if last, first := finalize(t, c), finalize(t, c); !attests(f.Genesis.Root, last) || !attests(root, first) {
		t.Error("the validators did not change after the block of the rotation")
	}
	must(t, c.close())

	c = f.mustOpen()
	defer c.close()
	if !attests(root, advance(t, c)) {
		t.Error("a restart forgot the rotation")
	}
}

// R14: a rotation to keys that the ledger lacks would stop it for good.
func TestRotationWithoutTheKeysIsRefused(t *testing.T) {
	f := newFixture(t)
	c := f.mustOpen()
	defer c.close()
	f.offer(c, f.admin, rotate(f.addValidators(4, 2)))
	var result event.Result
	for batch, err := range event.Results(advance(t, c).GetResults()) {
		must(t, err)
		result = batch.Results[0]
	}
	if result.Code != event.Rejected || !strings.Contains(result.Detail, "2 of the 4") ||
		!attests(f.Genesis.Root, advance(t, c)) {
		t.Fatalf("got %+v", result)
	}
}

// R24
func TestALedgerThatWasLeftAheadExecutesCallsAndMovesOn(t *testing.T) {
	f := newFixture(t)
	bank := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "bank"}, brokertest.Spec{Name: "port"})[0]
	f.Genesis.Peers[0].Root, f.Genesis.Services[0].Callers = bank.View().Registry().Root, []string{"*"}
	f.Genesis.Versions.Rules = broker.NewestRules
	c, now := f.mustOpen(), time.Now()
	defer func() { must(t, c.close()) }()
	c.skew = 8 * time.Hour
	ahead := advance(t, c).GetTimeUnixMs()
	c.skew = 0
	c.cut(now)
	finalize(t, c)

	bank.Env.Time = now
	bank.Do(txn.Op{Kind: txn.Send, Service: "echo", Key: "k", Peer: contract.Address{Ledger: "port", Service: "app"}})
	c.host.Offer(bank.Delivery("port", 1, 1), "")
	c.cut(now.Add(16 * time.Second))
	record := finalize(t, c)
	var reasons []contract.Reason
	for verdict, err := range event.Verdicts(record.GetVerdicts()) {
		must(t, err)
		reasons = append(reasons, verdict.Reason)
	}
	// So late a block may be a clock that was put right, and counts as one interval.
	intervalMs := f.Schedule.Interval.Milliseconds()
	if rise := record.GetTimeUnixMs() - ahead; !slices.Equal(reasons, []contract.Reason{contract.Executed}) ||
		rise != intervalMs-intervalMs/16 {
		t.Errorf("16 s later the verdicts are %v, and block time has risen by %d ms", reasons, rise)
	}
	c.cut(now.Add(20 * time.Second))
	if rise := finalize(t, c).GetTimeUnixMs() - record.GetTimeUnixMs(); rise != 3750 {
		t.Errorf("in 4 s more, block time has risen by %d ms", rise)
	}
}
