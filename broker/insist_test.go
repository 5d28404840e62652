package broker_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Each ledger fills its long window to the other, and each Abandon insists on a long call back.
func TestL1TwoLedgersAbandonHandlersDoNotWaitForEachOther(t *testing.T) {
	callLong := func(ctx contract.Context, to contract.Address) error {
		_, err := ctx.Send(contract.Request{To: to, Long: true})
		return err
	}
	services := map[string]contract.Contract{"app": {
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if call.Long {
				return nil, ctx.Defer()
			}
			return nil, callLong(ctx, call.From)
		},
		Abandon: func(ctx contract.Context, o contract.Outcome) error { return callLong(ctx, o.From) },
	}}
	both := brokertest.New(t, smallWindows(), brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f := &dealing{fixture: &fixture{T: t}, all: both}
	for i := range 2 * smallWindows().RouteCalls {
		both[i%2].Do(txn.Op{Kind: txn.Send, Service: "app", Key: fmt.Sprint(i), Peer: appOf(both[1-i%2].Name)})
		f.rounds(6, both...)
	}
	f.wait(time.Hour)
	f.rounds(10, both...)
	f.equal([]uint64{both[0].View().Routes()[0].Overdue, both[1].View().Routes()[0].Overdue}, []uint64{0, 0})
}

// insisting has ledgers a, b and c. For each call between a and c that ends, a's handler makes some calls, and returns
// their error unless the call's result is "lenient". Long calls are deferred.
func insisting(t *testing.T, terms registry.Terms, requests ...contract.Request) *dealing {
	return insistingWith(t, terms, map[string]unsent{}, requests)
}

// unsent is the request on which a handler's latest run failed.
type unsent struct {
	contract.Request
	err error
}

func insistingWith(
	t *testing.T, terms registry.Terms, failing map[string]unsent, requests []contract.Request,
) *dealing {
	tell := func(ctx contract.Context, p contract.Pair, index uint64, lenient bool) error {
		delete(failing, fmt.Sprint(p, index))
		for i := 0; i < len(requests) && (p.From == appOf("c") || p.To == appOf("c")); i++ {
			if _, err := ctx.Send(requests[i]); err != nil && !lenient {
				failing[fmt.Sprint(p, index)] = unsent{requests[i], err}
				return err
			}
		}
		return nil
	}
	ended := func(ctx contract.Context, o contract.Outcome) error {
		return tell(ctx, o.Pair, o.Index, string(o.Result) == "lenient")
	}
	finished := func(ctx contract.Context, call contract.Call) error { return tell(ctx, call.Pair, call.Index, false) }
	plain := contract.Contract{
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if call.Long {
				return nil, ctx.Defer()
			}
			return call.Payload, nil
		},
		Prepare: func(contract.Context, contract.Call) error { return nil },
	}
	telling := plain
	telling.Callback, telling.Rollback, telling.Abandon = ended, ended, ended
	telling.Commit, telling.Abort = finished, finished
	spec := func(name string, app contract.Contract) brokertest.Spec {
		return brokertest.Spec{Name: name, Services: map[string]contract.Contract{"app": app}}
	}
	all := brokertest.New(t, terms, spec("a", telling), spec("b", plain), spec("c", plain))
	f := &dealing{fixture: &fixture{T: t, a: all[0], b: all[1], c: all[2]}, all: all}
	for i, l := range all {
		l.Do(txn.Op{Kind: txn.Send, Service: "app", Key: "hello", Peer: appOf(all[(i+1)%3].Name), Long: true})
	}
	f.rounds(4, all...)
	return f
}

func (f *dealing) callC(lane uint8, payload string) event.Code {
	op := f.calls(lane, payload)[0]
	op.Peer = appOf("c")
	defer f.rounds(3, f.a, f.c)
	return f.a.Do(op)[0].Code
}

var (
	noticeToB = contract.Request{To: appOf("b"), Timeout: 24 * time.Hour}
	longToB   = contract.Request{To: appOf("b"), Timeout: time.Hour, Long: true}
	dealWithB = contract.Request{Legs: []contract.Leg{{To: appOf("b")}, {To: txn.AddressOf("c/echo")}}}
)

