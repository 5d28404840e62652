package broker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

func smallWindows() registry.Terms {
	terms := brokertest.Terms()
	terms.PayloadBytes, terms.PairCalls, terms.PairBytes, terms.RouteCalls, terms.RouteBytes = 1000, 2, 1500, 6, 3000
	return terms
}

func many(payload string, count int) []string { return slices.Repeat([]string{payload}, count) }

func TestR8EachWindowRefusesByNameAndClears(t *testing.T) {
	f := newFixture(t, smallWindows())
	send := func(from, to, peer string, lane uint8, payload, limit string) {
		t.Helper()
		op := f.calls(lane, payload)[0]
		op.Service, op.Peer.Service, op.Peer.Ledger = from, to, peer
		result := f.a.Do(op)[0]
		if limit == "" {
			f.equal(result.Code, event.Saved)
		} else if result.Code != event.Full || result.RetryAfter <= 0 || !strings.HasPrefix(result.Detail, limit) {
			t.Fatalf("got %+v, want a refusal by %q", result, limit)
		}
	}
	send("app", "app", "b", 0, strings.Repeat("x", 1000), "")
	send("app", "app", "b", 0, strings.Repeat("x", 501), "the pair to b is at its limit of 1500 unsettled bytes")
	send("app", "app", "b", 0, "ok", "")
	send("app", "app", "b", 0, "ok", "the pair to b is at its limit of 2 unsettled calls")
	send("app", "app", "b", 1, "ok", "")
	send("app", "echo", "b", 0, "ok", "the caller's half")
	send("other", "app", "b", 0, "ok", "the callee's half")
	for lane := range uint8(3) {
		send("other", "echo", "b", lane, "ok", "")
	}
	send("echo", "other", "b", 0, "ok", "the route")
	send("app", "app", "c", 0, "ok", "")
	f.roundTrip()
	send("app", "app", "b", 0, "ok", "")
	f.roundTrip()
	f.equal(f.b.View().Routes()[0].Frozen, "")
}

func TestR8ACallbackThatCallsAgainDoesNotDeadlock(t *testing.T) {
	f := newFixture(t, smallWindows())
	f.failing = true
	f.a.Do(f.calls(0, "again", "again")...)
	f.roundTrip()
	f.codes(f.a.Do(f.calls(0, "ok")...), event.Full)
	f.failing = false
	f.a.Step()
	f.roundTrip()
	f.runs(f.a, "lock1 lock2 pay1 pay2 pay3 pay4")
}

func TestR8UnackedResultsHoldThePairUntilALoneAck(t *testing.T) {
	terms := smallWindows()
	terms.PairCalls, terms.RouteCalls = 100, 200
	f := newFixture(t, terms)
	f.a.Do(f.calls(0, many("large", 5)...)...)
	f.b.Receive(f.a)
	f.b.Step()
	f.equal([]any{f.pair(f.b, 0).Inbound, f.pair(f.b, 0).Hold}, []any{uint64(2), ferryv1.Hold_HOLD_UNACKED})
	for range 4 {
		f.roundTrip()
	}
	f.equal(len(f.a.Outcomes()), 5)
	f.equal(len(f.b.Receive(f.a).Segments)+len(f.a.Receive(f.b).Segments), 0)
}

func TestR9ABacklogSharesTheBlockWithLiveTraffic(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.b.Env.Steps = 10
	f.a.Do(f.calls(0, many("ok", 100)...)...)
	f.b.Receive(f.a)
	f.a.Do(f.calls(1, "ok", "ok")...)
	f.c.Do(f.calls(0, many("ok", 4)...)...)
	f.equal(f.b.Receive(f.a, f.c).Stats.Steps, 10)
	f.equal([]uint64{f.pair(f.b, 0).Inbound, f.pair(f.b, 1).Inbound, f.b.View().Routes()[1].Decided},
		[]uint64{14, 2, 4})
	for f.b.View().Due() {
		f.b.Step()
	}
	f.a.Receive(f.b)
	f.equal(len(f.a.Outcomes()), 102)
}

func TestR9SealingKeepsToTheIntakeRateAndTakesPairsInTurn(t *testing.T) {
	terms := brokertest.Terms()
	terms.IntakeMessages = 4
	f := newFixture(t, terms)
	f.a.Do(f.calls(0, many("ok", 20)...)...)
	f.a.Do(f.calls(1, "ok")...)
	f.b.Receive(f.a)
	f.equal([]uint64{f.pair(f.b, 0).Inbound, f.pair(f.b, 1).Inbound, f.pair(f.a, 0).Unsealed}, []uint64{7, 1, 13})
	for range 6 {
		f.roundTrip()
	}
	f.equal(len(f.a.Outcomes()), 21)
}

func TestR9ManyHeldPairsLeaveRoom(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.stalling = true
	for lane := range uint8(100) {
		f.a.Do(f.calls(lane+1, "stall")...)
	}
	f.b.Receive(f.a)
	f.b.Env.Steps = 8
	f.a.Do(f.calls(0, many("ok", 8)...)...)
	f.equal(f.b.Receive(f.a).Stats.Decided, 8)
}

