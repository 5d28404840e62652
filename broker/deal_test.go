package broker_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// dealing is a source and its legs' ledgers. Their service "app" notes each run. Prepare does what its payload says,
// an invocation completes the leg with index 1, and while failing is set Commit and Abort fail. So do the handlers of
// outcomes, but for the source's.
type dealing struct {
	*fixture
	source *brokertest.Ledger
	legs   []*brokertest.Ledger
	all    []*brokertest.Ledger
}

func (f *fixture) dealer() contract.Contract {
	noting := func(what string) func(contract.Context, contract.Call) error {
		return func(ctx contract.Context, call contract.Call) error {
			ends := what == "commit" || what == "abort"
			switch note(ctx, what+":"+string(call.Payload), call.Index); {
			case what == "prepare" && string(call.Payload) == "refuse", ends && f.failing:
				return errors.New("no")
			case what == "prepare" && string(call.Payload) == "defer":
				return ctx.Defer()
			}
			return nil
		}
	}
	settling := func(what string) func(contract.Context, contract.Outcome) error {
		return func(ctx contract.Context, o contract.Outcome) error {
			if note(ctx, what, o.Index); f.failing && o.From != appOf("s") {
				return errors.New("no")
			}
			return nil
		}
	}
	return contract.Contract{
		Propose: noting("lock"), Prepare: noting("prepare"), Commit: noting("commit"), Abort: noting("abort"),
		Callback: settling("pay"), Rollback: settling("refund"),
		Invoke: func(ctx contract.Context, in contract.Invocation) error {
			pair := contract.Pair{From: appOf("s"), To: appOf(in.Key[:1])}
			return ctx.Complete(contract.Completion{Pair: pair, Index: 1, Refuse: string(in.Payload) == "refuse"})
		},
		Query: func(state contract.Reader, _ []byte) ([]byte, error) { return state.Get("runs"), nil },
	}
}

func appOf(ledger string) contract.Address { return contract.Address{Ledger: ledger, Service: "app"} }

// strangers have exchanged nothing. The last of them start under the given rules.
func strangers(t *testing.T, terms registry.Terms, legs int, lastRules ...uint32) *dealing {
	f := &dealing{fixture: &fixture{T: t}}
	vetting := contract.Contract{Send: func(contract.Context, contract.Call) error { return nil }}
	var specs []brokertest.Spec
	for _, name := range "sabcdefgh"[:1+legs] {
		specs = append(specs, brokertest.Spec{
			Name:     string(name),
			Services: map[string]contract.Contract{"app": f.dealer(), "vetting": vetting, "termed": f.termed()},
		})
	}
	for i, rules := range lastRules {
		specs[len(specs)-len(lastRules)+i].Rules = rules
	}
	f.all = brokertest.New(t, terms, specs...)
	f.source, f.legs = f.all[0], f.all[1:]
	return f
}

// newDealing has had every ledger greet every other.
func newDealing(t *testing.T, terms registry.Terms, legs int, lastRules ...uint32) *dealing {
	f := strangers(t, terms, legs, lastRules...)
	for _, l := range f.all {
		for _, peer := range f.without(l) {
			l.Do(txn.Op{Kind: txn.Send, Service: "app", Key: "hello", Peer: appOf(peer.Name), Long: true})
		}
	}
	f.rounds(4, f.all...)
	return f
}

func (f *dealing) without(left ...*brokertest.Ledger) []*brokertest.Ledger {
	return slices.DeleteFunc(slices.Clone(f.all), func(l *brokertest.Ledger) bool { return slices.Contains(left, l) })
}

// deal has a leg on each ledger in turn for each payload.
func (f *dealing) deal(payloads ...string) txn.Op {
	f.keys++
	op := txn.Op{Kind: txn.Send, Service: "app", Key: fmt.Sprint("k", f.keys), Timeout: time.Minute}
	var legs []contract.Leg
	for i, payload := range payloads {
		legs = append(legs, contract.Leg{To: appOf(f.legs[i].Name), Payload: []byte(payload)})
	}
	op.SetLegs(legs)
	return op
}

