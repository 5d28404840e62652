package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestACopyThatTakesOverACallHasAWholeStallLimitW6(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 1, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	// Each of two copies has the call in hand for two thirds of the limit, and the second then answers.
	first, second := f.yeses(f.newShift(1), 0, 0)[0], f.yeses(f.newShift(2), 0, 0)[0]
	f.b.Do(handedOver(first, 0))
	for block := range stallBlocks * 4 / 3 {
		if block == stallBlocks*2/3 {
			f.equal(f.jobsOn(0).Inbound, uint64(0))
			f.b.Do(handedOver(second, 0))
		} else {
			f.b.Step()
		}
	}
	f.b.Do(ballotOf(second))
	f.equal(f.jobsOn(0).Inbound, uint64(1))
	f.equal(f.jobsOn(0).Rollback, uint64(0))
}

func TestAnUpgradeNeitherRenewsNorShortensAStallLimitW6(t *testing.T) {
	for holders := uint32(1); holders <= 2; holders++ {
		f := newFixtureUnder(t, brokertest.Terms(), registry.GuardedRules-1)
		f.a.Do(append(f.jobs(0, 1, 0), f.jobs(1, 100, 0)...)...)
		f.b.Step(f.a.Pending(f.b)...)
		// Each takes the baton by a vote on another pair, and is then silent for two thirds of the limit.
		for name := range holders {
			f.b.Do(f.yeses(f.newShift(name+1), 1, 0)[0])
			for range stallBlocks * 2 / 3 {
				f.b.Step()
			}
		}
		renewals := f.jobsOn(0).Renewals
		upgrade := registry.Upgrade{Versions: registry.Versions{Rules: registry.GuardedRules}}
		f.b.Admin(registry.Change{Upgrade: &upgrade})
		f.b.Step()
		f.b.Step()
		f.equal(f.jobsOn(0).Renewals, renewals)
		had := stallBlocks*2/3 + 3 + f.blocksUntilStalled(func(int) []txn.Op { return nil })
		if had < stallBlocks || had > stallBlocks+3 {
			t.Errorf("the last of %d holders had %d blocks, and the limit is %d", holders, had, stallBlocks)
		}
	}
}

func renewalOf(vote txn.Op, endsRound bool) txn.Op {
	vote.Kind, vote.Accept = txn.Renew, endsRound
	return vote
}

// blocksUntilStalled makes blocks, each with the operations that are due, until lane 0's first call is rolled back.
func (f *fixture) blocksUntilStalled(due func(block int) []txn.Op) (blocks int) {
	for f.jobsOn(0).Rollback == 0 {
		blocks++
		if ops := due(blocks); len(ops) > 0 {
			f.b.Do(ops...)
		} else {
			f.b.Step()
		}
	}
	return blocks
}

// The call changes hands just before each limit ends, for as long as it lasts.
func TestEachOfFourCopiesHasAWholeStallLimitAndNoFifthW6(t *testing.T) {
	const turn = stallBlocks - 1
	for how, change := range map[string]func(f *fixture, name uint32) []txn.Op{
		"a gateway hands it to another shift": func(f *fixture, name uint32) []txn.Op {
			return []txn.Op{handedOver(f.yeses(f.newShift(name), 0, 0)[0], 0)}
		},
		"a shift with no concurrency gets it": func(f *fixture, name uint32) []txn.Op {
			return []txn.Op{renewalOf(f.yeses(f.newShift(name), 0, 0)[0], false)}
		},
		"a vote on another pair takes the baton": func(f *fixture, name uint32) []txn.Op {
			return f.yeses(f.newShift(name), 1, 0)[:1]
		},
	} {
		t.Run(how, func(t *testing.T) {
			f := newFixture(t, brokertest.Terms())
			f.a.Do(append(f.jobs(0, 1, 0), f.jobs(1, 100, 0)...)...)
			f.b.Step(f.a.Pending(f.b)...)
			if first := change(f, 1); first[0].Kind == txn.Vote {
				f.b.Step() // The first copy is like the others, and no gateway says what those have in hand.
			} else {
				f.b.Do(handedOver(f.yeses(f.newShift(1), 0, 0)[0], 0))
			}
			f.equal(f.blocksUntilStalled(func(block int) []txn.Op {
				if block%turn > 0 {
					return nil
				}
				return change(f, uint32(block))
			}), 3*turn+stallBlocks)
		})
	}
}

