package broker_test

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

func (f *fixture) baton() txn.Baton { return f.b.View().Baton("worker") }

// keeper has two copies, and three calls on a lane. Their copy has kept the first two, and given away its lots.
func keeper(t *testing.T) (f *fixture, keeps txn.Shift, other uint32) {
	f = newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 3, 0)...)
	f.b.Receive(f.a)
	f.b.Do(crewOp(txn.Join, 1), crewOp(txn.Join, 2))
	keeps = f.shiftOn(0)
	f.codes(f.b.Do(keepOp(keeps, 2)), event.Done)
	other = 3 - keeps.Name()
	f.equal(f.baton().Copies(), []uint32{other})
	return f, keeps, other
}

func keepOp(shift txn.Shift, through uint64) txn.Op {
	return txn.Op{
		Kind: txn.Keep, Service: "worker", Peer: txn.AddressOf("a/app"), Round: shift.Round(0),
		Index: through, Accept: true,
	}
}

func TestAKeptPairStaysWithItsCopyUntilItsCallsAreDecidedW5(t *testing.T) {
	f, keeps, _ := keeper(t)
	f.b.Do(crewOp(txn.Join, 5), crewOp(txn.Join, 6), crewOp(txn.Leave, 5))
	f.codes(f.b.Do(f.yeses(f.shiftOn(0), 0, 0)[0]), event.TooLate)
	f.codes(f.b.Do(f.yeses(keeps, 0, 0)...), event.Done, event.Done, event.Done)
	f.equal(f.jobsOn(0).Inbound, uint64(2))
	f.equal(f.baton().Has(keeps.Name()), false)
	f.codes(f.b.Do(f.yeses(f.shiftOn(0), 0, 0)[0]), event.Done)
	f.a.Receive(f.b)
	f.reasons(contract.Executed, contract.Executed, contract.Executed)
}

func TestAKeptPairEndsWithItsCopyOrItsCrewW5(t *testing.T) {
	for name, end := range map[string]func(f *fixture, keeper uint32){
		"the copy leaves": func(f *fixture, keeper uint32) { f.b.Do(crewOp(txn.Leave, keeper)) },
		"the copy is summoned": func(f *fixture, keeper uint32) {
			for range 4 {
				f.b.Step()
			}
			summons := crewOp(txn.Leave, keeper)
			summons.Index = f.b.Env.Height
			f.b.Do(summons)
		},
		"a lone shift takes the baton": func(f *fixture, _ uint32) { f.b.Do(f.yeses(f.newShift(9), 0, 0)[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			f, keeps, _ := keeper(t)
			end(f, keeps.Name())
			f.equal(len(f.baton().Kept), 0)
			f.codes(f.b.Do(f.yeses(keeps, 0, 0)[0]), event.TooLate)
		})
	}
}

func TestACopyThatOnlyKeepsPairsIsHeardAndTakesTheLastCopysLotsW5(t *testing.T) {
	f, keeps, other := keeper(t)
	for range 4 {
		f.b.Step()
	}
	summons, sign := crewOp(txn.Leave, keeps.Name()), keepOp(keeps, 0)
	summons.Index, sign.Kind = f.b.Env.Height, txn.Sign
	f.b.Do(summons, sign)
	f.b.Do(crewOp(txn.Leave, other))
	f.equal(f.baton().Copies(), []uint32{keeps.Name()})
	f.b.Do(keepOp(keeps, 2))
	f.equal(f.baton().Copies(), []uint32{keeps.Name()})
	f.codes(f.b.Do(f.yeses(keeps, 0, 0)[0]), event.Done)
}

func TestOnlyTheCopyThatHasACallKeepsItW5(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 2, 0)...)
	f.b.Receive(f.a)
	lone := f.newShift(9)
	f.b.Do(f.yeses(lone, 0, 0)[0])
	f.b.Do(keepOp(lone, 2))
	f.b.Do(crewOp(txn.Join, 1), crewOp(txn.Join, 2))
	own := f.shiftOn(0)
	f.b.Do(keepOp(f.shiftOn(1), 2), keepOp(own, 1), keepOp(own, 3))
	f.equal([]int{len(f.baton().Kept), len(f.baton().Copies())}, []int{0, 2})

	// A copy whose call ends in the same block has a hand for its other pairs.
	f.b.Do(keepOp(own, 2), f.yeses(own, 0, 0)[0])
	f.equal([]int{len(f.baton().Kept), len(f.baton().Copies())}, []int{0, 2})
}
