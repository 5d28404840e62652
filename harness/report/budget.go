package report

import (
	"slices"
	"sort"

	"tidewater.example/ferry/harness/record"
	"tidewater.example/ferry/internal/engine/comet/decide"
)

// budget is how a CometBFT ledger that makes blocks on demand spent its slots. Both lists are by height less one.
type budget struct {
	// slotsUs is the earliest that each block could be cut.
	slotsUs []int64
	// dueUs is when each had both its slot and work to do.
	dueUs []int64
}

// replayBudgets gives a budget to each clock that needs one.
func (run *Run) replayBudgets(clocks []clock, trails [][]record.Trail) {
	neededUs := make([][]int64, len(clocks))
	for number := range clocks {
		neededUs[number] = slices.Repeat([]int64{never}, len(clocks[number].blocks))
	}
	for from, calls := range run.Record.Clients {
		s := source{Run: run, clocks: clocks}
		for id, call := range calls.All() {
			trail, readyUs := trails[from][id.Number()], call.ScheduledUs
			heights := [3]uint32{trail.Saved, trail.Decided, trail.Settled}
			for hop, ledger := range [3]int{from, s.destination(call), from} {
				if heights[hop] == 0 {
					break
				}
				// The record does not say when a vote or a stalled call was ready.
				if hop != 1 || !s.decider(call).votes && call.Spec.StallMs == 0 {
					needed := &neededUs[ledger][heights[hop]-1]
					*needed = min(*needed, readyUs+1)
				}
				readyUs = clocks[ledger].blocks[heights[hop]-1].CutUs
			}
		}
	}
	for number, l := range run.Network.Ledgers {
		if l.Traits().Consensus && !l.MakesEmptyBlocks() {
			clocks[number].replay(neededUs[number])
		}
	}
}

// replay takes when each block's first call was ready, or never if it is not known to have had one.
func (c *clock) replay(neededUs []int64) {
	c.budget = new(budget)
	var usedUs int64
	for i, block := range c.blocks {
		slotUs, dueUs := block.CutUs, block.CutUs
		if i > 0 {
			lastUs := c.blocks[i-1].CutUs
			slotUs = c.slotAfter(max(usedUs, lastUs-decide.SavedSlots*c.intervalUs))
			if neededUs[i] != never {
				dueUs = max(slotUs, lastUs+1, min(neededUs[i], block.CutUs))
			} else if block.CutUs < slotUs+c.grace() {
				dueUs = slotUs
			}
		}
		// A late block takes saved slots too, and an early one shows that the ledger had more than were counted.
		lateUs := (block.CutUs - dueUs + c.intervalUs/2) / c.intervalUs * c.intervalUs
		usedUs = min(slotUs+lateUs, block.CutUs+c.grace())
		c.budget.slotsUs, c.budget.dueUs = append(c.budget.slotsUs, slotUs), append(c.budget.dueUs, dueUs)
	}
}

// next is the first moment after a time at which the ledger had a slot to spend.
func (b *budget) next(us int64) int64 {
	if i := sort.Search(len(b.dueUs), func(i int) bool { return b.dueUs[i] > us }); i < len(b.dueUs) {
		return max(us+1, b.slotsUs[i])
	}
	return us + 1
}
