package broker_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// jobs makes calls from a/app to b/worker.
func (f *fixture) jobs(lane uint8, count int, timeout time.Duration) []txn.Op {
	ops := f.calls(lane, make([]string, count)...)
	for i := range ops {
		ops[i].Peer.Service, ops[i].Timeout = "worker", timeout
	}
	return ops
}

// yeses accepts every call that b offers on a lane after an index.
func (f *fixture) yeses(shift txn.Shift, lane uint8, after uint64) (votes []txn.Op) {
	status, calls, err := f.b.View().Inbox(&ferryv1.Pair{From: "a/app", To: "b/worker", Lane: uint32(lane)}, after,
		limit.BatchOps)
	f.equal(err, nil)
	for _, call := range calls {
		votes = append(votes, txn.Op{
			Kind: txn.Vote, Service: "worker", Peer: contract.Address{Ledger: "a", Service: "app"}, Lane: lane,
			Index: call.Index, Round: shift.Round(status.Round), Accept: true,
		})
	}
	return votes
}

func (f *fixture) newShift(name uint32) txn.Shift { return f.b.View().Baton("worker").Begin(name << 1) }

// serve runs both ledgers with a worker that accepts everything, and whose votes take lag blocks to land.
// In each block, step gives a's operations and says whether the relays work.
func (f *fixture) serve(blocks, lag int, step func(block int) (ops []txn.Op, carried bool)) {
	f.serveWith(func(votes ...txn.Op) txn.Op { return votes[0] }, blocks, lag, step)
}

// serveWith casts each vote in some form.
func (f *fixture) serveWith(form func(...txn.Op) txn.Op, blocks, lag int, step func(int) ([]txn.Op, bool)) {
	shift, landing := f.newShift(1), map[int][]txn.Op{}
	var last txn.Op
	for block := range blocks {
		votes := f.yeses(shift, 0, 0)
		for len(votes) > 0 && votes[0].Round == last.Round && votes[0].Index <= last.Index {
			votes = votes[1:]
		}
		if landing[block+lag-1] = votes; len(votes) > 0 {
			last = votes[len(votes)-1]
		}
		for i := range votes {
			votes[i] = form(votes[i])
		}
		var atA, atB [][]byte
		ops, carried := step(block)
		if carried {
			atA, atB = f.b.Pending(f.a), f.a.Pending(f.b)
		}
		if len(ops) > 0 {
			atA = append(atA, f.a.Sign("gateway", ops...))
		}
		if len(landing[block]) > 0 {
			atB = append(atB, f.b.Sign("gateway", landing[block]...))
		}
		f.a.Step(atA...)
		f.b.Step(atB...)
	}
}

func TestABusyPairRecoversFromAnOutageLongerThanItsTimeoutW4(t *testing.T) {
	const timeout, outageEnd, recovery, lastSend = 30, 50, 20, 150
	for _, lag := range []int{1, 2, 5, 9} {
		f := newFixture(t, brokertest.Terms())
		f.serve(lastSend+2*timeout, lag, func(block int) (ops []txn.Op, carried bool) {
			if block < lastSend {
				ops = f.jobs(0, 3, timeout*time.Second)
			}
			return ops, block < 10 || block >= outageEnd
		})
		f.equal(len(f.a.Outcomes()), 3*lastSend)
		for _, outcome := range f.a.Outcomes()[3*(outageEnd+recovery):] {
			if outcome.Reason != contract.Executed {
				t.Fatalf("with votes that take %d blocks, call %d is %s", lag, outcome.Index, outcome.Reason)
			}
		}
	}
}

// Ballots show the ledger a gateway that would pass calls itself, but none lands within its round.
func TestABusyPairRecoversThoughItsGatewaysBallotsAreAllVoidW4(t *testing.T) {
	const timeout, outageEnd, recovery, lastSend = 30, 50, 20, 150
	for _, lag := range []int{2, 5, 9} {
		f := newFixture(t, brokertest.Terms())
		f.serveWith(ballotOf, lastSend+2*timeout, lag, func(block int) (ops []txn.Op, carried bool) {
			if block < lastSend {
				ops = f.jobs(0, 3, timeout*time.Second)
			}
			return ops, block < 10 || block >= outageEnd
		})
		f.equal(len(f.a.Outcomes()), 3*lastSend)
		for _, outcome := range f.a.Outcomes()[3*(outageEnd+recovery):] {
			if outcome.Reason != contract.Executed {
				t.Fatalf("with ballots that take %d blocks, call %d is %s", lag, outcome.Index, outcome.Reason)
			}
		}
	}
}

