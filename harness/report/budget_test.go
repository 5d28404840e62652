package report

import (
	"testing"

	"tidewater.example/ferry/harness/record"
)

func TestTheFloorWaitsForASlotOnlyOnceTheSavedOnesAreSpent(t *testing.T) {
	// Slots come at each thousand. After a rest, nine blocks follow each other at once, and the next ones at slots.
	c := &clock{intervalUs: 1000, blocks: []record.Block{{CutUs: 500}}}
	neededUs := []int64{never}
	for i := range int64(9) {
		c.blocks, neededUs = append(c.blocks, record.Block{CutUs: 50_110 + 20*i}), append(neededUs, 50_101+20*i)
	}
	c.blocks = append(c.blocks, record.Block{CutUs: 51_002}, record.Block{CutUs: 53_001})
	c.replay(append(neededUs, 50_400, 51_400))

	lone := floorOf(50_100, record.Trail{Saved: 2, Decided: 3, Settled: 4}, c, c, 0)
	if lone != (floor{50_102, 50_103, true}) {
		t.Errorf("a lone call has the floor %+v", lone)
	}
	last := floorOf(50_260, record.Trail{Saved: 10, Decided: 11, Settled: 12}, c, c, 0)
	if last != (floor{51_000, 52_000, false}) {
		t.Errorf("a call that takes the last saved slot, and then meets a lost one, has the floor %+v", last)
	}
}

func TestABlockBeforeItsReckonedSlotPutsOffNoLaterOne(t *testing.T) {
	c := &clock{intervalUs: 1000, blocks: []record.Block{{CutUs: 1000}, {CutUs: 1100}, {CutUs: 2001}}}
	if c.replay([]int64{never, 1050, 1200}); c.cut(3) != 2000 {
		t.Errorf("the block of the slot at 2000 is put at %d", c.cut(3))
	}
}
