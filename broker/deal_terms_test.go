package broker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// termed is the dealer, for a service that reads terms. It notes those that each of its handlers is given.
func (f *fixture) termed() contract.Contract {
	noting := func(what string) func(contract.Context, contract.Call) error {
		return func(ctx contract.Context, call contract.Call) error {
			note(ctx, what+":"+string(call.Deal.Terms), call.Index)
			clear(call.Deal.Terms) // They are the handler's own copy.
			return nil
		}
	}
	settling := func(ctx contract.Context, o contract.Outcome) error {
		note(ctx, o.Reason.String()+":"+string(o.Deal.Terms), o.Index)
		return nil
	}
	return contract.Contract{
		Propose: noting("lock"), Prepare: noting("prepare"), Commit: noting("commit"), Abort: noting("abort"),
		Callback: settling, Rollback: settling, ReadsTerms: true, Query: f.dealer().Query,
	}
}

// dealOn is a deal between services, of which the first is the source's.
func dealOn(terms, from string, to ...string) txn.Op {
	op := txn.Op{Kind: txn.Send, Service: from, Key: "sale", Timeout: time.Minute, Terms: []byte(terms)}
	var legs []contract.Leg
	for _, service := range to {
		legs = append(legs, contract.Leg{To: txn.AddressOf(service)})
	}
	op.SetLegs(legs)
	return op
}

func (f *dealing) read(l *brokertest.Ledger, want string) {
	f.Helper()
	got, err := l.View().QueryContract("termed", nil)
	f.equal([]any{l.Name, strings.TrimSpace(string(got)), err}, []any{l.Name, want, nil})
}

// verdicts are a ledger's on legs that were not refused, with their terms.
func (f *dealing) verdicts(l *brokertest.Ledger) (found []string) {
	for _, block := range l.Blocks {
		for v, err := range event.Verdicts(block.Events.Verdicts) {
			if f.equal(err, nil); v.Deal != nil {
				found = append(found, fmt.Sprintf("%v %s", v.Reason, v.Terms))
			}
		}
	}
	return found
}

func TestD7EveryHandlerAndRecordOfADealHasItsTerms(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	op := dealOn("S", "termed", "a/termed", "b/termed")
	other, none := op, op
	other.Terms, none.Terms = []byte("T"), nil
	f.codes(f.source.Do(op, op, other, none), event.Saved, event.Known, event.Conflict, event.Conflict)
	f.equal(string(f.source.Lookup("termed", op.Key).Deal.Terms), "S")
	f.rounds(6, f.all...)
	f.read(f.source, "lock:S1 executed:S1")
	f.equal(f.source.Outcomes()[0].Deal.Terms, "S")
	for _, l := range f.legs {
		f.read(l, "prepare:S1 commit:S1")
		f.equal(f.verdicts(l), []string{"pending S", "executed S"})
	}
	f.tidy(f.all...)
}

func TestD7TermsLeaveALegItsWholePayload(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	op := dealOn(strings.Repeat("t", limit.DealTermsBytes+1), "echo", "a/echo")
	op.SetLegs([]contract.Leg{{To: op.Peer, Payload: make([]byte, limit.PayloadBytes)}, {To: txn.AddressOf("b/echo")}})
	f.equal(strings.Contains(fmt.Sprint(op.Validate()), "1024 bytes at most"), true)
	op.Terms = op.Terms[1:]
	f.codes(f.source.Do(op), event.Saved)
	f.rounds(10, f.all...)
	f.ended(contract.Executed, "")
}

func TestD7AContractThatReadsNoTermsRefusesThem(t *testing.T) {
	f := newDealing(t, brokertest.Terms(), 2)
	refusal := f.source.Do(dealOn("S", "app", "a/termed", "b/termed"))[0]
	f.equal([]any{refusal.Code, refusal.Detail}, []any{event.Declined, "no_terms"})
	f.source.Do(dealOn("S", "termed", "a/termed", "b/app"))
	f.rounds(6, f.all...)
	f.ended(contract.Refused, "no_terms")
	f.read(f.legs[0], "prepare:S1 abort:S1")
	f.runs(f.legs[1], "")
	f.tidy(f.all...)
}

func TestD7AWorkerTakesPartOnlyIfItReadsTerms(t *testing.T) {
	for _, answer := range []txn.Answer{txn.Defers, txn.Prepares, txn.DefersOnTerms, txn.PreparesOnTerms} {
		for _, kind := range []txn.Kind{txn.Vote, txn.Ballot} {
			f := newDealing(t, brokertest.Terms(), 2)
			f.source.Do(dealOn("S", "termed", "a/worker", "b/termed"))
			f.rounds(1, f.all...)
			a, vote := f.legs[0], txn.Op{Kind: kind, Service: "worker", Peer: txn.AddressOf("s/termed"), Index: 1}
			_, offers, _ := a.View().Inbox(&ferryv1.Pair{From: "s/termed", To: "a/worker"}, 0, 10)
			f.equal(string(offers[0].Deal.Terms), "S")
			if kind == txn.Vote {
				vote.SetAnswer(answer)
			} else {
				vote.Votes = []txn.Cast{{Index: 1, Answer: answer}}
			}
			f.equal(vote.Rules() == txn.DealTermsRules, answer.OnTerms())
			a.Do(vote)
			a.Do(txn.Op{Kind: txn.Complete, Service: "worker", Peer: vote.Peer, Index: 1, Accept: true})
			if f.rounds(6, f.all...); answer.OnTerms() {
				f.ended(contract.Executed, "")
				f.equal(f.verdicts(a), []string{"pending S", "executed S"})
			} else {
				f.ended(contract.Failed, "no_terms")
			}
			f.tidy(f.all...)
		}
	}
}