func TestR9OnePeersHeldPairsDoNotDelayAnothers(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.stalling = true
	for lane := range uint8(100) {
		f.a.Do(f.calls(lane, "stall")...)
	}
	f.b.Receive(f.a)
	f.c.Do(f.calls(0, "stall")...)
	f.b.Receive(f.c)
	f.stalling, f.b.Env.Steps = false, 8
	f.b.Step()
	f.equal(f.b.View().Routes()[1].Decided, uint64(1))
}

func TestSettledCallsLeaveOnlyTheirHistory(t *testing.T) {
	terms := smallWindows()
	terms.IntakeMessages = 1
	f := newFixture(t, terms)
	f.b.Env.Steps = 2
	f.a.Do(append(f.calls(0, "ok+back", "refuse"), f.calls(1, "ok")...)...)
	for range 10 {
		f.roundTrip()
	}
	f.equal(len(f.a.Outcomes()), 3)
	for _, l := range []*brokertest.Ledger{f.a, f.b} {
		for key := range l.State {
			if strings.ContainsRune("Abdhimoquw", rune(key[0])) {
				t.Errorf("%s still has %q", l.Name, key)
			}
		}
		f.equal(l.View().Routes()[0].Inbound.Calls, uint64(0))
	}
}

func TestR5AFullRouteDoesNotRestartAStallLimit(t *testing.T) {
	terms := smallWindows()
	terms.PairCalls, terms.RouteCalls, terms.RouteBytes = 100, 200, 2*terms.PairBytes
	f := newFixture(t, terms)
	f.stalling = true
	f.a.Do(f.calls(0, "stall")...)
	f.b.Receive(f.a)
	for range 2 * int(registry.DefaultStallLimit/f.b.Env.Interval) {
		// These results put the route over its limit in one block, and their ack clears it two blocks later.
		for lane := range uint8(4) {
			f.a.Do(f.calls(1+lane, "large", "large")...)
		}
		f.b.Receive(f.a)
		f.b.Step()
		f.a.Receive(f.b)
		f.b.Receive(f.a)
	}
	f.equal(f.pair(f.b, 0).Rollback, uint64(1))
}

func TestR5CallsBehindAStallTakeNoRoomFromOtherPairs(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.b.Env.Steps, f.stalling = 100, true
	room := func() int { return f.b.Broker.Begin(f.b.State, f.b.Env).Room() }
	for _, head := range []string{"stall", "ok"} {
		f.a.Do(f.calls(0, append([]string{head}, many("ok", 200)...)...)...)
		f.b.Receive(f.a)
		f.equal(room(), 100)
	}
	f.stalling = false
	f.equal([]int{f.b.Step().Stats.Decided, room()}, []int{100, 50})
}

// Each call's Execute sends its caller a call, and an outage has let both ledgers' apps fill their windows.
func TestR8HandlersThatCallBackDoNotDeadlock(t *testing.T) {
	for name, lanes := range map[string]int{"the pair's window": 1, "the caller's half": 8} {
		t.Run(name, func(t *testing.T) {
			terms := brokertest.Terms()
			terms.PairCalls, terms.RouteCalls = 160, 640
			f, backlog := newFixture(t, terms), 0
			for range 40 {
				for from, to := range map[*brokertest.Ledger]string{f.a: "b", f.b: "a"} {
					ops := f.calls(0, many("ok+back", 16)...)
					for i := range ops {
						ops[i].Peer.Ledger, ops[i].Lane = to, uint8(i%lanes)
					}
					backlog += saved(from.Do(ops...))
				}
			}
			f.equal(backlog >= 300, true)
			// That is less than the stall limit.
			for range 28 {
				f.roundTrip()
			}
			outcomes := append(f.a.Outcomes(), f.b.Outcomes()...)
			rolledBack := func(o event.Outcome) bool { return o.Reason != contract.Executed }
			f.equal([]any{len(outcomes), slices.ContainsFunc(outcomes, rolledBack)}, []any{2 * backlog, false})
		})
	}
}

func TestR9ARouteRepaysWhatItSealsBeyondTheIntakeRate(t *testing.T) {
	for name, slow := range map[string]func(*registry.Terms){
		"bytes":    func(terms *registry.Terms) { terms.IntakeBytes = 10_100 },
		"messages": func(terms *registry.Terms) { terms.IntakeMessages = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			terms := brokertest.Terms()
			slow(&terms)
			f := newFixture(t, terms)
			// The rate has room for one call in ten blocks.
			f.a.Env.Interval = 100 * time.Millisecond
			f.a.Do(f.calls(0, many(strings.Repeat("x", 10_000), 30)...)...)
			for range 44 {
				f.a.Step()
			}
			f.equal(f.pair(f.a, 0).Unsealed, uint64(25))
			f.a.Do(f.calls(1, "ok")...)
			for range 20 {
				f.a.Step()
			}
			f.equal(f.pair(f.a, 1).Unsealed, uint64(0))
		})
	}
}