// Blocks do not come just as a margin ends. A call that waited for its deadline would take the next one past its own.
func TestABusyPairRecoversThoughItsBlocksAreUnevenW4(t *testing.T) {
	const timeout, outageEnd, lastSend = 30, 50, 150
	f := newFixture(t, brokertest.Terms())
	f.serve(lastSend+2*timeout, 2, func(block int) (ops []txn.Op, carried bool) {
		late := time.Duration(block%7) * 30 * time.Millisecond
		f.a.Env.Time, f.b.Env.Time = f.a.Env.Time.Add(late), f.b.Env.Time.Add(late)
		for tenth := time.Duration(0); tenth < 10 && block < lastSend; tenth++ {
			ops = append(ops, f.jobs(0, 1, timeout*time.Second+tenth*time.Second/10)...)
		}
		return ops, block < 10 || block >= outageEnd
	})
	for _, outcome := range f.a.Outcomes()[10*outageEnd:] {
		f.equal(outcome.Reason, contract.Executed)
	}
}

func TestACallThatNoWorkerWasOfferedDoesNotStallAfterAnExpiryW4(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(slices.Concat(f.jobs(0, 1, 0), f.jobs(0, 1, 3*time.Second), f.jobs(0, 1, 8*time.Second))...)
	f.b.Step(f.a.Pending(f.b)...)
	votes := f.yeses(f.newShift(1), 0, 0)[:2]
	for range 5 {
		f.b.Step()
	}
	f.b.Do(votes...)
	f.a.Receive(f.b)
	var wrong error
	if outcomes := f.a.Outcomes(); len(outcomes) == 3 && outcomes[2].Reason == contract.Stalled {
		wrong = errors.New("the third call stalled with time left")
	}
	openbug.Shows(t, "After an expiry, a worker's calls that are about to expire end as `stalled`", wrong)
}

// A gateway that times its worker sends ballots, and itself passes the calls that they would miss.
func TestTheLedgerGivesUpNoCallOfAWorkerWhoseGatewayTimesItW4(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(slices.Concat(f.jobs(0, 1, 0), f.jobs(0, 1, 3*time.Second), f.jobs(0, 1, 8*time.Second))...)
	f.b.Step(f.a.Pending(f.b)...)
	shift := f.newShift(1)
	ballot := ballotOf(f.yeses(shift, 0, 0)[:2]...)
	for range 5 {
		f.b.Step()
	}
	f.b.Do(ballot)
	f.b.Do(f.yeses(shift, 0, 0)...)
	f.a.Receive(f.b)
	f.reasons(contract.Executed, contract.Expired, contract.Executed)
}

// Each of these rollbacks would end a round, if the worker were offered its call again and again.
func TestCancelsAndShortTimeoutsDoNotWearAPairDownW3(t *testing.T) {
	const lastSend = 40
	f := newFixture(t, brokertest.Terms())
	var earlier txn.Op
	f.serve(lastSend+12, 3, func(block int) (ops []txn.Op, carried bool) {
		if block > 0 && block <= lastSend {
			ops = append(ops, txn.Op{Kind: txn.Cancel, Service: "app", Key: earlier.Key})
		}
		if block < lastSend {
			ops = append(ops, f.jobs(0, 3, 0)...)
			earlier, ops[len(ops)-1].Timeout = ops[len(ops)-2], 2*time.Second
		}
		return ops, true
	})
	f.equal(len(f.a.Outcomes()), 3*lastSend)
	for i, outcome := range f.a.Outcomes() {
		f.equal(outcome.Reason == contract.Executed, i%3 == 0)
	}
}