func TestR6ASuspendedOrFrozenThirdLedgerHoldsUpNoOutcomeAndGetsNoCall(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		f := insisting(t, brokertest.Terms(), noticeToB)
		if frozen {
			twin := insisting(t, brokertest.Terms()) // Its b acks a segment that this a never made.
			twin.a.Do(f.calls(0, "")...)
			twin.b.Receive(twin.a)
			f.a.Step(twin.b.Pending(f.a)...)
			f.equal(f.a.View().Routes()[0].Frozen != "", true)
		} else {
			f.setSuspended(f.a, "b", true)
		}
		sealed := f.a.View().Routes()[0].Head
		for _, payload := range []string{"first", "lenient", "third"} {
			f.equal(f.callC(0, payload), event.Saved)
		}
		f.equal([]any{len(f.a.Outcomes()), f.a.View().Routes()[0].Head, f.a.Step().Due}, []any{3, sealed, false})
		f.equal(f.pair(f.a, 0).Withheld, uint64(2))
		if frozen {
			f.admin(f.a, registry.Change{Thaw: &registry.Thaw{Peer: "b"}})
		} else {
			f.setSuspended(f.a, "b", false)
		}
		f.rounds(3, f.all...)
		f.reasons(contract.Executed, contract.Executed, contract.Executed, contract.Executed, contract.Executed)
	}
}

func TestR6AFullThirdLedgerHoldsUpNoOutcomeAndStopsOnlyThatPairsNewCalls(t *testing.T) {
	f := insisting(t, smallWindows(), noticeToB, noticeToB, noticeToB)
	saved := 0
	for ; saved < 20 && f.callC(0, "") == event.Saved; saved++ {
		f.equal(len(f.a.Outcomes()), saved+1)
	}
	f.equal(saved, 5) // The pair's window takes two notices and its list twelve, so the fifteenth passes the quota.
	f.equal(f.callC(1, "lenient"), event.Saved)
	f.rounds(20, f.all...)
	f.equal([]any{len(f.a.Outcomes()), f.callC(0, "")}, []any{4*saved + 1, event.Saved})
}

func TestR6ALegOrPendingCallEndsBesideAFullThirdLedgerAndItsPairKeepsNoMore(t *testing.T) {
	for _, legs := range []bool{true, false} {
		f := insisting(t, smallWindows(), noticeToB, noticeToB, noticeToB)
		call := func() string {
			op := f.calls(0, "")[0]
			if op.Peer, op.Long = appOf("a"), true; legs {
				op.SetLegs([]contract.Leg{{To: appOf("a")}, {To: txn.AddressOf("b/echo")}})
			}
			f.codes(f.c.Do(op), event.Saved)
			f.rounds(10, f.all...)
			f.wait(time.Hour)
			f.rounds(4, f.all...)
			outcomes := f.c.Outcomes()
			return string(outcomes[len(outcomes)-1].Result)
		}
		// b's service has no turns for the notices, and its echo takes the deals' other legs.
		f.b.Env.Allow = func(w broker.Work) broker.Allowance {
			if w.Service == "app" {
				return broker.Spent
			}
			return broker.Unlimited
		}
		for range 5 {
			f.equal(call(), "")
		}
		f.equal(call(), map[bool]string{true: "window_full", false: "busy"}[legs])
		f.equal([]uint64{f.pair(f.a, 0).Outbound, f.a.View().Routes()[1].Deferred}, []uint64{15, 0})
		f.b.Env.Allow = nil
		f.rounds(20, f.all...)
		f.equal(call(), "")
	}
}

func TestL6ALongCallThatFindsNoPlaceKeepsNoOtherCallOut(t *testing.T) {
	f := insisting(t, smallWindows(), longToB)
	for lane := range 2 * smallWindows().RouteCalls {
		f.callC(uint8(lane), "")
		f.rounds(4, f.all...)
	}
	f.equal(f.b.View().Routes()[0].Deferred, smallWindows().RouteCalls)
	f.codes(f.a.Do(f.calls(0, "")...), event.Saved)
	f.codes(f.a.Do(txn.Op{Kind: txn.Send, Service: "app", Key: "other", Peer: txn.AddressOf("b/echo"), Long: true}),
		event.Saved)
}

