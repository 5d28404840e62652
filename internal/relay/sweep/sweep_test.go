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

// R15: only a head that contradicts its cursor in two rounds is doubted.
func TestLastingDoubts(t *testing.T) {
	type links = map[string][32]byte
	round := func(busy uint64) sweep.Doubts {
		var round sweep.Round
		round.Add("a", sweep.Survey{
			Heads:     byPeer{"behind": 2, "differs": 3, "level": 3, "lagging": 4, "blocked": 1, "empty": 0, "busy": busy},
			HeadLinks: links{"differs": {1}, "level": {2}},
		})
		for peer, cursor := range (byPeer{"behind": 3, "differs": 3, "level": 3, "lagging": 3, "empty": 3, "busy": busy + 1}) {
			round.Add(peer, sweep.Survey{Cursors: byPeer{"a": cursor}, CursorLinks: links{"a": {2}}})
		}
		round.Add("blocked", sweep.Survey{})
		return round.Doubts()
	}
	want := []sweep.Doubt{{Source: "a", Destination: "behind", Head: 2}, {Source: "a", Destination: "differs", Head: 3}}
	if got := round(6).Since(round(5)); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
