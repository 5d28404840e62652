package feed

import (
	"testing"
	"testing/synctest"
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

func TestA5ABlockThatWasLongInBeingDecidedDoesNotPutTheClockBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := New(time.Second, time.Minute)
		f.Start(&ledgerv1.InfoResponse{Height: 1, TimeUnixMs: 1000}, time.Now())
		time.Sleep(6 * time.Second)
		if f.Publish(&ledgerv1.Block{Height: 2, TimeUnixMs: 2000}); f.LedgerTimeMs() != 7000 {
			t.Errorf("after a late block the time is %d", f.LedgerTimeMs())
		}
		f.Confirm(&ledgerv1.InfoResponse{Height: 1, TimeUnixMs: 1000, AgeMs: 3000}, time.Now())
		if f.LedgerTimeMs() != 4000 {
			t.Errorf("after the nodes' word the time is %d", f.LedgerTimeMs())
		}
	})
}
