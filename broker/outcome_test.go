package broker_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestR1CountersFollowACallThroughThreeBlocks(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok", "refuse", "ok")...)
	f.roundTrip()
	source, destination := f.pair(f.a, 0), f.pair(f.b, 0)
	f.equal([]uint64{source.Outbound, source.Callback, source.Rollback, destination.Inbound, destination.Rollback},
		[]uint64{3, 3, 2, 3, 2})
	f.runs(f.a, "lock1 lock2 lock3 pay1 refund2 pay3")
	f.runs(f.b, "run1 run3")

	f.admin(f.b, registry.Change{SetService: &registry.Service{Name: "app", Contract: "app", Callers: []string{"a/*"}}})
	f.equal(f.pair(f.b, 0).Inbound, uint64(3))
}

func TestR2ADeclinedCallTakesNoIndexKeyOrSlot(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, "decline", "ok")
	ops[1].Key = ops[0].Key
	f.codes(f.a.Do(ops...), event.Declined, event.Saved)
	f.runs(f.a, "lock1")
	f.equal(f.pair(f.a, 0).Window.Calls, uint64(1))
}

func TestR3EveryFailureRollsBackWithNoTrace(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.b, registry.Change{SetService: &registry.Service{
		Name: "other", Contract: "other", Callers: []string{"a/other", "c/*"},
	}})
	ops := f.calls(0, "refuse+back", "panic+back", "huge+back", "late", "ok")
	ops[3].Timeout = time.Millisecond
	f.a.Do(ops...)
	f.b.Env.Time = f.b.Env.Time.Add(time.Second)
	block := f.b.Receive(f.a)
	f.equal(block.Stats.Saved, 0)
	f.equal(block.Events.Logs, (&event.Log{Service: "app", Data: []byte("ok")}).AppendTo(nil))
	for _, service := range []string{"nobody", "other"} {
		ops = f.calls(0, "ok")
		ops[0].Peer.Service = service
		f.a.Receive(f.b)
		f.a.Do(ops...)
		f.roundTrip()
	}
	f.reasons(contract.Refused, contract.Failed, contract.Failed, contract.Expired, contract.Executed,
		contract.UnknownService, contract.NotAllowed)
	f.runs(f.b, "run5")
}

func TestR4TheSourceWaitsForTheVerdictHoweverLate(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok")...)
	f.b.Receive(f.a)
	f.a.Env.Time = f.a.Env.Time.Add(30 * 24 * time.Hour)
	f.equal(f.a.Step().Due, false)
	f.runs(f.a, "lock1")
	f.a.Receive(f.b)
	f.runs(f.a, "lock1 pay1")
}

func TestR4ACancelMarksOnlyAnUndecidedCall(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.stalling = true
	f.a.Do(f.calls(0, "ok", "stall", "ok", "ok")...)
	f.b.Receive(f.a)
	cancel := func(key string) txn.Op { return txn.Op{Kind: txn.Cancel, Service: "app", Key: key} }
	f.codes(f.a.Do(cancel("k1"), cancel("k3"), cancel("k3"), cancel("k9")), event.Done, event.Done, event.Done,
		event.NotFound)
	f.roundTrip()
	f.reasons(contract.Executed)
	f.stalling = false
	f.roundTrip()
	f.reasons(contract.Executed, contract.Executed, contract.Cancelled, contract.Executed)
	f.codes(f.a.Do(cancel("k4")), event.TooLate)
}

func TestR5AStallHoldsItsOwnPairUntilTheLimit(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.stalling = true
	f.a.Do(append(f.calls(0, "stall", "ok"), f.calls(1, "ok")...)...)
	for range 30 {
		f.equal(f.b.Receive(f.a).Due, true)
	}
	f.runs(f.b, "run1")
	held, total := f.b.View().Held("app", 10)
	f.equal([]any{total, held[0].Hold, held[0].Inbound}, []any{uint64(1), ferryv1.Hold_HOLD_NOT_READY, uint64(0)})
	f.equal(f.b.Step().Due, false)
	f.a.Receive(f.b)
	f.reasons(contract.Executed, contract.Stalled, contract.Executed) // lane 1 went first
}

