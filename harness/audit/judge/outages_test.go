package judge

import "testing"

func TestOnlyABlockThatIsOverFiveSecondsLateIsAnOutage(t *testing.T) {
	lost := lostTimeOf(map[uint64]int64{1: 500, 2: 1000, 3: 6500, 4: 7000, 5: 14_500, 6: 15_000}, mostLateMs)
	all, before, after := lost.between(1, 6), lost.between(1, 4), lost.between(5, 6)
	if all != 7000 || before+after > 0 {
		t.Errorf("%d ms are lost in all, %d before block 5 and %d after it", all, before, after)
	}
}
