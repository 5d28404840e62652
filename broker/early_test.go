package broker_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func (f *fixture) job(index uint64, payload string) route.Message {
	return route.Message{
		Kind: route.Call, Pair: route.Pair{From: "app", To: "worker"}, Index: index, Body: []byte(payload),
		DeadlineMs: f.b.Env.Time.Add(time.Hour).UnixMilli(),
	}
}

// earlyBallot accepts the last of the calls that it names.
func earlyBallot(round uint64, calls ...route.Message) txn.Op {
	digest := txn.NewOffersDigest()
	for _, call := range calls {
		digest.Add(call.Index, call.DeadlineMs, call.Long, call.Body)
	}
	return txn.Op{
		Kind: txn.EarlyBallot, Service: "worker", Peer: txn.AddressOf("a/app"), Round: round, Index: calls[0].Index,
		Digest: digest.Sum(), Votes: []txn.Cast{{Index: calls[len(calls)-1].Index, Answer: txn.Accepts}},
	}
}

func (f *fixture) decidedAtB() uint64 { return f.b.View().Routes()[0].Decided }

func TestAnEarlyBallotDecidesItsCallInTheBlockThatDeliversItW7(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	round, one, two := f.newShift(1).Round(0), f.job(1, "wheat"), f.job(2, "rye")
	f.equal(f.b.Do(earlyBallot(round, one))[0].Code, event.NotFound)
	f.b.Step(f.a.Forge(f.b, one))
	f.equal(f.decidedAtB(), uint64(0))
	f.b.Step(f.a.Forge(f.b, two), f.b.Sign("gateway", earlyBallot(round, one, two), earlyBallot(round, one)))
	f.equal(f.decidedAtB(), uint64(2))
}

func TestAnEarlyBallotCountsOnlyIfAllItsCallsArriveAsTheyWereOfferedW7(t *testing.T) {
	for name, change := range map[string]func(calls []route.Message) []route.Message{
		"payload":         func(c []route.Message) []route.Message { c[1].Body = []byte("oats"); return c },
		"earlier payload": func(c []route.Message) []route.Message { c[0].Body = []byte("oats"); return c },
		"deadline":        func(c []route.Message) []route.Message { c[1].DeadlineMs++; return c },
		"long":            func(c []route.Message) []route.Message { c[1].Long = true; return c },
		"a document": func(c []route.Message) []route.Message {
			c[1].Parcel = (&document.Parcel{Refs: document.Refs{brokertest.Document("bill")}}).Encode()
			return c
		},
		"earlier cancelled": func(c []route.Message) []route.Message {
			return append(c, route.Message{Kind: route.Cancel, Pair: c[0].Pair, Index: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, brokertest.Terms())
			f.b.Attaches = true
			calls := []route.Message{f.job(1, "wheat"), f.job(2, "rye")}
			ballot := earlyBallot(f.newShift(1).Round(0), calls...)
			block := f.b.Step(f.a.Forge(f.b, change(calls)...), f.b.Sign("gateway", ballot))
			for results, err := range event.Results(block.Events.Results) {
				f.equal(err, nil)
				f.equal(results.Results[0].Code, event.TooLate)
			}
			f.equal(f.b.View().Baton("worker").Holder, txn.Shift(0))
		})
	}
}

// Such a call ends no round, since it is taken not to have been offered.
func TestAnEarlyBallotCannotCountOnACallFromBeforeTheCutoffW7(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	expired := f.job(1, "chaff")
	expired.DeadlineMs = 1
	f.b.Step(f.a.Forge(f.b, expired))
	hidden, next := f.job(2, "deposit"), f.job(3, "withdrawal")
	hidden.DeadlineMs = 1
	round := f.newShift(1).Round(1)
	f.b.Step(f.a.Forge(f.b, hidden, next), f.b.Sign("gateway", earlyBallot(round, hidden, next)))
	f.equal(f.decidedAtB(), uint64(2))
	f.equal(f.b.Do(earlyBallot(round, hidden, next))[0].Code, event.TooLate)
	f.equal(f.b.Do(earlyBallot(round, next))[0].Code, event.Done)
}

func TestARetractVoidsARoundsVotesThoughItsCallHasNotArrivedW7(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	shift, one, two := f.newShift(1), f.job(1, "wheat"), f.job(2, "rye")
	f.b.Step(f.a.Forge(f.b, one), f.b.Sign("gateway", earlyBallot(shift.Round(0), one)))
	retract := txn.Op{Kind: txn.Retract, Service: "worker", Peer: contract.Address{Ledger: "a", Service: "app"}}
	retract.Round = shift.Round(0)
	f.b.Do(retract, retract)
	f.b.Step(f.a.Forge(f.b, two))
	f.equal(f.b.Do(earlyBallot(shift.Round(0), two))[0].Code, event.TooLate)
	f.equal(f.b.Do(earlyBallot(shift.Round(1), two))[0].Code, event.Done)
	f.equal(f.decidedAtB(), uint64(2))
}

// No worker that waits for blocks could have voted on it, so the pair's next calls owe no margin to that vote.
func TestAnEarlyBallotOnACallThatArrivesExpiredIsNoLateVoteW4(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	expired, next := f.job(1, "chaff"), f.job(2, "wheat")
	expired.DeadlineMs, next.DeadlineMs = 1, f.b.Env.Time.Add(2*f.b.Env.Interval).UnixMilli()
	f.b.Step(f.a.Forge(f.b, expired, next), f.b.Sign("gateway", earlyBallot(f.newShift(1).Round(0), expired)))
	f.equal(f.decidedAtB(), uint64(1))
}