func TestR6AFailedHandlerIsRetriedOrWaived(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.failing = true
	f.a.Do(f.calls(0, "ok", "refuse")...)
	f.roundTrip()
	f.runs(f.a, "lock1 lock2")
	status := f.a.View().LookupKey("app", "k2")
	f.equal([]any{status.Stage, status.Reason}, []any{ferryv1.Stage_STAGE_DECIDED, ferryv1.Reason_REASON_REFUSED})

	waiver := registry.Change{Waive: &registry.Waiver{From: "app", Peer: "b", To: "app", Index: 1}}
	f.codes(f.a.Do(txn.Op{Kind: txn.Admin, Body: waiver.Encode()}), event.Rejected)
	f.admin(f.a, waiver)
	f.equal(f.a.Lookup("app", "k1").Waived, true)
	f.equal(f.a.Admin(waiver).Code, event.Rejected)
	f.failing = false
	f.a.Step()
	f.runs(f.a, "lock1 lock2 refund2")
}

func TestR7Keys(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, "ok", "changed", "ok", "ok", "ok")
	first, conflict, barred, behind, elsewhere := ops[0], ops[1], ops[2], ops[3], ops[4]
	conflict.Key, behind.After, elsewhere.After, elsewhere.Lane = first.Key, barred.Key, first.Key, 1
	withdraw := func(key string) txn.Op { return txn.Op{Kind: txn.Withdraw, Service: "app", Key: key} }
	results := f.a.Do(first, first, conflict, withdraw(first.Key), withdraw(barred.Key), barred, behind, elsewhere)
	f.codes(results, event.Saved, event.Known, event.Conflict, event.Known, event.Done, event.Barred,
		event.AfterMissing, event.AfterMissing)
	f.equal(results[3].Place, event.Place{Peer: "b", Pair: route.Pair{From: "app", To: "app"}, Index: 1})
	f.roundTrip()
	behind.After = first.Key
	f.codes(f.a.Do(first, behind), event.Known, event.Saved)
	f.runs(f.a, "lock1 pay1 lock2")
}

func TestR7AStrictAfterIsMetOnlyByACallThatWasSavedInItsTurn(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, many("ok", 5)...)
	first, second, third, otherLine, behindFirst := ops[0], ops[1], ops[2], ops[3], ops[4]
	second.After, third.After = first.Key, txn.StrictAfter(second.Key, first.Key)
	otherLine.After, behindFirst.After = txn.StrictAfter(second.Key, "other"), txn.StrictAfter(first.Key, "other")
	f.codes(f.a.Do(first, third, second, otherLine, behindFirst, third), event.Saved, event.AfterMissing, event.Saved,
		event.AfterMissing, event.AfterMissing, event.Saved)
	f.equal(third.After, "~=6ab9f1eb8f7d3388k2")
}

func TestR7AStrictAfterFollowsTheFirstCallOfAChain(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, many("ok", 3)...)
	first, second, otherLine := ops[0], ops[1], ops[2]
	second.After, otherLine.After = "~=e3b0c44298fc1c14"+first.Key, txn.StrictAfter(second.Key, "")
	f.codes(f.a.Do(second, first, second, otherLine), event.AfterMissing, event.Saved, event.Saved, event.AfterMissing)
}

func TestR7AStrictAfterNamesALongKeyByItsHash(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, many("ok", 5)...)
	first, long, behind, otherLine, otherService := ops[0], ops[1], ops[2], ops[3], ops[4]
	long.Key, long.After = strings.Repeat("x", 128), first.Key
	standIn := txn.FitKey(long.Service, long.Key)
	behind.After, otherLine.After = txn.StrictAfter(standIn, first.Key), txn.StrictAfter(standIn, "other")
	otherService.After = txn.StrictAfter(txn.FitKey("other", long.Key), first.Key)
	f.codes(f.a.Do(first, behind, long, otherLine, otherService, behind), event.Saved, event.AfterMissing, event.Saved,
		event.AfterMissing, event.AfterMissing, event.Saved)
	f.equal(txn.FitKey("app", "~t7."+strings.Repeat("x", 120)), "~#e1bb7675309c411779eb685a3d10e69e~t7.")
}

func TestR7AWithdrawalBarsTheCallsThatNeedItsKeyUnused(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, many("ok", 6)...)
	first, second, third, otherLine, late, lateBehind := ops[0], ops[1], ops[2], ops[3], ops[4], ops[5]
	unless := func(after string) string { return txn.Unless(first.Service, "fence", after) }
	first.Key, second.Key = strings.Repeat("x", 128), strings.Repeat("y", 100)
	first.After, second.After = unless(""), unless(first.Key)
	third.After = unless(txn.StrictAfter(second.Key, second.After))
	otherLine.After = unless(txn.StrictAfter(second.Key, "other"))
	late.After, lateBehind.After = unless(""), unless(third.Key)
	f.codes(f.a.Do(second, first, third, second, otherLine, third), event.AfterMissing, event.Saved, event.AfterMissing,
		event.Saved, event.AfterMissing, event.Saved)
	withdrawal := txn.Op{Kind: txn.Withdraw, Service: first.Service, Key: "fence"}
	f.codes(f.a.Do(withdrawal, late, lateBehind, first),
		event.Done, event.AfterMissing, event.AfterMissing, event.Known)
}