// forgeDeal has a lying source give each leg the terms for it, and then say commit.
func (f *dealing) forgeDeal(terms ...string) {
	body := route.LegBody{Salt: make([]byte, route.SaltBytes)}
	m := &body.Manifest
	m.Source, m.DeadlineMs = txn.AddressOf("s/termed"), f.source.Env.Time.Add(time.Minute).UnixMilli()
	for _, l := range f.legs {
		to := txn.AddressOf(l.Name + "/termed")
		m.Legs = append(m.Legs, route.LegEntry{To: to, Index: 1, Digest: route.LegDigest(body.Salt, nil)})
	}
	for i, l := range f.legs {
		m.Terms = terms[i]
		l.Step(f.source.Forge(l, route.Message{
			Kind: route.Call, Leg: true, Pair: m.Pair(i), Index: 1, DeadlineMs: m.DeadlineMs, Body: body.Encode(),
		}))
		commit := route.DealWord{Stance: route.SaysCommit, ID: m.ID()}
		l.Step(f.source.Forge(l, route.Message{Kind: route.Word, Body: commit.Encode()}))
	}
	for range 3 {
		f.rounds(4, f.legs...)
		f.wait(11 * time.Minute)
	}
	f.tidy(f.legs...)
}

func TestD7NoLegCommitsUnlessAllWereShownTheSameTerms(t *testing.T) {
	for last, end := range map[string]string{"S": "commit", "T": "abort", "": "abort"} {
		f := newDealing(t, brokertest.Terms(), 3)
		f.forgeDeal("S", "S", last)
		f.read(f.legs[0], "prepare:S1 "+end+":S1")
		f.read(f.legs[2], "prepare:"+last+"1 "+end+":"+last+"1")
	}
}

// A leg that voted would later ask the older ledger about the deal, and be frozen for the form of its question.
func TestD7ALyingSourceGetsNoTermsPastALedgerUnderRules6(t *testing.T) {
	for _, last := range []string{"S", ""} {
		f := newDealing(t, brokertest.Terms(), 2)
		takeForRules6(f.legs[1], f.legs[0])
		f.forgeDeal("S", last)
		f.read(f.legs[0], "prepare:S1 abort:S1")
		f.read(f.legs[1], "prepare:"+last+"1 abort:"+last+"1")
	}
}

func TestR26TermsWaitUntilEveryLedgerHasUpgraded(t *testing.T) {
	f, op := newDealing(t, brokertest.Terms(), 2, 7), dealOn("S", "termed", "a/termed", "b/termed")
	takeForRules6(f.legs[1], f.source, f.legs[0])
	f.wait(time.Hour)
	refusal := f.source.Do(op)[0]
	f.equal([]any{refusal.Code, strings.HasSuffix(refusal.Detail, "needs rules 7")}, []any{event.Unsupported, true})
	f.upgrade(f.legs[1])
	f.rounds(2, f.all...)
	f.codes(f.source.Do(op), event.Saved)
	f.rounds(6, f.all...)
	f.ended(contract.Executed, "")
}

func TestD7AHandlerGivesTermsOnlyToADeal(t *testing.T) {
	legs := []contract.Leg{{To: txn.AddressOf("a/echo")}, {To: txn.AddressOf("b/echo")}}
	for _, rules := range []uint32{broker.OldestRules, broker.NewestRules} {
		sender := contract.Contract{Invoke: func(ctx contract.Context, _ contract.Invocation) error {
			_, first := ctx.Send(contract.Request{To: legs[0].To, Terms: []byte("S")})
			call, err := ctx.Send(contract.Request{Legs: legs, Terms: []byte("S")})
			if err != nil {
				return fmt.Errorf("%w %w", first, err)
			}
			return fmt.Errorf("%w %s", first, call.Deal.Terms)
		}}
		f := &dealing{fixture: &fixture{T: t}}
		f.all = brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a"}, brokertest.Spec{Name: "b"},
			brokertest.Spec{Name: "s", Rules: rules, Services: map[string]contract.Contract{"app": sender}})
		f.all[2].Do(dealOn("", "echo", "a/echo", "b/echo")) // It has the peers greeted.
		f.rounds(4, f.all...)
		f.equal(f.all[2].Do(txn.Op{Kind: txn.Invoke, Service: "app", Key: "k"})[0].Detail, "invalid_request S")
	}
}