// rounds has some ledgers make blocks at the same time, of what they had sent each other before.
func (f *dealing) rounds(count int, among ...*brokertest.Ledger) {
	f.Helper()
	for range count {
		blocks := make([][][]byte, len(among))
		for i, l := range among {
			for _, peer := range among {
				blocks[i] = append(blocks[i], peer.Pending(l)...)
			}
		}
		for i, l := range among {
			f.equal(errors.Join(l.Step(blocks[i]...).Errors...), nil)
		}
	}
}

func (f *dealing) wait(d time.Duration) {
	for _, l := range f.all {
		l.Env.Time = l.Env.Time.Add(d)
	}
}

// tidy requires that these ledgers keep nothing of any deal, and need no more blocks.
func (f *dealing) tidy(ledgers ...*brokertest.Ledger) {
	f.Helper()
	for _, l := range ledgers {
		for key := range l.State {
			f.equal([]any{l.Name, key, strings.ContainsAny(key[:1], "4567BJU")}, []any{l.Name, key, false})
		}
		for _, r := range l.View().Routes() {
			f.equal([]any{r.Frozen, r.LongCalls + r.Pending + r.Deferred + r.Overdue + r.InDoubt}, []any{"", uint64(0)})
		}
	}
}

func (f *dealing) outcome() (contract.Reason, string) {
	f.Helper()
	outcomes := f.source.Outcomes()
	f.equal(len(outcomes), 1)
	return outcomes[0].Reason, string(outcomes[0].Result)
}

func (f *dealing) ended(reason contract.Reason, result string) {
	f.Helper()
	got, text := f.outcome()
	f.equal([]any{got, text}, []any{reason, result})
}

func TestD1EightLegsCommitInSixBlocksAndReadOnlyTheirOwnPayloads(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 8)
	op := f.deal(strings.Fields("secret0 secret1 secret2 secret3 secret4 secret5 secret6 secret7")...)
	f.codes(f.source.Do(op, op), event.Saved, event.Known)
	f.rounds(4, f.all...)
	f.equal([]any{len(f.source.Outcomes()), f.source.Lookup("app", op.Key).Deal.Committing}, []any{0, true})
	f.rounds(1, f.all...)
	f.ended(contract.Executed, "")
	f.runs(f.source, "lock:1 pay1")
	for i, l := range f.legs {
		f.runs(l, fmt.Sprintf("prepare:secret%d1 commit:secret%[1]d1", i))
	}
	for _, l := range f.all {
		for _, block := range l.Blocks {
			for _, s := range block.Segments {
				own := fmt.Append(nil, "secret", s.Seal.Destination[0]-'a')
				f.equal(bytes.Count(s.Body, []byte("secret")), bytes.Count(s.Body, own))
			}
		}
	}
	f.rounds(2, f.all...)
	f.tidy(f.all...)
	for _, l := range f.all {
		for _, peer := range f.without(l) {
			f.equal(l.View().Owed(peer.Name).Calls, uint64(0))
		}
	}
	byIndex, err := f.source.View().LookupIndex(&ferryv1.Pair{From: "s/app", To: "h/app"}, 1)
	f.equal([]any{err, byIndex.SettledHeight}, []any{nil, f.source.Lookup("app", op.Key).SettledHeight})
}

func TestD1ADealIsSavedWholeOrNotAtAll(t *testing.T) {
	f := strangers(t, smallWindows(), 3, broker.OldestRules)
	f.codes(f.source.Do(f.deal("x", "x", "x")), event.Unsupported)
	f.rounds(3, f.all[:3]...)
	f.wait(20 * time.Second)
	refusal := f.source.Do(f.deal("x", "x", "x"))[0]
	f.equal([]any{refusal.Code, refusal.RetryAfter > 0, refusal.Detail[:1]}, []any{event.Unsupported, true, "c"})

	vetted, toItself := f.deal("x", "x"), f.deal("x", "x")
	vetted.Service = "vetting"
	toItself.SetLegs([]contract.Leg{{To: appOf("a")}, {To: appOf("s")}})
	f.codes(f.source.Do(vetted, toItself), event.Declined, event.UnknownPeer)
	for f.source.Do(txn.Op{Kind: txn.Send, Service: "app", Key: f.deal("x", "x").Key, Peer: appOf("b")})[0].Code ==
		event.Saved {
		continue
	}
	f.codes(f.source.Do(f.deal("x", "x")), event.Full)
	f.equal(f.source.View().Routes()[0].Outbound.Calls+f.source.View().Routes()[0].Saved, uint64(0))
	f.tidy(f.source)
}

