package judge

import (
	"maps"
	"slices"
)

// A block that is later than this counts as one interval towards a stall limit (R5).
const mostLateMs = 5000

// A block counts against a worker for so much more than an interval at most (W6).
const workersLateMs = 250

// lostTime has the milliseconds that do not count so, by the height of the late block.
type lostTime map[uint64]int64

// lostTimeOf takes the part of each gap between blocks that does not count. Blocks are never early, so a ledger's
// interval is among its shortest gaps.
//
// No stream dates a block that has no outcome, and those around an outage have none. Each such block counts for a whole
// interval, and the lateness that is left is taken for that of the next block with a date.
func lostTimeOf(times map[uint64]int64, counted func(height uint64, gapMs, intervalMs int64) int64) lostTime {
	var gaps []int64
	for height, at := range times {
		if before := times[height-1]; before > 0 {
			gaps = append(gaps, at-before)
		}
	}
	if len(gaps) == 0 {
		return nil
	}
	slices.Sort(gaps)
	intervalMs, heights, lost := gaps[len(gaps)/10], slices.Sorted(maps.Keys(times)), lostTime{}
	for i, height := range heights[1:] {
		before := heights[i]
		gap := times[height] - times[before] - int64(height-before-1)*intervalMs
		if ms := gap - counted(height, gap, intervalMs); ms > 0 && times[before] > 0 {
			lost[height] = ms
		}
	}
	return lost
}

func outagesOf(times map[uint64]int64) lostTime {
	return lostTimeOf(times, func(_ uint64, gapMs, intervalMs int64) int64 {
		if gapMs > intervalMs+mostLateMs {
			return intervalMs
		}
		return gapMs
	})
}

// excusedTimeOf is a ledger's lost time for a call that no gateway times. A block counts for an interval and 250 ms at
// most, and for an eighth of that if the block before was crowded.
func excusedTimeOf(times map[uint64]int64, crowded func(height uint64) bool) lostTime {
	return lostTimeOf(times, func(height uint64, gapMs, intervalMs int64) int64 {
		if gapMs > intervalMs+mostLateMs {
			gapMs = intervalMs
		}
		if gapMs = min(gapMs, intervalMs+workersLateMs); crowded(height - 1) {
			return gapMs / 8
		}
		return gapMs
	})
}

func (l lostTime) between(from, to uint64) (ms int64) {
	for height, late := range l {
		if from < height && height <= to {
			ms += late
		}
	}
	return ms
}
