package broker_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	largeCall  = 1000
	routeBytes = 1024 * largeCall
)

func narrowRoute(t *testing.T) *fixture { return newFixture(t, narrowTerms()) }

func narrowTerms() registry.Terms {
	terms := brokertest.Terms()
	terms.PayloadBytes, terms.PairBytes, terms.RouteBytes = largeCall, routeBytes/4, routeBytes
	return terms
}

// flood makes large calls from one of a's services to one of b's, on a few lanes.
func (f *fixture) flood(from, to string, count int) []txn.Op {
	ops := f.calls(0, many(strings.Repeat("x", largeCall), count)...)
	for i := range ops {
		ops[i].Service, ops[i].Peer.Service, ops[i].Lane = from, to, uint8(i%4)
	}
	return ops
}

func saved(results []event.Result) (count int) {
	for _, result := range results {
		if result.Code == event.Saved {
			count++
		}
	}
	return count
}

func TestR8StuckCalleesLeaveAHealthyOneItsShare(t *testing.T) {
	for _, stuck := range []int{2, 30} {
		f := narrowRoute(t)
		var flood []txn.Op
		for i := range stuck {
			dead := registry.Service{
				Name: fmt.Sprint("dead", i), Contract: broker.Worker, Callers: []string{"*"}, StallLimitMs: 3_600_000,
			}
			f.admin(f.b, registry.Change{SetService: &dead})
			flood = append(flood, f.flood([]string{"app", "other"}[i%2], dead.Name, 2400/stuck)...)
		}
		// The flood comes first in each block, also after a quiet time that is longer than a silence.
		for _, quietBlocks := range []int{0, 40} {
			for range quietBlocks {
				f.roundTrip()
			}
			for round := range 8 {
				f.a.Do(flood...)
				if got := saved(f.a.Do(f.flood("app", "echo", 8)...)); got == 0 || round >= 2 && got < 8 {
					t.Fatalf("beside %d stuck callees, %d of 8 calls were saved in round %d", stuck, got, round)
				}
				f.roundTrip()
			}
		}
		f.equal(f.b.View().Routes()[0].Frozen, "")
	}
}

func TestR8ASilentPeerGetsNoMoreOfItsWindow(t *testing.T) {
	f := narrowRoute(t)
	fill := func() int {
		return saved(f.a.Do(append(f.flood("app", "app", 600), f.flood("other", "other", 600)...)...))
	}
	// An app's call is saved if a sixteenth of the window is free below the reserve.
	f.equal(fill(), 1024*13/16+1)
	for range 31 {
		f.a.Step()
	}
	f.equal(fill(), 0)
}

// deadWorker gives b a service that never answers.
func (f *fixture) deadWorker(name string) {
	dead := registry.Service{Name: name, Contract: broker.Worker, Callers: []string{"*"}, StallLimitMs: 3_600_000}
	f.admin(f.b, registry.Change{SetService: &dead})
}

// A peer under rules 4 does not state its terms, so it may accept far more than is sent.
func TestR8APeerThatAcksNothingLeavesTheReserveAsItIs(t *testing.T) {
	f := unacquainted(t, narrowTerms())
	f.deadWorker("dead")
	raised := *f.b.View().Registry().Peer("a")
	raised.Accept.PairBytes, raised.Accept.RouteBytes = 10*raised.Accept.PairBytes, 10*routeBytes
	f.admin(f.b, registry.Change{SetPeer: &raised})
	// The last of these are too few to be acked on their own.
	for _, count := range []int{400, 600} {
		f.a.Do(f.flood("app", "dead", count)...)
		f.roundTrip()
	}
	for range 40 {
		f.roundTrip()
	}
	f.equal(saved(f.a.Do(f.flood("app", "dead", 600)...)), 0)
	f.equal(saved(f.a.Do(f.flood("app", "echo", 1)...)), 1)
}

func TestR8StuckCallbacksHoldUpOnlyTheirOwnPairs(t *testing.T) {
	f := narrowRoute(t)
	f.failing = true
	for range 12 {
		f.a.Do(f.flood("app", "echo", 200)...)
		f.roundTrip()
	}
	f.equal(saved(f.a.Do(f.flood("app", "echo", 1)...)), 0)
	otherLane := f.flood("app", "echo", 1)
	otherLane[0].Lane, otherLane[0].Peer.Service = 9, "other"
	f.equal(saved(f.a.Do(otherLane...)), 1)
	for range 3 {
		f.equal(saved(f.a.Do(f.flood("echo", "echo", 16)...)), 16)
		f.roundTrip()
	}
}

func TestR8AnyNumberOfStuckCalleesLeaveRoomForOneThatAnswers(t *testing.T) {
	f := narrowRoute(t)
	for i := range 100 {
		f.deadWorker(fmt.Sprint("dead", i))
	}
	f.a.Do(f.flood("app", "dead0", 600)...)
	f.equal(saved(f.a.Do(f.flood("app", "echo", 1)...)), 1)
	f.roundTrip()
	for i := range 100 {
		f.a.Do(f.flood("app", fmt.Sprint("dead", i), 1)...)
	}
	for range 3 {
		f.equal(saved(f.a.Do(f.flood("app", "echo", 4)...)), 4)
		f.roundTrip()
	}
}

func TestR8StuckCalleesLeaveRoomForOneThatWasIdle(t *testing.T) {
	f := narrowRoute(t)
	for i := range 100 {
		f.deadWorker(fmt.Sprint("dead", i))
	}
	f.a.Do(f.flood("app", "dead0", 600)...)
	for i := range 100 {
		f.a.Do(f.flood("app", fmt.Sprint("dead", i), 1)...)
	}
	f.roundTrip()
	var wrong error
	if result := f.a.Do(f.flood("app", "echo", 1)...)[0]; result.Code != event.Saved {
		wrong = fmt.Errorf("the sound callee's only call gets %+v", result)
	}
	openbug.Shows(t, "Hundreds of stuck callees can shut out an idle one", wrong)
}
