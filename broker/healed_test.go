package broker_test

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
)

// A node holds a segment until a few seconds after its ack, so its memory follows the bytes that it seals in a second.
func TestR9ABacklogLeavesAtABlocksBytesASecond(t *testing.T) {
	const blockBytes, saved = 1 << 20, 4 << 20
	for _, interval := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		for _, callBytes := range []int{8 << 10, 80 << 10} {
			shut := brokertest.Terms()
			shut.IntakeMessages = 1
			f := newFixture(t, shut)
			f.a.Env.Bytes, f.a.Env.Interval = blockBytes, interval
			f.a.Do(f.calls(0, many(strings.Repeat("x", callBytes), saved/callBytes)...)...)
			peer := *f.a.View().Registry().Peer("b")
			peer.Send = brokertest.Terms()
			f.admin(f.a, registry.Change{SetPeer: &peer})
			for range time.Second / interval { // These pay for the call that was over the old rate.
				f.a.Step()
			}
			sealed := 0
			for range time.Second / interval {
				for _, segment := range f.a.Step().Segments {
					sealed += len(segment.Body)
				}
			}
			if sealed < blockBytes*3/4 || sealed > blockBytes*5/4 {
				t.Errorf("blocks of %v sealed %d KiB of calls of %d in a second", interval, sealed>>10, callBytes)
			}
		}
	}
}
