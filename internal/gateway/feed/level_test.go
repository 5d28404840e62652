package feed

import (
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// On a slow link the blocks keep coming, each later than the last. One that is yet to come may revoke a token.
func TestAFeedThatFallsBehindWithoutAGapIsNotLevel(t *testing.T) {
	const gap, interval = 3 * time.Second, 100 * time.Millisecond
	for _, each := range []time.Duration{interval, 4 * interval} {
		synctest.Test(t, func(t *testing.T) {
			f, began := New(time.Second, gap), time.Now()
			f.Start(&ledgerv1.InfoResponse{TimeUnixMs: began.UnixMilli()}, began)
			for height := range uint64(100) {
				time.Sleep(each)
				made := began.Add(time.Duration(height+1) * interval)
				f.Publish(&ledgerv1.Block{Height: height + 1, TimeUnixMs: made.UnixMilli()})
				if lag := time.Since(made); lag > gap && f.IsLevel() || lag < gap/2 && !f.IsLevel() {
					t.Fatalf("%v behind its ledger, the feed says that it is level: %v", lag, f.IsLevel())
				}
			}
		})
	}
}
