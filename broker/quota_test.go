package broker_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestR9ALimitedServiceSharesItsRunsAndHoldsUpNoOther(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	others := f.calls(9, slices.Repeat([]string{"ok"}, 50)...)
	for i := range others {
		others[i].Peer.Service = "other"
	}
	f.stalling = true
	f.a.Do(slices.Concat(f.calls(0, "stall"), f.calls(1, "stall"), f.calls(2, "ok", "ok"),
		f.calls(3, "ok", "ok"), others)...)
	f.b.Env.Limits = []broker.Limit{{Runs: 2}} // app is the first service

	// The two runs of this block end in holds.
	f.equal(f.b.Receive(f.a).Stats.Decided, 50)
	// Held pairs have the runs of one block in four, such as block 2.
	for _, want := range []uint64{0, 1, 2} {
		f.b.Step()
		f.equal([]uint64{f.pair(f.b, 2).Inbound, f.pair(f.b, 3).Inbound}, []uint64{want, want})
	}
	f.stalling = false
	f.equal(f.b.Step().Stats.Decided, 2)
	f.equal(f.b.Step().Due, false)
}

func TestR9AnyLimitsAreSafeToDecide(t *testing.T) {
	for _, limits := range [][]broker.Limit{
		{{Runs: 1, Pool: 255, Cost: 1 << 31}}, slices.Repeat([]broker.Limit{{Runs: 1}}, 1<<16),
	} {
		f := newFixture(t, brokertest.Terms())
		f.a.Do(f.calls(0, "ok")...)
		f.b.Env.Limits = limits
		f.equal(f.b.Receive(f.a).Stats.Decided, 1)
	}
}

func TestR9ASendOverItsLimitIsRefusedAndMayBeSentAgain(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	limits := make([]broker.Limit, len(f.a.View().Registry().Services))
	f.a.Env.Limits = append(limits, broker.Limit{Runs: 2})
	ops := f.calls(0, "ok", "ok", "ok", "ok")
	ops[3].Service = "other"

	results := f.a.Do(ops...)
	f.codes(results, event.Saved, event.Saved, event.Full, event.Saved)
	f.equal(results[2].RetryAfter > 0, true)
	f.codes(f.a.Do(ops...), event.Known, event.Known, event.Saved, event.Known)
	f.runs(f.a, "lock1 lock2 lock3")
}

func TestR9ServicesTakeTurnsAtAPoolHoweverManyPairsEachHas(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	var ops []txn.Op
	for lane := range uint8(20) {
		ops = append(ops, f.calls(lane, "ok")...)
	}
	others := f.calls(0, many("ok", 20)...)
	for i := range others {
		others[i].Peer.Service = "other"
	}
	quick := f.calls(0, "ok", "ok")
	for i := range quick {
		quick[i].Peer.Service = "echo"
	}
	f.a.Do(slices.Concat(ops, others, quick)...)
	// The services are app, echo, other and worker. One run of either slow one takes all their time.
	whole := broker.Pooled(1, broker.SlowQueued, 1)
	f.b.Env.Limits = []broker.Limit{whole, {}, whole}
	f.equal(f.b.Receive(f.a).Stats.Decided, 1+len(quick))
	for range 5 {
		f.equal(f.b.Step().Stats.Decided, 1)
	}
	f.runs(f.b, "run1 run1 run1")
}

func TestR9OneRestedSendMayOverdrawAPoolThatAFloodHasSpent(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	for _, name := range []string{"x", "y"} {
		service := *f.a.View().Registry().Service("app")
		service.Name = name
		f.equal(f.a.Admin(registry.Change{SetService: &service}).Code, event.Done)
	}
	services := f.a.View().Registry().Services
	limits := make([]broker.Limit, len(services))
	for _, service := range services {
		pool := broker.RestedSends
		if service.Name == "app" {
			pool = broker.SlowSends
		}
		limits = append(limits, broker.Pooled(2, pool, 2))
	}
	f.a.Env.Limits = limits
	from := func(services ...string) []event.Result {
		ops := f.calls(0, many("ok", len(services))...)
		for i := range ops {
			ops[i].Service = services[i]
		}
		return f.a.Do(ops...)
	}
	f.codes(from("app", "app", "app", "x", "x", "y"),
		event.Saved, event.Saved, event.Full, event.Saved, event.Full, event.Full)
	f.codes(from("x", "x", "app", "y"), event.Saved, event.Saved, event.Full, event.Saved)
}

func TestR9APooledLimitOfNoRunsAllowsNone(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	limits := make([]broker.Limit, 2*len(f.a.View().Registry().Services))
	for i := len(limits) / 2; i < len(limits); i++ {
		limits[i] = broker.Pooled(0, broker.SlowSends, 2)
	}
	f.a.Env.Limits = limits
	f.codes(f.a.Do(f.calls(0, "ok")...), event.Full)
}