// The deals' lanes would have b and c take their legs in different orders.
func TestR8DealsThatHandlersInsistOnNeverWaitForEachOthersPlaces(t *testing.T) {
	const deals = 24
	services := map[string]contract.Contract{"app": {
		Execute: func(_ contract.Context, call contract.Call) ([]byte, error) { return call.Payload, nil },
		Prepare: func(contract.Context, contract.Call) error { return nil },
		Callback: func(ctx contract.Context, o contract.Outcome) error {
			for _, n := range o.Result {
				legs := []contract.Leg{{To: appOf("b")}, {To: appOf("c")}}
				legs[n%2].Lane = n
				if _, err := ctx.Send(contract.Request{Legs: legs, Timeout: time.Hour}); err != nil {
					return err
				}
			}
			return nil
		},
	}}
	var specs []brokertest.Spec
	for _, name := range []string{"a", "b", "c", "d"} {
		specs = append(specs, brokertest.Spec{Name: name, Services: services})
	}
	all := brokertest.New(t, smallWindows(), specs...)
	f := &dealing{fixture: &fixture{T: t, a: all[0]}, all: all}
	for _, peer := range []string{"b", "c"} {
		f.a.Do(txn.Op{Kind: txn.Send, Service: "app", Key: "hello", Peer: appOf(peer), Long: true})
	}
	f.rounds(4, all...)
	for n := uint8(0); n < deals; n += 2 {
		op := txn.Op{Kind: txn.Send, Service: "app", Key: fmt.Sprint(n), Peer: appOf("d"), Body: []byte{n, n + 1}}
		for tries := 0; f.a.Do(op)[0].Code != event.Saved && tries < 20; tries++ {
			f.rounds(1, all...)
		}
		f.rounds(3, f.a, all[3])
	}
	f.rounds(100, all...)
	f.equal(len(f.a.Outcomes()), deals/2+deals)
	f.tidy(all...)
}

func TestR29AllWithheldCallsAreRolledBackThoughThatTakesManyBlocks(t *testing.T) {
	terms := brokertest.Terms()
	terms.IntakeMessages = 10
	f := insisting(t, terms, slices.Repeat([]contract.Request{noticeToB}, 64)...)
	f.setSuspended(f.a, "b", true)
	f.callC(0, "")
	f.admin(f.a, withB(f.a))
	for blocks := 0; blocks < 100 && f.a.Step().Due; {
		blocks++
	}
	f.equal([]any{len(f.a.Outcomes()), f.a.Step().Due}, []any{65, false})
}

func TestR29WithheldCallsAreRolledBackBehindThoseThatASettlementLists(t *testing.T) {
	for _, sent := range []uint64{0, 3} {
		f := insisting(t, brokertest.Terms(), noticeToB, dealWithB, longToB)
		if sent > 0 {
			f.callC(0, "")
		}
		f.setSuspended(f.a, "b", true)
		f.callC(0, "")
		f.wait(time.Hour) // The first of the withheld legs outlives its deal.
		f.callC(0, "")
		f.rejects(f.a, withB(f.a, agreed(1, sent+1, contract.Executed)), "are not next")
		f.admin(f.a, withB(f.a))
		if f.rounds(2, f.a, f.c); sent > 0 {
			f.equal(f.pair(f.a, 0).Received, uint64(0))
			f.admin(f.a, withB(f.a, agreed(1, sent, contract.Cancelled)))
		}
		f.rounds(6, f.a, f.c)
		f.equal([]uint64{f.pair(f.a, 0).Callback, f.pair(f.a, 0).Rollback}, []uint64{sent + 6, sent + 6})
		f.equal([]any{len(f.a.Outcomes()), f.a.Step().Due}, []any{int(4 * (sent/3 + 2)), false})
		f.equal(f.a.View().Routes()[0].LongCalls, uint64(0))
	}
}

// reasonsWith counts the outcomes of a's calls to a ledger.
func (f *dealing) reasonsWith(ledger string) map[contract.Reason]int {
	reasons := map[contract.Reason]int{}
	for _, outcome := range f.a.Outcomes() {
		if outcome.Peer == ledger {
			reasons[outcome.Reason]++
		}
	}
	return reasons
}

func TestR6AThirdLedgerThatIsGoneHoldsUpNoOutcome(t *testing.T) {
	for _, request := range []contract.Request{noticeToB, longToB, dealWithB} {
		f := insisting(t, brokertest.Terms(), request)
		f.settle(f.a, "b")
		f.callC(0, "first")
		f.callC(0, "lenient")
		f.equal(f.reasonsWith("c"), map[contract.Reason]int{contract.Executed: 2})
		f.rounds(6, f.a, f.c)
		f.equal([]any{f.reasonsWith("b"), f.a.Step().Due}, []any{map[contract.Reason]int{contract.Cancelled: 1}, false})
	}
}

