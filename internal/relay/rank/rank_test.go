package rank_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/relay/rank"
)

func names(prefix string, count int) []string {
	var out []string
	for i := range count {
		out = append(out, fmt.Sprint(prefix, i))
	}
	return out
}

func routes() []rank.Unit {
	var units []rank.Unit
	for _, source := range names("port-", 60) {
		for _, destination := range names("port-", 60) {
			if source != destination {
				units = append(units, rank.Route(source, destination))
			}
		}
	}
	return units
}

func TestRelaysInTheSourcesSiteComeFirst(t *testing.T) {
	plain := rank.NewRoster(names("relay-", 12))
	placed := plain.In(rank.Sites{
		Relays:  map[string]string{"relay-3": "north", "relay-7": "north", "relay-8": "south"},
		Ledgers: map[string]string{"port": "north", "bank": "west"},
	})
	for _, destination := range names("port-", 20) {
		unit := rank.Route("port", destination)
		var near, far []string
		for _, relay := range plain.Order(unit) {
			if relay == "relay-3" || relay == "relay-7" {
				near = append(near, relay)
			} else {
				far = append(far, relay)
			}
		}
		if got := placed.Order(unit); !slices.Equal(got, append(near, far...)) || placed.Rank(unit, far[0]) != 2 {
			t.Errorf("to %s the order is %v", destination, got)
		}
		for _, source := range []string{"bank", "nowhere"} {
			if unit := rank.Route(source, destination); !slices.Equal(placed.Order(unit), plain.Order(unit)) {
				t.Errorf("%s has no relay in its site, yet its order changed", source)
			}
		}
	}
}

// R16: relays agree without talking, whichever way they ask and however the roster is written.
func TestRankOrderAndAboveAgree(t *testing.T) {
	relays := names("relay-", 12)
	roster := rank.NewRoster(relays)
	slices.Reverse(relays)
	other := rank.NewRoster(append(relays, relays[0]))
	for _, unit := range routes()[:100] {
		order := roster.Order(unit)
		for i, relay := range order {
			if got := other.Rank(unit, relay); got != i {
				t.Fatalf("%s has rank %d and place %d", relay, got, i)
			}
			for j, rival := range order {
				if roster.Above(unit, relay, rival) != (i < j) {
					t.Fatalf("Above(%s, %s) contradicts %v", relay, rival, order)
				}
			}
			if roster.Above(unit, "stranger", relay) || !roster.Above(unit, relay, "stranger") {
				t.Fatalf("a stranger is not below %s", relay)
			}
		}
	}
}

func TestJoiningMovesNobodyElse(t *testing.T) {
	before, after := rank.NewRoster(names("relay-", 10)), rank.NewRoster(names("relay-", 11))
	for _, unit := range routes() {
		rest := slices.DeleteFunc(after.Order(unit), func(name string) bool { return name == "relay-10" })
		if !slices.Equal(rest, before.Order(unit)) {
			t.Fatalf("%v became %v", before.Order(unit), rest)
		}
	}
}

func TestBalance(t *testing.T) {
	for _, c := range []struct{ relays, mostRoutes int }{{1, 3540}, {10, 500}, {300, 90}} {
		roster, owned := rank.NewRoster(names("relay-", c.relays)), map[string]int{}
		for _, unit := range routes() {
			owned[roster.Order(unit)[0]]++
		}
		for relay, count := range owned {
			if count > c.mostRoutes {
				t.Errorf("of %d relays, %s owns %d routes", c.relays, relay, count)
			}
		}
	}
}
