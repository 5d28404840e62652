package schedule

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAfterFindsTheFirstLaterSlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := Schedule{
			Seed:     rapid.Uint64().Draw(t, "seed"),
			Interval: time.Duration(rapid.IntRange(1, 5000).Draw(t, "interval")) * time.Millisecond,
			Jitter:   time.Duration(rapid.IntRange(0, 5000).Draw(t, "jitter")) * time.Millisecond,
		}
		now := time.Unix(1_800_000_000, rapid.Int64Range(0, 1e12).Draw(t, "nanoseconds"))
		slot := s.After(now)
		if !s.At(slot).After(now) || s.At(slot-1).After(now) {
			t.Fatalf("%v is not between %v and %v", now, s.At(slot-1), s.At(slot))
		}
		if next := s.After(s.At(slot)); next != slot+1 {
			t.Fatalf("slot %d is followed by %d", slot, next)
		}
	})
}

func TestJitterIsBoundedAndDoesNotAccumulate(t *testing.T) {
	s := Schedule{Seed: 7, Interval: time.Second, Jitter: 100 * time.Millisecond}
	steady := Schedule{Seed: s.Seed, Interval: s.Interval}
	var early, late time.Duration
	for slot := range int64(10_000) {
		shift := s.At(slot).Sub(steady.At(slot))
		early, late = min(early, shift), max(late, shift)
	}
	if early < -s.Jitter || early > -s.Jitter*9/10 || late > s.Jitter || late < s.Jitter*9/10 {
		t.Fatalf("blocks moved by %v to %v, want nearly %v each way", early, late, s.Jitter)
	}
}

func TestSeedsDrawDifferentPhases(t *testing.T) {
	tenths := map[int]bool{}
	for seed := range uint64(100) {
		tenths[Schedule{Seed: seed, Interval: time.Second}.At(0).Nanosecond()/1e8] = true
	}
	if len(tenths) != 10 {
		t.Fatalf("100 seeds fall in %d tenths of the interval", len(tenths))
	}
}