func TestD2ARefusalAbortsTheOthers(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 3)
	f.source.Do(f.deal("x", "refuse", "defer"))
	f.rounds(5, f.all...)
	f.ended(contract.Refused, "no")
	f.equal(f.source.Lookup("app", "k1").Deal.Legs[1].State, ferryv1.LegState_LEG_STATE_ROLLED_BACK)
	f.runs(f.legs[0], "prepare:x1 abort:x1")
	f.runs(f.legs[1], "")
	f.runs(f.legs[2], "prepare:defer1 abort:defer1")
	f.tidy(f.all...)
}

func TestD2ALegMayVoteHoursLaterAndHoldsUpNothing(t *testing.T) {
	for verb, want := range map[string]contract.Reason{"pass": contract.Executed, "refuse": contract.Refused} {
		f := newDealing(t, brokertest.Terms(), 2)
		op := f.deal("x", "defer")
		op.Timeout = 24 * time.Hour
		f.source.Do(op, f.deal("x", "x"))
		f.rounds(6, f.all...)
		f.runs(f.source, "lock:1 lock:2 pay2")
		f.wait(20 * time.Hour)
		invoke := txn.Op{Kind: txn.Invoke, Service: "app", Key: "b1", Body: []byte(verb)}
		again := txn.Op{Kind: txn.Invoke, Service: "app", Key: "b2", Body: []byte("refuse")}
		f.codes(f.legs[1].Do(invoke, again), event.Done, event.Declined)
		f.rounds(6, f.all...)
		f.equal(f.source.Outcomes()[1].Reason, want)
		f.tidy(f.all...)
	}
}

func TestD2LegsThatAreStrangersGreetBeforeTheyVote(t *testing.T) {
	f := strangers(t, brokertest.Terms(), 3, 0)
	f.source.Do(f.deal("x", "x", "x"))
	f.rounds(2, f.all...)
	f.codes(f.source.Do(f.deal("x", "x", "x")), event.Saved)
	f.rounds(10, f.all...)
	f.ended(contract.Executed, "")
	f.tidy(f.all...)
}

func TestD2ALegThatHasSuspendedAnothersLedgerRefuses(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	peer := f.legs[0].View().Registry().Peers[1]
	peer.Suspended = true
	f.admin(f.legs[0], registry.Change{SetPeer: &peer})
	f.source.Do(f.deal("x", "x"))
	f.rounds(4, f.all...)
	f.ended(contract.NotAllowed, "peer_closed: b")
	f.tidy(f.all...)
}

func TestD2AWorkerTakesPartOnlyIfItPrepares(t *testing.T) {
	for prepares, want := range map[bool]contract.Reason{true: contract.Executed, false: contract.Failed} {
		f := newDealing(t, brokertest.Terms(), 2)
		op, a := f.deal("x", "x"), f.legs[0]
		op.SetLegs([]contract.Leg{{To: contract.Address{Ledger: "a", Service: "worker"}, Payload: []byte("cargo")},
			{To: contract.Address{Ledger: "b", Service: "echo"}}})
		f.source.Do(op)
		f.rounds(1, f.all...)
		_, offers, _ := a.View().Inbox(&ferryv1.Pair{From: "s/app", To: "a/worker"}, 0, 10)
		f.equal([]any{string(offers[0].Payload), len(offers[0].Deal.Legs)}, []any{"cargo", 2})
		a.Do(txn.Op{
			Kind: txn.Vote, Service: "worker", Peer: appOf("s"), Index: 1, Accept: true, Long: prepares, Deal: prepares,
		})
		f.rounds(5, f.all...)
		f.equal(f.source.Outcomes()[0].Reason, want)
		var verdicts []string
		for _, block := range a.Blocks {
			for v, err := range event.Verdicts(block.Events.Verdicts) {
				f.equal(err, nil)
				verdicts = append(verdicts, fmt.Sprintf("%v %s %x", v.Reason, v.Payload, v.Deal))
			}
		}
		if id := offers[0].Deal.Id; prepares {
			f.equal(verdicts, []string{"pending cargo " + id, "executed cargo " + id})
		}
		f.tidy(f.all...)
	}
}