func TestR7AKeyThatWasUsedUnderRules1IsNotUnused(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, "ok", "ok")
	f.a.Begun = func(b *broker.Block) { b.WithdrawUnderRules1(ops[0].Service, "old") }
	f.a.Step()
	f.a.Begun = nil
	ops[0].After, ops[1].After = txn.Unless(ops[0].Service, "old", ""), txn.Unless(ops[0].Service, "new", "")
	f.codes(f.a.Do(ops...), event.AfterMissing, event.Saved)
}

func TestR7TheLongestKeysFitAnAfterThatNeedsOneUnused(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, "ok", "ok")
	ops[0].Key = fmt.Sprintf("~t%012d.%0113d", f.a.Step().TimeMs/1000, 0)
	ops[1].After = txn.Unless(ops[0].Service, strings.Repeat("u", txn.UnusedKeyBytes),
		txn.StrictAfter(txn.FitKey(ops[0].Service, ops[0].Key), ""))
	f.codes(f.a.Do(ops...), event.Saved, event.Saved)
}

func TestABatchRunsOnceAndInTurn(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	first, second := f.a.Sign("gateway", f.calls(0, "ok")...), f.a.Sign("gateway", f.calls(0, "ok")...)
	f.unchanged(f.a, second, broker.ErrOutOfTurn)
	f.unchanged(f.a, f.a.Sign("stranger", f.calls(0, "ok")...), broker.ErrUnknownSigner)
	f.codes(f.a.Step(first, second).Results, event.Saved, event.Saved)
	f.unchanged(f.a, first, broker.ErrOutOfTurn)
	f.equal(f.c.Step(first).Errors[0] != nil, true)
}

func TestAWorkersLaterVotesAreVoidAfterARollback(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	ops := f.calls(0, "1", "2", "3")
	for i := range ops {
		ops[i].Peer.Service = "worker"
	}
	f.a.Do(ops...)
	f.b.Receive(f.a)
	vote := func(index, round uint64, accept bool) txn.Op {
		return txn.Op{
			Kind: txn.Vote, Service: "worker", Peer: contract.Address{Ledger: "a", Service: "app"}, Index: index,
			Round: round, Accept: accept,
		}
	}
	f.codes(f.b.Do(vote(3, 0, true), vote(2, 0, true), vote(2, 0, false), vote(4, 0, true)), event.Done, event.Done,
		event.TooLate, event.NotFound)
	f.a.Do(txn.Op{Kind: txn.Cancel, Service: "app", Key: "k2"})
	f.b.Receive(f.a)
	f.b.Do(vote(1, 0, false))
	f.a.Receive(f.b)
	f.reasons(contract.Refused, contract.Cancelled)
	f.codes(f.b.Do(vote(3, 0, true), vote(3, 1, true)), event.TooLate, event.Done)
	f.a.Receive(f.b)
	f.reasons(contract.Refused, contract.Cancelled, contract.Executed)
}

// brokenApp fails to read any contract's state.
type brokenApp struct{ kv.Memory }

func (b brokenApp) Get(key []byte) []byte {
	if key[0] == 'a' {
		panic(kv.Failure{Err: errors.New("disk")})
	}
	return b.Memory.Get(key)
}

func TestAStoreFailureIsNeverAVerdict(t *testing.T) {
	swallow := contract.Contract{Send: func(ctx contract.Context, _ contract.Call) error {
		defer func() { _ = recover() }()
		ctx.Get("balance")
		return nil
	}}
	a := brokertest.New(t, brokertest.Terms(), brokertest.Spec{
		Name: "a", Services: map[string]contract.Contract{"app": swallow},
	}, brokertest.Spec{Name: "b"})[0]
	tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: "a"},
		a.Sign("gateway", new(fixture).calls(0, "ok")...))
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		if _, stopped := recover().(kv.Failure); !stopped {
			t.Fatal("the block went on over an unreadable store")
		}
	}()
	_ = a.Broker.Begin(brokenApp{a.State}, a.Env).Apply(tx)
}
