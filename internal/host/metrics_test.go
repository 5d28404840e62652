package host_test

import (
	"testing"
	"time"
)

func TestAnUnackedSegmentAgesWhileTheLedgerMakesNoBlock(t *testing.T) {
	f := newFixture(t)
	f.submit(1, 10)
	f.Step()
	if f.metric("unacked_segments") == 0 || f.metric("unsettled_calls") != 1 {
		t.Fatal("the call is not on its way")
	}
	before := f.metric("oldest_unacked_seconds")
	block, _ := f.Block(1)
	time.Sleep(max(0, time.Until(time.UnixMilli(block.GetTimeUnixMs()))) + 20*time.Millisecond) // Any longer will do.
	if f.metric("oldest_unacked_seconds") == before {
		t.Error("its age stands still")
	}
}
