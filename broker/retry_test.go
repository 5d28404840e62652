package broker_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// stall holds a pair of b/app on each of so many lanes, from a source. Blocks become short, so that none
// reaches the stall limit.
func (f *fixture) stall(source *brokertest.Ledger, lanes int) {
	f.stalling, f.b.Env.Interval = true, 100*time.Millisecond
	var ops []txn.Op
	for lane := range lanes {
		ops = append(ops, f.calls(uint8(lane+1), "stall")...)
	}
	source.Do(ops...)
	f.b.Receive(source)
}

// budgets give b/app so many runs in each block: as a proposer's limit, or as the engine's own count of time or gas.
var budgets = map[string]func(f *fixture, runs uint64){
	"limit": func(f *fixture, runs uint64) { f.b.Env.Limits = []broker.Limit{{Runs: uint32(runs)}} },
	"meter": func(f *fixture, runs uint64) {
		used := uint64(0)
		f.b.Env.AfterRun, f.b.Env.AfterHandlers = func(bool) { used++ }, func() { used = 0 }
		f.b.Env.Allow = func(broker.Work) broker.Allowance {
			if used >= runs {
				return broker.Spent
			}
			return broker.Limited
		}
	},
}

func TestR5HeldPairsLeaveALimitedServiceThreeQuartersOfItsRuns(t *testing.T) {
	const blocks = 40
	for name, budget := range budgets {
		for _, runs := range []uint64{1, 10} {
			f := newFixture(t, brokertest.Terms())
			f.stall(f.a, 200)
			budget(f, runs)
			f.a.Do(f.calls(0, slices.Repeat([]string{"ok"}, 500)...)...)
			f.b.Receive(f.a)
			for range blocks - 1 {
				f.equal(f.b.Step().Stats.Held, uint64(200))
			}
			if got := f.pair(f.b, 0).Inbound; got < runs*(blocks*3/4-1) || got > runs*(blocks*3/4+1) {
				t.Errorf("with a %s of %d, the healthy pair had %d runs in %d blocks", name, runs, got, blocks)
			}
		}
	}
}

func TestR5EachHeldPairOfALimitedServiceHasItsTurn(t *testing.T) {
	for name, budget := range budgets {
		for _, workAhead := range []int{0, 1} {
			f := newFixture(t, brokertest.Terms())
			// The one pair that will move is last on the last route, and a healthy pair could use every run.
			f.stall(f.a, 4)
			f.stall(f.c, 3)
			f.failing = true
			own := f.calls(0, "ok")[0]
			own.Peer.Ledger = "c"
			f.b.Do(own)
			f.c.Receive(f.b)
			f.b.Receive(f.c)
			f.failing = false
			budget(f, 1)
			f.a.Do(f.calls(0, slices.Repeat([]string{"ok"}, 100)...)...)
			f.b.PartOf = workAhead
			f.b.Receive(f.a)
			for range 4 * (8 + 1) {
				f.b.Step(f.b.Sign("gateway", txn.Op{Kind: txn.Withdraw, Service: "app", Key: "spare"}))
			}
			if got := len(f.b.Outcomes()); got != 1 {
				t.Errorf("with a %s, and work ahead after %d transactions, b applied %d outcomes", name, workAhead, got)
			}
		}
	}
}

func TestR5HeldPairsGetTheRunsThatOthersLeave(t *testing.T) {
	for _, budget := range budgets {
		f := newFixture(t, brokertest.Terms())
		f.stall(f.a, 30)
		budget(f, 10)
		f.stalling = false
		for range 3 {
			f.equal(f.b.Step().Stats.Decided, 10)
		}
	}
}

func TestR5NewCallsThatFillEveryBlockStarveNoHeldPairOfALimitedService(t *testing.T) {
	for name, budget := range budgets {
		f := newFixture(t, brokertest.Terms())
		f.stall(f.a, 4)
		budget(f, 1)
		f.a.Do(f.calls(0, slices.Repeat([]string{"ok"}, 100)...)...)
		f.b.Receive(f.a)
		f.b.Env.Steps, f.stalling = 200, false
		var last broker.Stats
		for range 4 * (4 + 1) {
			withdrawal := txn.Op{Kind: txn.Withdraw, Service: "app", Key: "spare"}
			last = f.b.Step(f.b.Sign("gateway", slices.Repeat([]txn.Op{withdrawal}, f.room())...)).Stats
		}
		if last.Held > 0 {
			t.Errorf("with a %s, %d pairs are still held", name, last.Held)
		}
	}
}
