package feed

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestNeitherABurstOfBlocksNorAPausePutsTheWorkersClockForward(t *testing.T) {
	for gapMs, want := range map[int64]uint64{10: 0, 500: 5, 1000: 10, 60_000: 10} {
		f := New(time.Second, time.Minute)
		for height := range int64(11) {
			f.Publish(&ledgerv1.Block{Height: uint64(height + 1), TimeUnixMs: height * gapMs})
		}
		if got := f.Intervals(1, 11); got != want {
			t.Errorf("ten blocks that are %d ms apart count as %d intervals, want %d", gapMs, got, want)
		}
	}
}

func TestABusyFeedKeepsOnlyTheLastSeconds(t *testing.T) {
	f := New(time.Second, time.Minute)
	for height := range int64(60) {
		f.Publish(&ledgerv1.Block{Height: uint64(height + 1), TimeUnixMs: height * 1000, Outcomes: make([]byte, 1e5)})
	}
	if want := int(longestKept/time.Second) + 1; len(f.blocks) != want {
		t.Errorf("it keeps %d blocks, want %d", len(f.blocks), want)
	}
}
