package process

import (
	"errors"
	"testing"

	"tidewater.example/ferry/internal/storage/history"
)

// Each block's time is its height, and blocks 40 to 59 cannot be read.
func TestASearchByTimePassesOverLostBlocks(t *testing.T) {
	failing := func(why error) func(uint64) (int64, error) {
		return func(height uint64) (int64, error) {
			if height >= 40 && height < 60 {
				return 0, why
			}
			return int64(height), nil
		}
	}
	for timeMs, want := range map[int64]uint64{1: 1, 39: 39, 40: 40, 55: 40, 60: 40, 61: 61, 100: 100, 101: 101} {
		if got, err := firstSince(timeMs, 100, failing(history.ErrLost)); got != want || err != nil {
			t.Errorf("the time %d begins at block %d, want %d: %v", timeMs, got, want, err)
		}
	}
	if _, err := firstSince(61, 100, failing(history.ErrOutOfReach)); !errors.Is(err, history.ErrOutOfReach) {
		t.Errorf("beside a silent archive it gives %v", err)
	}
}
