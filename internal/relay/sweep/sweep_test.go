package sweep_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/relay/sweep"
)

type byPeer = map[string]uint64

// R16: a lag is found whichever end answers first, and an absent ledger hides only its own routes.
func TestRoundFindsLags(t *testing.T) {
	surveys := map[string]sweep.Survey{
		"a": {Heads: byPeer{"b": 5, "c": 2, "dead": 9}, Cursors: byPeer{"b": 7, "dead": 0}},
		"b": {Heads: byPeer{"a": 6, "c": 1}, Cursors: byPeer{"a": 3, "c": 0}},
		// The route from c to a is blocked, and b's head for a is stale.
		"c": {Heads: byPeer{"a": 4}, Cursors: byPeer{"a": 2, "b": 1}},
	}
	want := []sweep.Lag{{Source: "a", Destination: "b", Head: 5, Cursor: 3}}
	for _, order := range [][]string{{"a", "b", "c"}, {"c", "b", "a"}} {
		var round sweep.Round
		var got []sweep.Lag
		for _, ledger := range order {
			got = append(got, round.Add(ledger, surveys[ledger])...)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%v: got %v", order, got)
		}
	}
}

func TestNeglected(t *testing.T) {
	lag := sweep.Lag{Source: "a", Destination: "b", Head: 5, Cursor: 3}
	for _, c := range []struct {
		cursors byPeer
		want    bool
	}{{byPeer{"a": 3}, true}, {byPeer{"a": 2}, true}, {byPeer{"a": 4}, false}, {byPeer{}, false}} {
		if got := lag.Neglected(sweep.Survey{Cursors: c.cursors}); got != c.want {
			t.Errorf("cursors %v: got %v", c.cursors, got)
		}
	}
}

// R16: the fleet sweeps four times a second, evenly, whatever its size.
func TestFleetRateIsConstant(t *testing.T) {
	const start = 1_800_000_000*time.Second + 1
	for _, relays := range []int{4, 10, 300} {
		var rounds []time.Duration
		for place := range relays {
			for now := start + sweep.Turn(start, place, relays); now < start+10*time.Minute; now += sweep.Turn(now, place, relays) {
				rounds = append(rounds, now)
			}
		}
		slices.Sort(rounds)
		for i := 1; i < len(rounds); i++ {
			if gap := rounds[i] - rounds[i-1]; gap != 250*time.Millisecond {
				t.Fatalf("%d relays: a gap of %v", relays, gap)
			}
		}
	}
}
