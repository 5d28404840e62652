package judge

import "testing"

func TestOnlyABlockThatIsOverFiveSecondsLateIsAnOutage(t *testing.T) {
	lost := outagesOf(map[uint64]int64{1: 500, 2: 1000, 3: 6500, 4: 7000, 5: 14_500, 6: 15_000})
	all, before, after := lost.between(1, 6), lost.between(1, 4), lost.between(5, 6)
	if all != 7000 || before+after > 0 {
		t.Errorf("%d ms are lost in all, %d before block 5 and %d after it", all, before, after)
	}
}

func TestOnlyLateAndCrowdedTimeExcusesAWorkerW6(t *testing.T) {
	times := map[uint64]int64{1: 200, 2: 400, 3: 850, 4: 1850, 5: 2050, 6: 3050}
	excused := excusedTimeOf(times, func(height uint64) bool { return height >= 4 })
	for height, want := range map[uint64]int64{2: 0, 3: 0, 4: 550, 5: 175, 6: 1000 - 450/8} {
		if excused[height] != want {
			t.Errorf("block %d excuses %d ms, want %d", height, excused[height], want)
		}
	}
}

func TestAnOutageCountsThoughItsBlocksHaveNoDates(t *testing.T) {
	times := map[uint64]int64{1: 200, 2: 400, 12: 2400, 13: 2600, 18: 5600, 19: 5800, 21: 15_000}
	excused, lost := excusedTimeOf(times, func(uint64) bool { return false }), outagesOf(times)
	if ms := excused.between(1, 13) + lost.between(1, 19); ms != 0 {
		t.Errorf("blocks that were on time, or no outage, excuse %d ms", ms)
	}
	if late, out := excused.between(13, 19), lost.between(19, 21); late != 2000-workersLateMs || out != 8800 {
		t.Errorf("a delay of 2,000 ms excuses %d, and an outage of 8,800 ms %d", late, out)
	}
}