func TestOnlyOneShiftsVotesCountW2(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(append(f.jobs(0, 2, 0), f.jobs(1, 2, 0)...)...)
	f.b.Receive(f.a)
	first, rival := f.newShift(1), f.newShift(2)
	f.codes(f.b.Do(f.yeses(first, 0, 1)[0], f.yeses(rival, 1, 0)[0]), event.Done, event.TooLate)

	// A restarted worker takes the baton, and the first life's vote on call 2 of lane 0 is void.
	second, unaware := f.newShift(3), f.newShift(4)
	f.codes(f.b.Do(f.yeses(second, 0, 0)[0], f.yeses(first, 1, 0)[0]), event.Done, event.TooLate)
	f.a.Receive(f.b)
	f.reasons(contract.Executed)
	f.codes(f.b.Do(f.yeses(unaware, 1, 0)[0]), event.TooLate)

	// A shift that began before a call ran knows nothing of it.
	stale := f.newShift(5)
	f.codes(f.b.Do(f.yeses(second, 0, 0)...), event.Done)
	f.codes(f.b.Do(f.yeses(stale, 1, 0)...), event.TooLate, event.TooLate)
	f.codes(f.b.Do(f.yeses(f.newShift(6), 1, 0)...), event.Done, event.Done)
	f.a.Receive(f.b)
	f.reasons(contract.Executed, contract.Executed, contract.Executed, contract.Executed)
}

func TestAnOversizedResultFailsItsOwnCallW1(t *testing.T) {
	terms := brokertest.Terms()
	terms.PayloadBytes = 256
	f := newFixture(t, terms)
	f.a.Do(f.jobs(0, 5, 0)...)
	f.b.Receive(f.a)
	shift := f.newShift(1)
	votes := f.yeses(shift, 0, 0)
	votes[0].Accept, votes[0].Body = false, []byte(strings.Repeat("é", 200))
	votes[1].Body, votes[3].Oversized = make([]byte, 257), true
	f.b.Do(votes...)

	// The votes that counted on call 2 are void, and call 4 is not offered again.
	votes = f.yeses(shift, 0, 0)
	f.equal([]uint64{votes[0].Index, votes[1].Index}, []uint64{3, 5})
	f.b.Do(votes...)
	f.a.Receive(f.b)
	f.reasons(contract.Refused, contract.Failed, contract.Executed, contract.Failed, contract.Executed)
	f.equal(string(f.a.Outcomes()[0].Result), strings.Repeat("é", 128))
}

func TestW1TheFirstVoteStandsWhicheverIsOversized(t *testing.T) {
	for _, oversizedFirst := range []bool{false, true} {
		f := newFixture(t, brokertest.Terms())
		f.a.Do(f.jobs(0, 2, 0)...)
		f.b.Receive(f.a)
		votes := f.yeses(f.newShift(1), 0, 0)
		first, second, want := votes[1], votes[1], contract.Executed
		first.Oversized, second.Oversized = oversizedFirst, !oversizedFirst
		if oversizedFirst {
			want = contract.Failed
		}
		f.codes(f.b.Do(first), event.Done)
		f.codes(f.b.Do(second, first, votes[0]), event.TooLate, event.Done, event.Done)
		f.a.Receive(f.b)
		f.reasons(contract.Executed, want)
	}
}

func TestBlocksShowOnlyTheHoldersSignsOfLifeW2(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 2, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	holder := f.newShift(1)
	f.b.Do(f.yeses(holder, 0, 0)[0])
	before := f.b.View().Baton("worker")
	for shift, want := range map[txn.Shift]int{holder: 1, f.newShift(2): 0} {
		sign := f.yeses(shift, 0, 0)[0]
		sign.Kind, sign.Index = txn.Sign, 0
		signs := 0
		for offer, err := range event.Offers(f.b.Step(f.b.Sign("gateway", sign)).Events.Offers) {
			if f.equal(err, nil); offer.IsSign() && offer.Round == sign.Round {
				signs++
			}
		}
		f.equal(signs, want)
		f.equal(f.b.View().Baton("worker"), before)
	}
}

func TestTheVerdictOnABarredCallersCallHasNoPayload(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.b, registry.Change{
		SetService: &registry.Service{Name: "worker", Contract: registry.Worker, Callers: []string{"c/app"}},
	})
	call := f.jobs(0, 1, 0)[0]
	call.Body = []byte("not for this worker")
	f.a.Do(call)
	var payloads []string
	for verdict, err := range event.Verdicts(f.b.Step(f.a.Pending(f.b)...).Events.Verdicts) {
		f.equal(err, nil)
		payloads = append(payloads, string(verdict.Payload))
	}
	f.equal(payloads, []string{""})
}
