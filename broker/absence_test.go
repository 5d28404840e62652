package broker_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// awaitingVote has one call, which its pair has just been held for.
func awaitingVote(t *testing.T) *fixture {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.jobs(0, 1, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	return f
}

// filling returns operations that do nothing, and take so many eighths of a block.
func (f *fixture) filling(eighths int) []txn.Op {
	f.b.Env.Steps = 8
	return slices.Repeat([]txn.Op{{Kind: txn.Swamped, Service: "echo"}}, eighths)
}

func TestOnlyBlocksThatAreThreeQuartersFullExcuseAnAbsentWorkerW6(t *testing.T) {
	for eighths, want := range map[int]int{1: stallBlocks, 5: stallBlocks, 6: 1 + 8*(stallBlocks-1)} {
		f := awaitingVote(t)
		f.b.Env.PassedOver = []string{"a"}
		f.equal(f.blocksUntilStalled(func(int) []txn.Op { return f.filling(eighths) }), want)
	}
}

// A gateway's queue has a copy's void words ahead of the vote that counts.
func TestAWorkerWhoseVoidWordsKeepLandingIsNotAbsentW6(t *testing.T) {
	for name, word := range map[string]func(txn.Op) txn.Op{
		"ballot": func(vote txn.Op) txn.Op { return ballotOf(vote) },
		"sign":   func(vote txn.Op) txn.Op { vote.Index = 0; return handedOver(vote, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			f := awaitingVote(t)
			void := word(f.yeses(f.newShift(1), 0, 0)[0])
			void.Round += 5
			f.equal(f.blocksUntilStalled(func(block int) []txn.Op {
				if block > 2*stallBlocks {
					return nil
				}
				return []txn.Op{void}
			}), 3*stallBlocks)
		})
	}
}

// A shift's vote on another pair may land before its gateway's word that it has been offered the call.
func TestOneTryBeginsTheLimitAgainOnlyOnceW6(t *testing.T) {
	f := awaitingVote(t)
	f.a.Do(f.jobs(1, 1, 0)...)
	f.b.Step(f.a.Pending(f.b)...)
	shift := f.newShift(1)
	late := renewalOf(f.yeses(shift, 0, 0)[0], false)
	f.b.Do(f.yeses(shift, 1, 0)[0])
	f.equal(f.blocksUntilStalled(func(block int) []txn.Op {
		if block != stallBlocks/2 {
			return nil
		}
		return []txn.Op{late}
	}), stallBlocks)
}
