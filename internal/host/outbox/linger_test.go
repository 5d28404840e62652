package outbox

import (
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestOnlyARelayThatKeepsUpKeepsManyBodiesQueued(t *testing.T) {
	const queued, seconds = 16, 25
	body := make([]byte, 1<<20)
	// Each relay reads one body in so many seconds. Only for the first do more come.
	for every, keeps := range map[int]bool{0: true, 3: false, 2 * seconds: false} {
		synctest.Test(t, func(t *testing.T) {
			b, segment, shed := New(), uint64(0), 0
			push := func() { segment++; b.AddHead(&ledgerv1.Head{Peer: "bank", Segment: segment, Delivery: body}) }
			var last uint64
			read := func() bool {
				response, lost := b.Next()
				for _, head := range response.GetHeads() {
					last = head.GetSegment()
				}
				shed += lost
				return response != nil
			}
			for range queued {
				push()
			}
			for second := 1; second <= seconds; second++ {
				if time.Sleep(time.Second); every == 0 {
					for range 2 {
						push()
						read()
					}
				} else if second%every == 0 {
					read()
				}
			}
			for read() {
			}
			if (shed == 0) != keeps || last != segment {
				t.Errorf("reading every %d s loses %d bodies, and ends at segment %d of %d", every, shed, last, segment)
			}
		})
	}
}
