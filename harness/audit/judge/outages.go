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
func lostTimeOf(times map[uint64]int64, counted func(height uint64, gapMs, intervalMs int64) int64) lostTime {
	gaps, lost := map[uint64]int64{}, lostTime{}
	for height, at := range times {
		if before := times[height-1]; before > 0 {
			gaps[height] = at - before
		}
	}
	sorted := slices.Sorted(maps.Values(gaps))
	for height, gap := range gaps {
		if ms := gap - counted(height, gap, sorted[len(sorted)/10]); ms > 0 {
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
