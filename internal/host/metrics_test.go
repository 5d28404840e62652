package host_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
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
	var wrong error
	if f.metric("oldest_unacked_seconds") == before {
		wrong = errors.New("its age stands still")
	}
	openbug.Shows(t, "An idle ledger is slow to page for a dead route", wrong)
}
