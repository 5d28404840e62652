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

func TestValidatorsFindACheckpointDueTogetherWheneverTheyLearnedOfTheLast(t *testing.T) {
	const last, burst, blockMs = 20, 60, 8192
	heavy := [][]byte{make([]byte, leastWeight/8)}
	at := func(height uint64) *ledgerv1.Block {
		return &ledgerv1.Block{Height: height, TimeUnixMs: int64(height) * blockMs}
	}
	for _, learned := range []uint64{last, last + 5, burst - 1, burst + 2} {
		s, due := &schedule{distrusted: 1}, uint64(0)
		for height := uint64(2); due == 0; height++ {
			next := Block{Record: at(height + 1)}
			if height >= burst {
				next.Writes = heavy
			}
			begun := s.begin(route.TrustRoot{}, "", at(height), next)
			seen := standing{height: last, whole: true, checked: height, at: time.Now()}
			if begun && height >= learned && s.learn(seen, height) {
				due = height
			}
			s.end(0)
		}
		// The light blocks weigh 2.5 MiB together, and each heavy one a little over 4.
		if due != burst+8 {
			t.Errorf("a validator that learned of the last at block %d finds the next due at block %d", learned, due)
		}
	}
}
