package sweep_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/sweep"
)

func TestItTakesMostLedgersToPromptARound(t *testing.T) {
	var prompts sweep.Prompts
	for i, step := range []struct {
		at     time.Duration
		ledger string
		sweeps bool
	}{
		{0, "liar", false}, {0, "liar", false}, {0, "liar", false}, {0, "a", false}, {0, "b", true},
		{time.Millisecond, "a", false}, {time.Millisecond, "b", false}, {time.Millisecond, "c", false},
		{sweep.Silence, "a", false}, {sweep.Silence, "b", false}, {sweep.Silence, "c", true},
	} {
		if got := prompts.Add(step.at, step.ledger, 4); got != step.sweeps {
			t.Fatalf("prompt %d starts a round: %v", i, got)
		} else if got {
			prompts.Swept(step.at)
		}
	}
}

func TestWavesStartWithOneRelayAndReachAll(t *testing.T) {
	var got []int
	for prompted := 0; prompted < 300; got = append(got, prompted) {
		prompted = sweep.Wave(prompted, 300)
	}
	if want := []int{1, 3, 7, 15, 31, 63, 127, 255, 300}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestLedgersThatPromptAgainGetARoundOfTheirOwn(t *testing.T) {
	var prompts sweep.Prompts
	for i, step := range []struct {
		at     time.Duration
		ledger string
		few    int
	}{
		{0, "liar", 0}, {0, "liar", 0}, {0, "a", 0}, {0, "a", 2}, {time.Millisecond, "liar", 0},
		{sweep.Silence, "b", 0}, {sweep.Silence, "b", 3},
	} {
		if few := prompts.Repeated(step.at, step.ledger); len(few) != step.few || prompts.Add(step.at, step.ledger, 8) {
			t.Fatalf("prompt %d starts a round among %v", i, few)
		}
	}
}