func TestR6ARollbackThatCallsTheGoneAgainHoldsUpOnlyItsOwnPair(t *testing.T) {
	again := func(ctx contract.Context, _ contract.Outcome) error {
		_, err := ctx.Send(noticeToB)
		return err
	}
	f := insisting(t, brokertest.Terms())
	all := brokertest.New(t, brokertest.Terms(),
		brokertest.Spec{Name: "a", Services: map[string]contract.Contract{"app": {Callback: again, Rollback: again}}},
		brokertest.Spec{Name: "b"}, brokertest.Spec{Name: "c"})
	f.a, f.b, f.c = all[0], all[1], all[2]
	f.settle(f.a, "b")
	f.callC(0, "")
	f.rounds(10, f.a, f.c)
	f.equal([]any{len(f.a.Outcomes()), f.pair(f.a, 0).Outbound}, []any{1, uint64(1)})
}

func TestR6AThirdLedgerThatHasNeverAnsweredHoldsUpNoOutcome(t *testing.T) {
	all := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: map[string]contract.Contract{
		"app": {Callback: func(ctx contract.Context, o contract.Outcome) (err error) {
			if o.To.Ledger == "c" {
				_, err = ctx.Send(contract.Request{To: txn.AddressOf("b/echo"), Long: true, Timeout: time.Hour})
			}
			return err
		}},
	}}, brokertest.Spec{Name: "b"}, brokertest.Spec{Name: "c"})
	f := &dealing{fixture: &fixture{T: t, a: all[0], b: all[1], c: all[2]}, all: all}
	f.a.Do(txn.Op{Kind: txn.Send, Service: "app", Key: "k", Peer: txn.AddressOf("c/echo")})
	f.rounds(3, f.a, f.c)
	f.reasons(contract.Executed)
	f.rounds(4, all...)
	f.reasons(contract.Executed, contract.Executed)
}

func TestR6AThirdLedgersFullLongWindowHoldsUpNoOutcome(t *testing.T) {
	f := insisting(t, smallWindows(), longToB)
	calls := int(smallWindows().RouteCalls) + 1
	for range calls {
		f.equal(f.callC(0, ""), event.Saved)
		f.rounds(4, f.all...)
	}
	f.equal(f.reasonsWith("c"), map[contract.Reason]int{contract.Executed: calls})
	f.rounds(3, f.all...)
	f.equal(f.reasonsWith("b"), map[contract.Reason]int{contract.Expired: 1})
	f.equal(f.b.View().Routes()[0].Deferred, smallWindows().RouteCalls)
}

func TestD1ADealThatFindsItsLongWindowStillIsRolledBack(t *testing.T) {
	f := insisting(t, smallWindows(), dealWithB)
	for lane := 0; f.a.View().Routes()[0].LongCalls < smallWindows().RouteCalls-1; lane++ {
		f.a.Do(f.long(1)...)
		f.rounds(3, f.all...)
		f.equal(lane < 20, true)
	}
	var made *broker.Block
	f.a.Begun = func(b *broker.Block) { made = b }
	cutOff := f.without(f.b) // The first deal keeps the last place.
	f.callC(0, "")
	f.callC(0, "")
	f.rounds(12, cutOff...)
	f.equal([]any{f.reasonsWith("c")[contract.Executed], f.reasonsWith("b")[contract.Expired]}, []any{2, 1})
	f.equal(made.Audit(f.a.State), nil)
	f.rounds(12, f.all...)
	f.equal(f.reasonsWith("b"), map[contract.Reason]int{contract.Executed: 1, contract.Expired: 1})
	f.equal(f.b.View().Routes()[0].Deferred, smallWindows().RouteCalls-1)
}

func TestR6AThirdLedgerThatIsRetiringHoldsUpNoOutcome(t *testing.T) {
	f := insisting(t, brokertest.Terms(), noticeToB)
	f.admin(f.a, registry.Change{SetMember: recordOf("b", "b", 1, member.Retiring)})
	f.callC(0, "first")
	var wrong error
	if len(f.a.Outcomes()) == 0 {
		wrong = errors.New("the call to c has no outcome")
	}
	openbug.Shows(t, "A third ledger that is retiring can hold up a pair's outcomes", wrong)
}

