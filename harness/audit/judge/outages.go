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

// lostTimeOf takes a ledger's median time between blocks for its interval.
func lostTimeOf(times map[uint64]int64, mostLateMs int64) lostTime {
	gaps, lost := map[uint64]int64{}, lostTime{}
	for height, at := range times {
		if before := times[height-1]; before > 0 {
			gaps[height] = at - before
		}
	}
	sorted := slices.Sorted(maps.Values(gaps))
	for height, gap := range gaps {
		if late := gap - sorted[len(sorted)/2]; late > mostLateMs {
			lost[height] = late
		}
	}
	return lost
}

// excusedTimeOf is a ledger's lost time for a worker's call, which also has the time after each crowded block.
func excusedTimeOf(times map[uint64]int64, crowded func(height uint64) bool) lostTime {
	excused := lostTimeOf(times, workersLateMs)
	for height, at := range times {
		if before := times[height-1]; before > 0 && crowded(height-1) {
			excused[height] = max(excused[height], (at-before)*7/8)
		}
	}
	return excused
}

func (l lostTime) between(from, to uint64) (ms int64) {
	for height, late := range l {
		if from < height && height <= to {
			ms += late
		}
	}
	return ms
}