func TestD3ALegOutOfReachLocksNobodyPastTheDeadline(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 3)
	reached := f.without(f.legs[0])
	f.source.Do(f.deal("x", "x", "x"))
	f.rounds(4, reached...)
	f.wait(time.Minute)
	f.rounds(2, reached...)
	f.ended(contract.Expired, "")
	f.equal(f.source.Lookup("app", "k1").Stage, ferryv1.Stage_STAGE_SETTLED)
	f.runs(f.legs[1], "prepare:x1 abort:x1")
	f.tidy(reached...)
	f.rounds(3, f.all...)
	f.runs(f.legs[0], "")
	f.runs(f.source, "lock:1 refund1")
	f.tidy(f.all...)
}

func TestD3ACancelCountsOnlyBeforeTheSourceSaysCommit(t *testing.T) {
	cancel := txn.Op{Kind: txn.Cancel, Service: "app", Key: "k1"}
	for rounds, want := range []contract.Reason{contract.Cancelled, contract.Cancelled, contract.Executed} {
		f := newDealing(t, brokertest.Terms(), 2)
		f.source.Do(f.deal("x", "x"))
		f.rounds(rounds, f.all...)
		f.equal(f.source.Do(cancel)[0].Code == event.TooLate, want == contract.Executed)
		f.rounds(4, f.all...)
		f.ended(want, "")
		f.tidy(f.all...)
	}
}

func TestD4APreparedLegNeverGivesUpAlone(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 3)
	cut := f.legs[2]
	f.source.Do(f.deal("x", "x", "x"))
	f.rounds(1, f.all...)
	f.source.Receive(f.legs...)
	for range 20 {
		f.wait(time.Hour)
		f.rounds(1, f.without(cut)...)
		cut.Step()
	}
	listed, _ := f.legs[0].View().Pending("app", 0)
	f.equal([]any{listed[0].Deal.InDoubt, listed[0].Deal.Committing, f.source.Lookup("app", "k1").Deal.InDoubt},
		[]any{true, true, true})
	f.equal([]uint64{cut.View().Routes()[0].InDoubt, f.source.View().Routes()[2].InDoubt}, []uint64{1, 1})
	f.rounds(4, f.all...)
	f.ended(contract.Executed, "")
	f.tidy(f.all...)
}

func TestD4ACommitThatFailsIsRetriedUntilItSucceedsOrIsWaived(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	f.failing = true
	f.source.Do(f.deal("x", "x"))
	f.rounds(8, f.all...)
	listed, _ := f.legs[0].View().Pending("app", 0)
	f.equal([]any{listed[0].Failure, f.legs[0].View().Routes()[0].Overdue}, []any{"Commit: no", uint64(1)})
	f.admin(f.legs[0], waiverOfFirst(true))
	f.rounds(2, f.all...)
	f.failing = false
	f.rounds(2, f.all...)
	f.ended(contract.Executed, "")
	f.runs(f.legs[0], "prepare:x1")
	f.runs(f.legs[1], "prepare:x1 commit:x1")
	f.tidy(f.all...)
}

// locking has a deal whose legs have all prepared, and whose source has said commit.
func locking(t *testing.T, terms registry.Terms) *dealing {
	f := newDealing(t, terms, 3)
	f.source.Do(f.deal("x", "x", "x"))
	f.rounds(2, f.all...)
	return f
}

func TestD4APreparedDealPassesSuspensionsRotationsAndAFreeze(t *testing.T) {
	f := locking(t, brokertest.Terms())
	for _, l := range f.all {
		for _, peer := range l.View().Registry().Peers {
			peer.Suspended = true
			f.admin(l, registry.Change{SetPeer: &peer})
		}
		keys, root := brokertest.Validators("second " + l.Name)
		l.Keys = append(l.Keys, keys...)
		f.admin(l, registry.Change{Rotate: &root})
	}
	a, b := f.legs[0], f.legs[1]
	f.rounds(1, f.all...)
	b.Receive(a)
	f.legs[2].Receive(a)
	a.Step(b.Forge(a, route.Message{Kind: route.Word, Body: []byte("nonsense")}))
	f.equal(a.View().Routes()[1].Frozen != "", true)
	f.rounds(3, f.without(a)...)
	f.ended(contract.Executed, "")
	f.runs(a, "prepare:x1")
	f.admin(a, registry.Change{Thaw: &registry.Thaw{Peer: "b"}})
	f.rounds(3, a, b)
	f.runs(a, "prepare:x1 commit:x1")
	f.rounds(3, f.all...)
	f.tidy(f.all...)
}

