package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Streams that were ended come back together, once the gateway is level. If each then had to fetch its own copy of the
// blocks that it missed, they would fill the link to the ledger and never catch up.
func TestTheFeedKeepsWhatEndedStreamsHaveMissed(t *testing.T) {
	for name, end := range map[string]func(*feed){
		"a slow link": (*feed).endWaits,
		"a cut":       func(f *feed) { f.setLost(true); time.Sleep(time.Hour) },
		"a mended cut": func(f *feed) {
			f.setLost(true)
			time.Sleep(time.Hour)
			f.setLost(false)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, outcomes := newFeed(0), make([]byte, 1<<20)
			want := func(published, kept int) {
				for range published {
					f.publish(&ledgerv1.Block{Height: f.height() + 1, Outcomes: outcomes})
				}
				if len(f.blocks) != kept {
					t.Errorf("%s: of %d blocks, %d are kept, want %d", name, f.height(), len(f.blocks), kept)
				}
			}
			want(100, 16)
			end(f)
			want(100, 116)
			want(1000, 256)
			f.setLost(false)
			time.Sleep(time.Minute)
			f.setLost(false)
			want(1, 16)
		})
	}
}
