package offsite

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/route"
)

func TestHeavyBlocksHurryACheckpointOnlyWhileTheArchiveLacksOne(t *testing.T) {
	const blockMs, blocks = 256, 256
	heavy := [][]byte{make([]byte, leastWeight)}
	for whole, want := range map[bool]int{true: 8, false: 64} {
		s, begun := &schedule{seen: standing{whole: whole, checked: 10, at: time.Now()}, distrusted: 1}, 0
		at := func(height uint64) *ledgerv1.Block {
			return &ledgerv1.Block{Height: height, TimeUnixMs: int64(height) * blockMs}
		}
		for height := uint64(10); height < 10+blocks; height++ {
			if s.begin(route.TrustRoot{}, "", at(height), Block{Record: at(height + 1), Writes: heavy}) {
				begun++
				s.end(0)
			}
		}
		if begun != want {
			t.Errorf("with a whole archive (%v), it began %d checkpoints in 66 s, and not %d", whole, begun, want)
		}
	}
}
