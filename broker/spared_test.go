package broker_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
)

func (f *fixture) spares(l *brokertest.Ledger, call skip.Call, want bool) {
	f.Helper()
	if call.TakesMark() {
		call.Key = "any mark"
	}
	if got := l.View().Spares(broker.Suspect{Order: skip.Order{Call: call}}, 0); got != want {
		f.Fatalf("whether %v is spared is %v", call, got)
	}
}

func TestR23TheHandlersOfASourceAreSparedOnceTheyHaveRunOrAreWaived(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.failing = true
	send, callback := orderFor("Send", 0, "k1").Call, orderFor("Callback", 1, "").Call
	rollback := orderFor("Rollback", 2, "").Call
	f.spares(f.a, send, false)
	f.a.Do(f.calls(0, "ok", "refuse")...)
	f.spares(f.a, send, true)
	f.roundTrip()
	f.spares(f.a, callback, false)
	f.admin(f.a, registry.Change{Waive: &registry.Waiver{From: "app", Peer: "b", To: "app", Index: 1}})
	f.spares(f.a, callback, true)
	f.spares(f.a, rollback, false)
	f.admin(f.a, registry.Change{Waive: &registry.Waiver{From: "app", Peer: "b", To: "app", Index: 2}})
	f.spares(f.a, rollback, true)
}

func TestR23TheHandlersOfALongCallAreSparedOnceItHasEnded(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.failing = true
	abandon, callback := orderFor("Abandon", 1, "").Call, orderFor("Callback", 1, "").Call
	f.a.Do(f.long(1)...)
	f.roundTrip()
	f.spares(f.b, abandon, false)
	f.b.Do(f.invocation("end 1"))
	f.spares(f.b, abandon, true)
	f.roundTrip()
	f.spares(f.a, callback, false)
	f.failing = false
	f.roundTrip()
	f.spares(f.a, callback, true)
}

func TestR23ACommitIsSparedOnceItIsWaived(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	f.failing = true
	f.source.Do(f.deal("x", "x"))
	f.rounds(8, f.all...)
	leg := f.legs[0]
	commit := skip.Call{Handler: "Commit", Index: 1, Pair: contract.Pair{From: appOf("s"), To: appOf(leg.Name)}}
	f.spares(leg, commit, false)
	f.admin(leg, waiverOfFirst(true))
	f.spares(leg, commit, true)
}

func TestR23TheRollbackOfADealIsSparedThoughItsFirstLegHasNoReceipt(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	away := f.legs[0]
	f.source.Do(f.deal("x", "x"))
	rollback := skip.Call{Handler: "Rollback", Index: 1, Pair: contract.Pair{From: appOf("s"), To: appOf(away.Name)}}
	f.spares(f.source, rollback, false)
	f.wait(2 * time.Minute)
	f.rounds(4, f.without(away)...)
	f.spares(f.source, rollback, true)
}

func TestR23ASkipIsKnownFromTheStateAndOnlySinceItsBlock(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	order := orderFor("Send", 0, "k1")
	f.a.Env.Orders = signed(order, "a", "admin")
	f.a.Do(f.calls(0, "ok")...)
	height := f.a.Env.Height
	f.suspendPeer(f.a, "b")
	skipped := f.a.View().SkippedSince
	f.equal([]bool{skipped(order.Call, height), skipped(order.Call, height+1)}, []bool{true, false})
	f.equal(skipped(orderFor("Send", 0, "k2").Call, 1), false)
}

// lostExecute returns b's Execute as a node keeps it, and a b which has never had the call.
func lostExecute(t *testing.T) (*fixture, broker.Suspect) {
	twin := newFixture(t, brokertest.Terms())
	seen := watch(twin.b)
	twin.a.Do(twin.calls(0, "ok")...)
	twin.roundTrip()
	return newFixture(t, brokertest.Terms()), (*seen)[0].Suspect()
}

func TestR23AnExecuteWhoseDeliveryWasLostIsSparedByItsDeadlineOrABar(t *testing.T) {
	f, suspect := lostExecute(t)
	view := f.b.View()
	f.equal([]bool{suspect.DeadlineMs > 0, view.Spares(suspect, suspect.DeadlineMs),
		view.Spares(suspect, suspect.DeadlineMs+1)}, []bool{true, false, true})
	f.setSuspended(f.b, "a", true)
	f.equal(f.b.View().Spares(suspect, 0), true)
}