func TestOneCopyHasOneStallLimitHoweverOftenItIsHeardW6(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(append(f.jobs(0, 1, 0), f.jobs(1, 100, 0)...)...)
	f.b.Step(f.a.Pending(f.b)...)
	shift := f.newShift(1)
	f.equal(f.blocksUntilStalled(func(int) []txn.Op {
		return []txn.Op{handedOver(f.yeses(shift, 0, 0)[0], 0), ballotOf(f.yeses(shift, 1, 0)[0])}
	}), 1+stallBlocks)
}

func TestACallWhoseLotHasMovedWaitsItsTurnWithTheHeirW6(t *testing.T) {
	const movedAt, handedAt = stallBlocks - 1, 3 * stallBlocks
	f := newFixture(t, brokertest.Terms())
	f.a.Do(append(f.jobs(0, 1, 0), f.jobs(1, 200, 0)...)...)
	f.b.Step(f.a.Pending(f.b)...)
	f.b.Do(crewOp(txn.Join, 1), crewOp(txn.Join, 2))
	f.equal(f.blocksUntilStalled(func(block int) []txn.Op {
		switch block {
		case 1, handedAt:
			return []txn.Op{handedOver(f.yeses(f.shiftOn(0), 0, 0)[0], 0)}
		case movedAt:
			return []txn.Op{crewOp(txn.Leave, f.shiftOn(0).Name())}
		}
		return []txn.Op{ballotOf(f.yeses(f.shiftOn(1), 1, 0)[0])}
	}), handedAt+stallBlocks)
}

// The last word of the old stream's gateway may come before the new stream's first, or after it.
func TestACallOfALoneShiftThatHasLeftWaitsItsTurnWithTheNextW6(t *testing.T) {
	const leftAt, handedAt = 5, 2 * stallBlocks
	for _, lastWordAt := range []int{leftAt - 1, leftAt + 1, handedAt + 1} {
		f := newFixture(t, brokertest.Terms())
		f.a.Do(f.jobs(0, 1, 0)...)
		f.b.Step(f.a.Pending(f.b)...)
		old, next := f.yeses(f.newShift(1), 0, 0)[0], f.yeses(f.newShift(2), 0, 0)[0]
		f.equal(f.blocksUntilStalled(func(block int) []txn.Op {
			op := handedOver(next, 0)
			switch block {
			case lastWordAt:
				op = handedOver(old, 0)
			case leftAt:
				op = crewOp(txn.Leave, 1)
			case handedAt:
			case handedAt + 2:
				op = renewalOf(old, false)
			default:
				op.Index = 0
			}
			return []txn.Op{op}
		}), handedAt+stallBlocks)
	}
}

func TestACallThatEndsEveryStreamStallsW6(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 1, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	f.equal(f.blocksUntilStalled(func(block int) []txn.Op {
		name := uint32(block)
		return []txn.Op{handedOver(f.yeses(f.newShift(name), 0, 0)[0], 0), crewOp(txn.Leave, name)}
	}), 4+stallBlocks)
}

// Four streams end with the call in hand, and then every block is full. The next copy's vote waits for room.
func TestACallWhoseTriesAreSpentOutlastsCrowdedBlocksW6(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 1, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	for name := uint32(1); name <= 4; name++ {
		f.b.Do(renewalOf(f.yeses(f.newShift(name), 0, 0)[0], false))
	}
	// Only the first block follows one that had room. The rest count for an eighth, so there is still a limit.
	f.equal(f.blocksUntilStalled(func(int) []txn.Op { return f.filling(6) }), 1+8*(stallBlocks-1))
}