func TestD6ALegThatOutlastsTheOutcomeStillCountsAgainstRetiring(t *testing.T) {
	f := locking(t, brokertest.Terms())
	last := f.legs[2]
	f.rounds(1, f.all...)
	for _, l := range f.without(last) {
		l.Receive(last)
	}
	f.rounds(3, f.without(last)...)
	f.ended(contract.Executed, "")
	f.equal([]any{last.View().Routes()[0].Deferred, last.View().Routes()[1].OwesEnding}, []any{uint64(1), true})
	f.rounds(3, f.all...)
	for _, r := range last.View().Routes() {
		f.equal([]any{r.Deferred, r.OwesEnding}, []any{uint64(0), false})
	}
}

func TestD6ASilentLegOfTwoLeavesNoSourceInDoubt(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	honest, silent := f.legs[0], f.legs[1]
	f.source.Do(f.deal("x", "x"))
	f.rounds(3, f.all...) // Both legs are locked.
	honest.Receive(silent)
	f.rounds(4, f.without(silent)...)
	f.runs(honest, "prepare:x1 commit:x1")
	var wrong error
	if len(f.source.Outcomes()) == 0 {
		wrong = errors.New("the source has no outcome")
	}
	openbug.Shows(t, "A silent leg of two can leave a deal's source in doubt", wrong)
}

func TestD2ALegDoesNotVoteUntilItCanSpeakToTheOthers(t *testing.T) {
	f := strangers(t, brokertest.Terms(), 2, 0)
	f.source.Do(f.deal("x", "x"))
	f.rounds(2, f.all...)
	f.codes(f.source.Do(f.deal("x", "x")), event.Saved)
	for range 70 {
		f.rounds(1, f.source, f.legs[0])
		f.rounds(1, f.source, f.legs[1])
	}
	f.ended(contract.Expired, "")
	f.tidy(f.all...)
}

func TestD5ALegWhoseAbortFailsStillAnswers(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	f.failing = true
	f.source.Do(f.deal("x", "x"))
	f.rounds(1, f.all...)
	f.source.Do(txn.Op{Kind: txn.Cancel, Service: "app", Key: "k1"})
	f.legs[0].Receive(f.source)
	f.wait(2 * time.Minute)
	f.rounds(4, f.legs...)
	listed, _ := f.legs[1].View().Pending("app", 0)
	f.equal(listed[0].Failure, "Abort: no")
}

// BenchmarkDeal is all the steps of a deal of four legs, over state in memory.
func BenchmarkDeal(b *testing.B) {
	const perBlock = 1000
	var specs []brokertest.Spec
	var legs []contract.Leg
	for _, name := range strings.Fields("s a b c d") {
		specs = append(specs, brokertest.Spec{Name: name})
		legs = append(legs, contract.Leg{To: txn.AddressOf(name + "/echo"), Payload: make([]byte, 300)})
	}
	all, ops := brokertest.New(b, brokertest.Terms(), specs...), make([]txn.Op, perBlock)
	carry := func() (applied int) {
		for i := range ops {
			ops[i] = txn.Op{Kind: txn.Send, Service: "echo", Key: fmt.Sprint(all[0].Env.Height, ".", i)}
			ops[i].SetLegs(legs[1:])
		}
		all[0].Do(ops...)
		for range 5 {
			for _, l := range all {
				applied += l.Receive(all...).Stats.Applied
			}
		}
		return applied
	}
	for range 3 { // The ledgers greet each other meanwhile.
		carry()
	}
	b.ResetTimer()
	for sent := 0; sent < b.N; sent += perBlock {
		if applied := carry(); applied != perBlock {
			b.Fatalf("%d outcomes for %d deals", applied, perBlock)
		}
	}
}

func TestD4AFullLedgerCommitsLegsAsFastAsItPreparesThem(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	f.legs[0].Env.Steps = 40
	for range 30 {
		var ops []txn.Op
		for range 40 {
			ops = append(ops, f.deal("x", "x"))
		}
		f.source.Do(ops...)
		f.rounds(1, f.all...)
	}
	// Three blocks pass between a leg's two steps.
	f.equal(f.legs[0].View().Routes()[0].Deferred <= 4*40, true)
}
