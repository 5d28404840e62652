package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Each lane has two calls that await a worker. A part has the votes on some lanes' first calls, and the block's end has
// them again, which is too late for those that the part has decided.
func TestR5AHeldPairMovesInThePartThatHasItsVote(t *testing.T) {
	for name, c := range map[string]struct {
		rules                      uint32
		steps, lanes, voted, early int
		// decided counts the verdicts of the whole block.
		decided int
	}{
		"all that have votes":     {registry.GuardedRules, 1000, 16, 9, 9, 9},
		"a route's every pair":    {registry.GuardedRules, 1000, 16, 16, 16, 16},
		"an eighth of the steps":  {registry.GuardedRules, 80, 16, 16, 10, 16},
		"and a quarter with End":  {registry.GuardedRules, 80, 20, 20, 10, 20},
		"none of too many":        {registry.GuardedRules, 80, 21, 21, 0, 20},
		"none under former rules": {registry.GuardedRules - 1, 1000, 16, 16, 0, 16},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureUnder(t, brokertest.Terms(), c.rules)
			f.a.Do(f.callsTo("b", "worker", c.lanes, 10)...)
			f.a.Do(f.callsTo("b", "worker", c.lanes, 10)...)
			f.b.Receive(f.a)
			var ballots []txn.Op
			for lane := range c.voted {
				ballots = append(ballots, txn.Op{
					Kind: txn.Ballot, Service: "worker", Peer: txn.AddressOf("a/app"), Lane: uint8(lane),
					Round: f.newShift(1).Round(0), Votes: []txn.Cast{{Index: 1, Answer: txn.Accepts}},
				})
			}
			f.b.PartOf, f.b.Env.Steps = 2, c.steps
			block, early := f.b.Step(f.b.Sign("gateway", ballots[:1]...), f.b.Sign("gateway", ballots...),
				f.b.Sign("gateway", ballots...)), 0
			for results, err := range event.Results(block.Events.Results) {
				f.equal(err, nil)
				for _, result := range results.Results {
					if result.Code == event.TooLate {
						early++
					}
				}
			}
			f.equal([]int{early, block.Stats.Decided}, []int{c.early, c.decided})
			f.equal(f.b.Step().Stats.Held, uint64(c.lanes))
		})
	}
}
