package broker_test

import (
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// stallBlocks is the default stall limit, in the fixture's blocks of a second.
const stallBlocks = 30

// timingRules are the last under which the ledger times each call in hand.
const timingRules = registry.GuardedRules - 1

// ballotOf gathers votes on one pair.
func ballotOf(votes ...txn.Op) txn.Op {
	first := votes[0]
	ballot := txn.Op{Kind: txn.Ballot, Service: first.Service, Peer: first.Peer, Lane: first.Lane, Round: first.Round}
	for _, vote := range votes {
		ballot.Votes = append(ballot.Votes, vote.Cast())
	}
	return ballot
}

// handedOver is the sign that the call of a vote has been in hand for a while.
func handedOver(vote txn.Op, ago time.Duration) txn.Op {
	vote.Kind, vote.Timeout = txn.Sign, ago
	return vote
}

func (f *fixture) jobsOn(lane uint8) *ferryv1.PairStatus {
	status, err := f.b.View().Pair(&ferryv1.Pair{From: "a/app", To: "b/worker", Lane: uint32(lane)})
	f.equal(err, nil)
	return status
}

func TestOneHungCallOfABusyWorkerEndsAtTheStallLimitW6(t *testing.T) {
	const busy, hung, handedAt, toldAt = 0, 1, 10, 25
	// The ledger learns of the hand-over from a sign, or under rules 7 from the vote on a later call.
	for bySign, rules := range map[bool]uint32{true: broker.NewestRules, false: timingRules} {
		f := newFixtureUnder(t, brokertest.Terms(), rules)
		f.a.Do(append(f.jobs(busy, 100, 0), f.jobs(hung, 3, 0)...)...)
		f.b.Step(f.a.Pending(f.b)...)
		shift := f.newShift(1)
		for block := range 100 {
			ops := []txn.Op{ballotOf(f.yeses(shift, busy, 0)[0])}
			if bySign && block == toldAt {
				ops = append(ops, handedOver(f.yeses(shift, hung, 0)[0], (toldAt-handedAt)*time.Second))
			} else if !bySign && block == handedAt {
				ops = append(ops, ballotOf(f.yeses(shift, hung, 1)...))
			}
			f.b.Do(ops...)
			// The calls behind it wait to be offered again.
			want := uint64(0)
			if block >= handedAt+stallBlocks {
				want = 1
			}
			if status := f.jobsOn(hung); status.Inbound != want || status.Rollback != want {
				t.Fatalf("told by a sign: %t. In block %d the pair is %v", bySign, block, status)
			}
		}
	}
}

func TestCallsThatWaitTheirTurnStallOnlyOnceTheWorkerIsSilentW6(t *testing.T) {
	const lanes, served = 100, 90
	f := newFixture(t, brokertest.Terms())
	var calls []txn.Op
	for lane := range uint8(lanes) {
		calls = append(calls, f.jobs(lane, 1, 0)...)
	}
	f.a.Do(calls...)
	f.b.Step(f.a.Pending(f.b)...)
	shift := f.newShift(1)
	for lane := range uint8(served) {
		f.equal(f.jobsOn(lane).Inbound, uint64(0))
		f.codes(f.b.Do(ballotOf(f.yeses(shift, lane, 0)...)), event.Done)
	}
	for range stallBlocks {
		f.equal(f.jobsOn(served).Inbound, uint64(0))
		f.b.Step()
	}
	f.a.Receive(f.b)
	reasons := map[contract.Reason]int{}
	for _, outcome := range f.a.Outcomes() {
		reasons[outcome.Reason]++
	}
	f.equal(reasons, map[contract.Reason]int{contract.Executed: served, contract.Stalled: lanes - served})
}

func TestAPassedCallVoidsNoLaterVoteW4(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	calls := f.jobs(0, 4, 0)
	calls[1].Timeout = 5 * time.Second
	f.a.Do(calls...)
	f.b.Step(f.a.Pending(f.b)...)
	ballot := ballotOf(f.yeses(f.newShift(1), 0, 0)...)
	ballot.Votes[1].Answer, ballot.Votes[2].Answer = txn.Passes, txn.Passes
	for range 10 {
		f.b.Step()
	}
	f.equal(f.b.Step(f.b.Sign("gateway", ballot)).Stats.Steps, 1+len(calls))
	f.a.Receive(f.b)
	f.reasons(contract.Executed, contract.Expired, contract.Stalled, contract.Executed)
}

// The standby may have accepted the call that was passed, and built its later votes on that.
func TestAPassOutdatesAStandbysVotesW4(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 3, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	votes := f.yeses(f.newShift(1), 0, 0)
	f.b.Do(votes[0])
	standby, pass := f.newShift(2), ballotOf(votes[1])
	pass.Votes[0].Answer = txn.Passes
	f.codes(f.b.Do(pass), event.Done)
	f.codes(f.b.Do(f.yeses(standby, 0, 0)...), event.TooLate)
}
