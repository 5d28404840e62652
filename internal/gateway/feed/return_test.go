package feed

import (
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Streams that were ended come back together, once the gateway is level. If each then had to fetch its own copy of the
// blocks that it missed, they would fill the link to the ledger and never catch up.
func TestTheFeedKeepsWhatEndedStreamsHaveMissed(t *testing.T) {
	for name, end := range map[string]func(*Feed){
		"a slow link": (*Feed).EndWaits,
		"a cut":       func(f *Feed) { f.SetLost(true); time.Sleep(time.Hour) },
		"a mended cut": func(f *Feed) {
			f.SetLost(true)
			time.Sleep(time.Hour)
			f.SetLost(false)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, outcomes := New(time.Second, 0), make([]byte, 1<<20)
			want := func(published, kept int) {
				for range published {
					f.Publish(&ledgerv1.Block{Height: f.Height() + 1, Outcomes: outcomes})
				}
				if len(f.blocks) != kept {
					t.Errorf("%s: of %d blocks, %d are kept, want %d", name, f.Height(), len(f.blocks), kept)
				}
			}
			want(100, 16)
			end(f)
			want(100, 116)
			want(1000, 256)
			f.SetLost(false)
			time.Sleep(time.Minute)
			f.SetLost(false)
			want(1, 16)
		})
	}
}