// Each stream has the call for one block, and the last is at work on another run for a whole limit.
func TestASoundCallOutlastsSeveralBrokenConnectionsW6(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 1, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	busy := handedOver(f.yeses(f.newShift(9), 0, 0)[0], 0)
	for name := uint32(1); name <= 4; name++ {
		outlived := f.yeses(f.newShift(name), 0, 0)[0]
		f.b.Do(handedOver(outlived, 0), crewOp(txn.Leave, name))
		outlived.Kind = txn.Clear
		f.b.Do(outlived)
	}
	busy.Index = 0
	for range stallBlocks {
		f.b.Do(busy)
	}
	f.equal(f.jobsOn(0).Inbound, uint64(0))
}

// The crew's only copy is dead, and had lane 0's call in hand. The signs are from a copy that has no free hand.
func TestASignFromOutsideTheCrewKeepsItsCallsWaitingW6(t *testing.T) {
	for _, rules := range []uint32{timingRules, broker.NewestRules} {
		signsFromOutside(newFixtureUnder(t, brokertest.Terms(), rules), rules)
	}
}

func signsFromOutside(f *fixture, rules uint32) {
	f.a.Do(append(f.jobs(0, 1, 0), f.jobs(1, 1, 0)...)...)
	f.b.Step(f.a.Pending(f.b)...)
	f.b.Do(crewOp(txn.Join, 1))
	dead := f.shiftOn(1)
	if vote := f.yeses(f.shiftOn(0), 0, 0)[0]; rules == timingRules {
		f.b.Do(handedOver(vote, 0))
	} else {
		f.b.Do(renewalOf(vote, false))
	}
	for range stallBlocks + 1 {
		sign := handedOver(f.yeses(f.newShift(2), 1, 0)[0], 0)
		sign.Index = 0
		f.b.Do(sign)
	}
	f.equal(f.jobsOn(1).Inbound, uint64(0))
	f.equal(f.shiftOn(1), dead)
	f.equal(f.jobsOn(0).Inbound, uint64(0))
}

func TestACallStallsInTheHandsOfACopyThatIsHeardOrHasNoRivalW6(t *testing.T) {
	for _, heard := range []bool{true, false} {
		f := newFixture(t, brokertest.Terms())
		f.a.Do(f.jobs(0, 1, 0)...)
		f.b.Step(f.a.Pending(f.b)...)
		f.b.Do(crewOp(txn.Join, 1))
		sign := handedOver(f.yeses(f.shiftOn(0), 0, 0)[0], 0)
		f.b.Do(sign)
		f.equal(f.blocksUntilStalled(func(int) []txn.Op {
			if heard {
				return []txn.Op{sign}
			}
			return nil
		}), stallBlocks)
	}
}

func TestOnlyARecallOfThePresentRoundEndsItW6(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 3, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	votes := f.yeses(f.newShift(1), 0, 0)
	f.b.Do(votes[0])
	recall := renewalOf(votes[1], true)
	f.b.Do(renewalOf(f.yeses(f.newShift(2), 0, 0)[0], true), recall, recall, votes[1])
	f.equal([]uint64{f.jobsOn(0).Round, f.jobsOn(0).Inbound}, []uint64{1, 1})
}

func TestACallHasAWholeStallLimitAfterALongWaitForAnAckW6(t *testing.T) {
	terms := smallWindows()
	terms.PairCalls, terms.RouteCalls = 100, 200
	f := newFixture(t, terms)
	lanes, calls := uint8(terms.RouteBytes/terms.PayloadBytes)+1, f.jobs(0, 1, 0)
	for lane := range lanes {
		calls = append(calls, f.jobs(1+lane, 1, 0)...)
	}
	f.a.Do(calls...)
	f.b.Receive(f.a)
	shift := f.newShift(1)
	for lane := range lanes {
		vote := f.yeses(shift, 1+lane, 0)[0]
		vote.Body = make([]byte, terms.PayloadBytes)
		f.b.Do(ballotOf(vote))
	}
	for range 2 * stallBlocks {
		f.b.Step()
	}
	f.equal(f.jobsOn(0).AwaitsAck, true)
	for f.jobsOn(0).AwaitsAck {
		f.a.Receive(f.b)
		f.b.Receive(f.a)
	}
	f.equal(f.blocksUntilStalled(func(int) []txn.Op { return nil }), stallBlocks)
}
