package sweep_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/sweep"
)

type byPeer = map[string]uint64

// surveyOf blocks the incoming routes that have no cursor.
func surveyOf(heads, cursors byPeer) sweep.Survey {
	survey := sweep.Survey{}
	for peer, head := range heads {
		survey[peer] = sweep.Ends{Head: head}
	}
	for peer, cursor := range cursors {
		survey[peer] = sweep.Ends{Head: heads[peer], Cursor: cursor, Open: true}
	}
	return survey
}

// R16: a lag is found whichever end answers first, and an absent ledger hides only its own routes.
func TestRoundFindsLags(t *testing.T) {
	surveys := map[string]sweep.Survey{
		"a": surveyOf(byPeer{"b": 5, "c": 2, "dead": 9}, byPeer{"b": 7, "dead": 0}),
		"b": surveyOf(byPeer{"a": 6, "c": 1}, byPeer{"a": 3, "c": 0}),
		// The route from c to a is blocked, and b's head for a is stale.
		"c": surveyOf(byPeer{"a": 4}, byPeer{"a": 2, "b": 1}),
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
		if got := lag.Neglected(surveyOf(nil, c.cursors)); got != c.want {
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
			for now := start + sweep.Turn(start, place, relays); now < start+
				10*time.Minute; now += sweep.Turn(now, place, relays) {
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
	round := func(busy uint64) sweep.Doubts {
		var round sweep.Round
		round.Add("a", sweep.Survey{
			"behind": {Head: 2}, "differs": {Head: 3, HeadLink: 1}, "level": {Head: 3, HeadLink: 2},
			"lagging": {Head: 4}, "blocked": {Head: 1}, "empty": {}, "busy": {Head: busy},
		})
		for peer, cursor := range (byPeer{
			"behind": 3, "differs": 3, "level": 3, "lagging": 3, "empty": 3, "busy": busy + 1,
		}) {
			round.Add(peer, sweep.Survey{"a": {Cursor: cursor, CursorLink: 2, Open: true}})
		}
		round.Add("blocked", sweep.Survey{"a": {Cursor: 3}})
		return round.Doubts()
	}
	want := []sweep.Doubt{{Source: "a", Destination: "behind", Head: 2}, {Source: "a", Destination: "differs", Head: 3}}
	if got := round(6).Since(round(5)); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
