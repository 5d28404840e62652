package broker_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func (f *fixture) room() int { return f.b.Broker.Begin(f.b.State, f.b.Env).Room() }

// onEachLane has a send one call on each of so many lanes.
func (f *fixture) onEachLane(lanes int, payload string) {
	var ops []txn.Op
	for lane := range lanes {
		ops = append(ops, f.calls(uint8(lane), payload)...)
	}
	f.a.Do(ops...)
}

func TestR9PairsHeldForADeadPeerClaimNoRoom(t *testing.T) {
	terms := brokertest.Terms()
	terms.PayloadBytes, terms.PairBytes, terms.RouteBytes = 1000, 4000, 8000
	f := newFixture(t, terms)
	f.b.Env.Steps = 200
	f.onEachLane(200, "large")
	f.b.Receive(f.a)
	f.equal(f.b.Step().Stats.Held, uint64(191))
	f.equal(f.room(), 200)
}

func TestR9HeldPairsMoveThoughNewCallsFillEveryBlock(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.b.Env.Steps, f.stalling = 200, true
	f.onEachLane(100, "stall")
	f.b.Receive(f.a)
	f.stalling = false
	decided := 0
	for range 9 {
		ops := f.calls(0, many("ok", f.room())...)
		for i := range ops {
			ops[i].Peer.Ledger = "c"
		}
		decided += f.b.Step(f.b.Sign("gateway", ops...)).Stats.Decided
	}
	f.equal(decided, 100)
}

func TestR12SegmentsThatALedgerHasTakeNoRoom(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, many("ok", 1000)...)...)
	f.b.Receive(f.a)
	for range 3 {
		f.a.Do(f.calls(0, "ok")...)
	}
	f.b.Env.Steps = 100
	pool := f.pool()
	waiting := func() (raws [][]byte) {
		for _, tx := range pool.Pending() {
			raws = append(raws, tx.Raw)
		}
		return raws
	}
	for _, last := range []uint64{3, 5} {
		f.equal(pool.Admit(f.a.Delivery("b", 1, last)).Admission, mempool.Accepted)
	}
	f.equal(waiting(), [][]byte{f.a.Delivery("b", 3, 3), f.a.Delivery("b", 4, 5)})

	// Another node's block brings a part of what waits here.
	f.b.Step(f.a.Delivery("b", 3, 4))
	pool.Advance(f.b.View())
	f.equal(waiting(), [][]byte{f.a.Delivery("b", 5, 5)})
	f.equal(f.b.Step(waiting()...).Stats.Decided, 1)
}

func slowIntake() registry.Terms {
	terms := brokertest.Terms()
	terms.IntakeMessages = 10
	return terms
}

func TestR9ADestinationHoldsAPeerToTheIntakeRate(t *testing.T) {
	f := newFixture(t, slowIntake())
	greedy := f.a.View().Registry().Peers[0]
	greedy.Send.IntakeMessages = 50
	f.admin(f.a, registry.Change{SetPeer: &greedy})
	f.b.Step()
	decided := 0
	for range 100 {
		f.a.Do(f.calls(0, many("ok", 50)...)...)
		f.c.Do(f.calls(0, "ok")...)
		block := f.b.Step(append(f.c.Pending(f.b), f.a.Pending(f.b)[0])...)
		if f.equal(block.Errors[0], nil); block.Errors[1] != nil && !errors.Is(block.Errors[1], broker.ErrOverRate) {
			t.Fatal(block.Errors[1])
		}
		decided += block.Stats.Decided - 1
	}
	// A hundred seconds at the rate, with the slack and the delivery that ran past it.
	if decided < 1000 || decided > 1150 {
		t.Errorf("b took %d calls in 100 s from a peer that may send 10 a second", decided)
	}
}

func TestR9ABacklogThatWasSealedWithinTheRateIsTakenAtOnce(t *testing.T) {
	f := newFixture(t, slowIntake())
	for range 600 {
		f.a.Do(f.calls(0, many("ok", 10)...)...)
	}
	f.b.Env.Time = f.a.Env.Time.Add(-time.Second)
	f.equal(f.b.Receive(f.a).Stats.Decided, 6000)
}

func TestHeldFindsAServicesPairBehindAnyNumberOfOthers(t *testing.T) {
	const callers, lanes = 1025, 256
	f := newFixture(t, brokertest.Terms())
	f.b.Env.Steps, f.stalling = 1<<20, true
	for first := 0; first < callers; first += 25 {
		var messages []route.Message
		for i := range 25 * lanes {
			pair := route.Pair{From: strconv.Itoa(first + i/lanes), To: "app", Lane: uint8(i)}
			messages = append(messages,
				route.Message{Kind: route.Call, Pair: pair, Index: 1, DeadlineMs: 1 << 60, Body: []byte("stall")})
		}
		f.b.Env.Time, f.b.Env.Steps = f.a.Env.Time.Add(time.Hour), 0
		f.equal(f.b.Step(f.lie(route.Cursor{}, messages...)).Errors[0], nil)
	}
	f.b.Env.Steps = 1 << 20
	last := route.Message{
		Kind: route.Call, Pair: route.Pair{From: "app", To: "other"}, Index: 1, DeadlineMs: 1 << 60,
		Body: []byte("stall"),
	}
	f.b.Step(f.lie(route.Cursor{}, last))
	held, total := f.b.View().Held("other", 10)
	f.equal([]int{len(held), int(total)}, []int{1, callers*lanes + 1})
}