func TestR6AnAbandonThatCouldNotInsistOnAShortDiskRunsAgain(t *testing.T) {
	f := insisting(t, brokertest.Terms(), noticeToB)
	op := f.calls(0, "")[0]
	op.Peer, op.Long = appOf("a"), true
	f.codes(f.c.Do(op), event.Saved)
	f.rounds(4, f.all...)
	f.setSuspended(f.a, "b", true)
	f.a.Env.Proposal.DiskLow = true
	f.wait(time.Hour)
	f.rounds(4, f.all...)
	f.equal(f.a.View().Routes()[1].Deferred, uint64(1))
	f.a.Env.Proposal.DiskLow = false
	f.wait(time.Second)
	f.rounds(4, f.all...)
	f.equal(f.a.View().Routes()[1].Deferred, uint64(0))
}

// retrying has a's Callback propose a deal, and its Rollback propose it again. The deal's first leg is c's.
func retrying(t *testing.T, terms registry.Terms) (f *dealing, tries func() int) {
	propose := func(ctx contract.Context, o contract.Outcome) error {
		if o.To.Ledger != "c" {
			return nil
		}
		_, err := ctx.Send(contract.Request{Legs: []contract.Leg{{To: txn.AddressOf("c/echo")}, {To: appOf("b")}}})
		return err
	}
	deferring := map[string]contract.Contract{"app": {
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if call.Long {
				return nil, ctx.Defer()
			}
			return nil, nil
		},
	}}
	proposing := map[string]contract.Contract{"app": {Callback: propose, Rollback: propose}}
	all := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: proposing},
		brokertest.Spec{Name: "b", Services: deferring}, brokertest.Spec{Name: "c", Services: deferring})
	f = &dealing{fixture: &fixture{T: t, a: all[0], b: all[1], c: all[2]}, all: all}
	return f, func() int { return len(f.a.Outcomes()) - f.reasonsWith("c")[contract.Executed] }
}

func TestR6ARollbackThatProposesItsDealWithTheGoneAgainIsNotRunForEver(t *testing.T) {
	f, tries := retrying(t, brokertest.Terms())
	f.settle(f.a, "b")
	f.callC(0, "")
	f.rounds(30, f.a, f.c)
	f.equal([]int{len(f.a.Outcomes()), tries()}, []int{1, 0}) // The deal's Rollback holds up its own pair.
}

func TestR6ARollbackThatProposesItsExpiredDealAgainWaitsForAPlace(t *testing.T) {
	terms := smallWindows()
	terms.RouteCalls *= 2
	f, tries := retrying(t, terms)
	f.rounds(2, f.all...)
	for i := range 4 * terms.RouteCalls {
		f.a.Do(txn.Op{Kind: txn.Send, Service: "app", Key: fmt.Sprint("long", i), Peer: appOf("b"), Long: true,
			Timeout: time.Hour})
		f.rounds(2, f.all...)
	}
	f.rounds(12, f.all...)
	f.callC(0, "")
	f.rounds(30, f.all...)
	f.equal([]int{len(f.a.Outcomes()), tries()}, []int{1, 0})
}

func TestR6ALedgersOwnOutageIsNoStandstillOfALongWindow(t *testing.T) {
	f := insisting(t, smallWindows(), longToB)
	calls := int(smallWindows().RouteCalls) + 1
	for range calls {
		f.callC(0, "")
	}
	waits := func() bool { return f.reasonsWith("c")[contract.Executed] < calls }
	f.equal(waits(), true)
	f.wait(time.Minute)
	f.rounds(3, f.all...)
	f.equal(waits(), true)
	f.rounds(15, f.all...)
	f.equal(waits(), false)
}

func TestR6ALongWindowStandsStillThoughEveryBlockIsLate(t *testing.T) {
	f := insisting(t, smallWindows(), longToB)
	calls := int(smallWindows().RouteCalls) + 1
	for range calls {
		f.callC(0, "")
	}
	for range 15 {
		f.wait(7 * time.Second)
		f.rounds(1, f.all...)
	}
	f.equal(f.reasonsWith("c")[contract.Executed], calls)
}
