package broker_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func onKey(kind txn.Kind, key string) txn.Op { return txn.Op{Kind: kind, Service: "app", Key: key} }

func TestB1ABlockGivesNoIndexAndBarsNoKeyThatAnUnheardPeerMayHave(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	saved, next := f.calls(0, "ok")[0], f.calls(0, "ok")[0]
	f.codes(f.a.Do(saved), event.Saved)
	f.a.Env.Unheard = broker.Unheard{Peers: []string{"b"}, SinceMs: f.a.Env.Time.UnixMilli()}
	f.pass(time.Hour)
	f.codes(f.a.Do(next, onKey(txn.Withdraw, "lost"), onKey(txn.Cancel, "lost")), event.Full, event.Full, event.Full)
	f.codes(f.a.Do(saved, onKey(txn.Withdraw, saved.Key), onKey(txn.Cancel, saved.Key)),
		event.Known, event.Known, event.Done)
	f.codes(f.a.Do(onKey(txn.Withdraw, txn.NewDatedKey(f.a.Env.Time)), onKey(txn.Withdraw, "ferry.fence.0")),
		event.Done, event.Done)
	f.a.Env.Unheard.Peers = []string{"nobody"}
	f.codes(f.a.Do(next, onKey(txn.Withdraw, "lost")), event.Saved, event.Done)
	fence, other := f.calls(0, "ok")[0], f.calls(0, "ok")[0]
	fence.Key, other.Key = "ferry.fence.1", "ferry.fence.post"
	f.codes(f.a.Do(fence, other), event.Rejected, event.Saved)
}

func TestB1AWithdrawalThatNamesItsCallsLedgersWaitsForNoOther(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Env.Unheard = broker.Unheard{Peers: []string{"b"}}
	to := func(destinations ...string) txn.Op {
		op := onKey(txn.Withdraw, "lost")
		op.Mean(destinations)
		return op
	}
	f.codes(f.a.Do(to("b/app"), to("c/app", "b/app"), to("no name/app"), to("c/app")),
		event.Full, event.Full, event.Full, event.Done)
}

func TestB1NoHandlerCanInsistOnACallToAnUnheardPeer(t *testing.T) {
	f := insisting(t, brokertest.Terms(), noticeToB)
	toB := func() uint64 { return f.a.View().Routes()[0].Saved }
	before := toB()
	f.setSuspended(f.a, "b", true)
	f.a.Env.Unheard.Peers = []string{"b"}
	f.equal(f.callC(0, ""), event.Saved)
	long := f.calls(0, "")[0]
	long.Peer, long.Long = appOf("a"), true
	f.codes(f.c.Do(long), event.Saved)
	f.rounds(4, f.a, f.c)
	f.wait(time.Hour)
	f.rounds(4, f.a, f.c)
	f.equal(toB(), before)

	f.a.Env.Unheard.Peers = nil
	f.wait(time.Minute)
	f.rounds(4, f.a, f.c)
	f.equal(f.a.View().Routes()[1].Deferred, uint64(0))
	if toB() < before+2 {
		t.Errorf("the Callback and the Abandon have made %d calls", toB()-before)
	}
}

// A peer that is gone is doubted no more, so its settlement would let a lost call's key be withdrawn.
func TestB1NoSettlementEndsTheDoubtAboutAPeer(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Env.Unheard.Peers = []string{"b"}
	f.suspendPeer(f.a, "b")
	f.rejects(f.a, signedFor(f.a, registry.Settlement{Peer: "b"}), "ferry proceed a --without b")
	f.equal(f.a.View().Gone("b"), false)
	f.settle(f.a, "c")

	f.a.Env.Unheard.Peers = nil
	f.admin(f.a, signedFor(f.a, registry.Settlement{Peer: "b"}))
	f.equal(f.a.View().Gone("b"), true)
}

func TestB1UnderRules7ABlockBarsNoKeyThatAnUnheardPeerMayHave(t *testing.T) {
	f := newFixtureUnder(t, brokertest.Terms(), registry.GuardedRules-1)
	f.a.Env.Unheard.Peers = []string{"b"}
	var wrong error
	if results := f.a.Do(onKey(txn.Withdraw, "lost")); results[0].Code == event.Done {
		wrong = errors.New("the key is withdrawn")
	}
	openbug.Shows(t, "Under rules 7, a snapshot that takes the bucket back too can deny a call", wrong)
}
