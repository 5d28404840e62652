package broker_test

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

func crewOp(kind txn.Kind, name uint32) txn.Op {
	return txn.Op{Kind: kind, Service: "worker", Round: uint64(name) << 32}
}

func (f *fixture) shiftOn(lane uint8) txn.Shift {
	return f.b.View().Baton("worker").Crew[txn.LotOf("a", "app", lane)]
}

func TestAPairThatChangesHandsLosesItsVotesAndOthersKeepTheirsW5(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(append(f.jobs(0, 2, 0), f.jobs(1, 2, 0)...)...)
	f.b.Receive(f.a)
	f.codes(f.b.Do(crewOp(txn.Join, 1), crewOp(txn.Join, 2)), event.Done, event.Done)
	lost, kept := f.yeses(f.shiftOn(0), 0, 0), f.yeses(f.shiftOn(1), 1, 0)
	f.codes(f.b.Do(lost[1], kept[1]), event.Done, event.Done)
	f.codes(f.b.Do(f.yeses(f.shiftOn(1), 0, 0)[0]), event.TooLate)

	// The copy comes back, and its earlier votes stay void.
	name := f.shiftOn(0).Name()
	f.codes(f.b.Do(crewOp(txn.Leave, name), lost[0], kept[0]), event.Done, event.TooLate, event.Done)
	f.b.Do(crewOp(txn.Leave, f.shiftOn(0).Name()), crewOp(txn.Join, name))
	f.codes(f.b.Do(lost[0], f.yeses(f.shiftOn(0), 0, 0)[0]), event.TooLate, event.Done)
	f.equal([]uint64{f.jobsOn(0).Inbound, f.jobsOn(1).Inbound}, []uint64{1, 2})
}

func TestOfCopiesThatAllSeemToHangTheLastStaysW5(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	first, last := crewOp(txn.Leave, 1), crewOp(txn.Leave, 2)
	first.Accept, last.Accept = true, true
	f.b.Do(crewOp(txn.Join, 1), crewOp(txn.Join, 2), first, last)
	baton := f.b.View().Baton("worker")
	f.equal([]bool{baton.InCrew(1), baton.InCrew(2)}, []bool{false, true})
}

func TestALeaveThatNamesABlockSparesACopyThatIsHeardOfAfterItW5(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 2, 0)...)
	f.b.Receive(f.a)
	f.b.Do(crewOp(txn.Join, 1), crewOp(txn.Join, 2))
	name, votes := f.shiftOn(0).Name(), f.yeses(f.shiftOn(0), 0, 0)
	stays := func(blocksAgo uint64, later ...txn.Op) bool {
		leave := crewOp(txn.Leave, name)
		leave.Index = f.b.Env.Height - blocksAgo
		f.b.Do(append([]txn.Op{leave}, later...)...)
		return f.b.View().Baton("worker").InCrew(name)
	}
	justJoined := stays(0)
	for range 4 {
		f.b.Step()
	}
	votesInTheBlock, votedBefore, votesInVain := stays(0, votes[0]), stays(1), stays(0, votes[0])
	f.equal([]bool{justJoined, votesInTheBlock, votedBefore, votesInVain}, []bool{true, true, true, true})
	f.equal(stays(0), false)
	f.codes(f.b.Do(votes[1]), event.TooLate)
}

func TestACrewAndALoneShiftTakeTheBatonFromEachOtherW5(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 4, 0)...)
	f.b.Receive(f.a)
	lone := f.yeses(f.newShift(1), 0, 0)
	f.b.Do(lone[1])
	unaware := f.newShift(2)
	f.codes(f.b.Do(crewOp(txn.Join, 7), lone[0], f.yeses(unaware, 0, 0)[0]), event.Done, event.TooLate, event.TooLate)
	shared := f.yeses(f.shiftOn(0), 0, 0)
	f.b.Do(shared[0], shared[2])
	f.codes(f.b.Do(f.yeses(f.newShift(3), 0, 0)[0], shared[3]), event.Done, event.TooLate)
	f.a.Receive(f.b)
	f.reasons(contract.Executed, contract.Executed)
}

func TestTheLedgerKnowsWhichExecutedCallsAWorkerHasYetToApply(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 3, 0)...)
	f.b.Receive(f.a)
	votes := f.yeses(f.newShift(1), 0, 0)
	report := func(before uint64) txn.Op {
		return txn.Op{Kind: txn.Applied, Service: "worker", Index: before, Accept: true}
	}
	behind := func(op txn.Op) bool {
		f.codes(f.b.Do(op), event.Done)
		return len(f.b.View().Unapplied()) > 0
	}
	f.equal(behind(votes[0]), false) // It has never reported.
	f.equal(behind(report(0)), true)
	first := f.b.View().Unapplied()[0]
	f.equal(behind(report(0)) && behind(votes[1]), true)
	f.equal(f.b.View().Unapplied()[0].SinceUnixMs, first.SinceUnixMs)
	f.equal(behind(report(first.Through+1)), true)
	second := f.b.View().Unapplied()[0]
	f.equal(second.SinceUnixMs > first.SinceUnixMs, true)
	f.equal(behind(report(1<<60)), false)
	f.equal(behind(votes[2]), true) // No report covers blocks to come.
	f.equal(behind(txn.Op{Kind: txn.Applied, Service: "worker"}), false)
}

// The first copy has passed call 2, and may have reserved for call 3. The second must not be offered call 2.
func TestACrewsPassOutlastsItsRoundW4(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 3, 0)...)
	f.b.Receive(f.a)
	f.b.Do(crewOp(txn.Join, 1))
	pass := ballotOf(f.yeses(f.shiftOn(0), 0, 0)[1])
	pass.Votes[0].Answer, pass.Votes[0].Result = txn.Passes, nil
	f.codes(f.b.Do(pass, crewOp(txn.Leave, 1), crewOp(txn.Join, 2)), event.Done, event.Done, event.Done)
	votes := f.yeses(f.shiftOn(0), 0, 0)
	f.equal(len(votes), 2)
	f.b.Do(votes...)
	f.b.Do(f.yeses(f.shiftOn(0), 0, 0)...)
	f.a.Receive(f.b)
	var reasons []contract.Reason
	for _, outcome := range f.a.Outcomes() {
		reasons = append(reasons, outcome.Reason)
	}
	f.equal(reasons, []contract.Reason{contract.Executed, contract.Stalled, contract.Executed})
}
