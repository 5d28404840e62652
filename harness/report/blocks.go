package report

import "slices"

// BlockTimes is how late the ledgers' blocks were, whether or not a fault excuses their calls.
type BlockTimes struct {
	// CutMS runs from a block's slot until its proposer cut it. It is 0 on a simulated ledger.
	CutMS Quantiles `json:"slot_to_cut_ms"`
	// AttestedMS runs from when the floor counts a block as final until a member was shown it, attested.
	AttestedMS Quantiles `json:"slot_to_attested_ms"`
	// LostSlots counts the slots that got no block, while a call waited or on ledgers that make empty blocks.
	LostSlots uint64 `json:"lost_slots"`
}

// blockTimes covers the blocks that were watched, and whose slots lie in a stretch of time.
func (run *Run) blockTimes(clocks []clock, stretch span) (times BlockTimes) {
	var cut, attested []int64
	for number, c := range clocks {
		for height, shownUs := range run.ShownUs[number] {
			if height < 2 || int(height) > len(c.blocks) || !stretch.has(c.cut(height)) {
				continue
			}
			slotUs := c.cut(height)
			cut, attested = append(cut, c.blocks[height-1].CutUs-slotUs), append(attested, shownUs-c.final(slotUs))
			if c.budget != nil {
				times.LostSlots += uint64(c.lostSlots(height))
			}
			for us := c.next(c.cut(height - 1)); us < slotUs &&
				run.Network.Ledgers[number].MakesEmptyBlocks(); us = c.next(us) {
				times.LostSlots++
			}
		}
	}
	slices.Sort(cut)
	slices.Sort(attested)
	times.CutMS, times.AttestedMS = quantiles([][]int64{cut}), quantiles([][]int64{attested})
	return times
}
